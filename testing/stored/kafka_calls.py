"""The requests of Kafka's protocol that brokers.py and upgrade.py make. All are about partition 0."""

import struct

from cluster import Cluster, need, until
from wire import EARLIEST, LATEST, Answer, Connection, one_topic

OFFSET_COMMIT, FIND_COORDINATOR, SASL_HANDSHAKE, CREATE_TOPICS, DESCRIBE_CONFIGS, SASL_AUTHENTICATE = 8, 10, 17, 19, 32, 36
JOIN_GROUP, HEARTBEAT, SYNC_GROUP = 11, 12, 14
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
    """One node of a region, as its administrator."""

    def __init__(self, cluster, region, index=0):
        super().__init__(cluster.nodes(region)[index]["kafka"], cluster.tls())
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


class Member:
    """The only member of a group that is named after its region. It has joined and committed, and its session is long."""

    def __init__(self, cluster: Cluster, region: str, topic: str, offset: int) -> None:
        self.cluster, self.region, self.topic, self.offset = cluster, region, topic, offset
        subscription = struct.pack(">hi", 0, 1) + string(topic) + bytes(4)
        protocols = struct.pack(">i", 1) + string("range") + struct.pack(">i", len(subscription)) + subscription
        joined = self.ask(JOIN_GROUP, 0, struct.pack(">i", 600_000) + string("") + string("consumer") + protocols)
        generation = joined.read(4)
        _protocol, _leader, member = (joined.read(joined.take("h")[0]).decode() for _ in range(3))
        self.identity = generation + string(member)
        self.ask(SYNC_GROUP, 0, self.identity + bytes(4))
        self.commit()

    def ask(self, key: int, version: int, body: bytes) -> Answer:
        """Tries each node until the group's coordinator agrees, and returns the rest of its answer."""

        def attempt() -> Answer | None:
            for index in range(len(self.cluster.nodes(self.region))):
                answer = Broker(self.cluster, self.region, index).call(key, version, string(self.region) + body)
                if key == OFFSET_COMMIT:
                    answer.partitions()
                    answer.take("i")
                if answer.take("h") == (0,):
                    return answer
            return None

        return until(attempt, f"{self.region}'s coordinator to take a request of kind {key} from its member", 60)

    def commit(self) -> None:
        partition = struct.pack(">iq", 0, self.offset) + string("")
        self.ask(OFFSET_COMMIT, 2, self.identity + struct.pack(">q", -1) + one_topic(self.topic, [partition]))

    def check(self) -> None:
        """It is still a member in the same generation, has its place, and can commit."""
        self.ask(HEARTBEAT, 0, self.identity)
        place = Broker(self.cluster, self.region).place_of(self.region, self.topic)
        need(place == self.offset, f"{self.region}'s Kafka group is at {place}, and had committed {self.offset}")
        self.offset += 1
        self.commit()
