"""The requests of Kafka's protocol that brokers.py makes. All are about partition 0."""

import struct

from cluster import need, until
from wire import EARLIEST, LATEST, Answer, Connection

OFFSET_COMMIT, FIND_COORDINATOR, SASL_HANDSHAKE, CREATE_TOPICS, DESCRIBE_CONFIGS, SASL_AUTHENTICATE = 8, 10, 17, 19, 32, 36
TOPIC_RESOURCE = 2


def string(text):
    return struct.pack(">h", len(text)) + text.encode()


def take_varint(answer):
    bits = shift = 0
    while (byte := answer.read(1)[0]) > 127:
        bits, shift = bits | (byte & 127) << shift, shift + 7
    bits |= byte << shift
    return bits >> 1 ^ -(bits & 1)


def records_in(batches):
    """Each record's offset, its timestamp, and its key, value and headers in hex."""
    answer = Answer(batches)
    while answer.tell() < len(batches):
        first_offset, first_time, count = answer.take("q19xq22xi")
        for _ in range(count):
            record = Answer(answer.read(take_varint(answer))[1:])
            time_step, offset_step = take_varint(record), take_varint(record)
            yield [first_offset + offset_step, first_time + time_step, record.read().hex()]


class Broker(Connection):
    """A region's only node, as its administrator."""

    def __init__(self, cluster, region):
        super().__init__(cluster.nodes(region)[0]["kafka"], cluster.tls())
        self.call(SASL_HANDSHAKE, 1, string("PLAIN"))
        password = f"\0token\0{cluster.admin()}".encode()
        error = self.call(SASL_AUTHENTICATE, 0, struct.pack(">i", len(password)) + password).take("h")[0]
        need(error == 0, f"{region}'s broker refuses the token with error {error}")

    def create_topic(self, name, config, value):
        topic = string(name) + struct.pack(">ihii", 1, 1, 0, 1) + string(config) + string(value)
        answer = self.call(CREATE_TOPICS, 2, struct.pack(">i", 1) + topic + struct.pack(">i?", 30_000, False))
        error = answer.take(f"iih{len(name)}sh")[-1]
        need(error == 0, f"creating {name} fails with error {error}")

    def config(self, topic, name):
        asked = struct.pack(">ib", 1, TOPIC_RESOURCE) + string(topic) + struct.pack(">i", 1) + string(name) + b"\0"
        answer = self.call(DESCRIBE_CONFIGS, 1, asked)
        _, _, error, message_length = answer.take("iihh")
        message = answer.read(max(message_length, 0))
        need(error == 0, f"describing {topic} fails: {message}")
        return answer.read(answer.take(f"bh{len(topic)}sih{len(name)}sh")[-1]).decode()

    def bounds(self, topic):
        """Its first offset, and its end."""

        def attempt():
            answers = [self.list_offsets(topic, time)[0] for time in (EARLIEST, LATEST)]
            return not any(error for error, _ in answers) and [offset for _, offset in answers]

        return until(attempt, f"the offsets of {topic}", 30)

    def records(self, topic):
        (offset, end), found = self.bounds(topic), []
        while offset < end:
            found += until(lambda at=offset: list(records_in(self.fetch(topic, {0: at})[0].batch)), f"{topic}'s records", 30)
            offset = found[-1][0] + 1
        return found

    def commit(self, group, topic, offset):
        """As a consumer that is no member."""
        member = string(group) + struct.pack(">i", -1) + string("")
        body = member + struct.pack(">qi", -1, 1) + string(topic) + struct.pack(">iiq", 1, 0, offset) + string("")

        def attempt():
            self.call(FIND_COORDINATOR, 0, string(group))
            answer = self.call(OFFSET_COMMIT, 2, body)
            answer.partitions()
            return answer.take("ih")[1] == 0

        until(attempt, f"a commit of {group}")

    def place_of(self, group, topic):
        until(lambda: self.committed(group, topic)[0] == 0, f"the coordinator of {group}")
        return self.committed(group, topic)[1]
