"""Just enough of Kafka's protocol to send what no real client would, or to choose the broker that gets it.

It needs only the standard library, since testing/stored uses it too.
"""

import socket
import struct
from dataclasses import dataclass
from io import BytesIO

# Nothing should take nearly this long. It only ends a test that hangs.
PATIENCE_S = 90
PRODUCE, FETCH, LIST_OFFSETS, METADATA, OFFSET_FETCH, API_VERSIONS, INIT_PRODUCER_ID = 0, 1, 2, 3, 9, 18, 22
LATEST, EARLIEST = -1, -2
GZIP = 1


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def varint(number):
    bits, out = number << 1 ^ number >> 63, b""
    while bits > 127:
        bits, out = bits >> 7, out + bytes([bits & 127 | 128])
    return out + bytes([bits])


def record_fields(value, key=None, headers=()):
    def sized(data):
        return varint(-1) if data is None else varint(len(data)) + data

    return sized(key) + sized(value) + varint(len(headers)) + b"".join(sized(name) + sized(data) for name, data in headers)


def batch(values, producer=-1, sequence=-1, codec=0, compress=bytes, **fields):
    records = [b"\0\0" + varint(index) + record_fields(it, **fields) for index, it in enumerate(values)]
    body = compress(b"".join(varint(len(record)) + record for record in records))
    summed = struct.pack(">hiqqqhii", codec, len(values) - 1, 1, 1, producer, 0, sequence, len(values)) + body
    return struct.pack(">qiibI", 0, len(summed) + 9, -1, 2, crc32c(summed)) + summed


def one_topic(name, partitions):
    return struct.pack(f">ih{len(name)}si", 1, len(name), name.encode(), len(partitions)) + b"".join(partitions)


class Answer(BytesIO):
    def take(self, form):
        return struct.unpack(f">{form}", self.read(struct.calcsize(f">{form}")))

    def partitions(self):
        """Counts through the partitions of its only topic."""
        self.read(self.take("ih")[1])
        return range(self.take("i")[0])


@dataclass
class Fetched:
    error: int
    high_watermark: int
    batch: bytes

    @property
    def count(self):
        start, count = 0, 0
        while start < len(self.batch):
            count += int.from_bytes(self.batch[start + 57 : start + 61])
            start += 12 + int.from_bytes(self.batch[start + 8 : start + 12])
        return count


class Connection:
    def __init__(self, address, tls=None):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), PATIENCE_S)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self.input = self.socket.makefile("rb")

    def send(self, key, version, body):
        self.socket.sendall(struct.pack(">ihhih", len(body) + 10, key, version, 0, -1) + body)

    def call(self, key, version, body):
        self.send(key, version, body)
        return self.receive()

    def receive(self):
        (length,) = struct.unpack(">i", self.input.read(4))
        return Answer(self.input.read(length)[4:])

    def is_closed_unanswered(self):
        try:
            return self.input.read(1) == b""
        except ConnectionResetError:
            return True

    def new_producer(self):
        return self.call(INIT_PRODUCER_ID, 0, struct.pack(">hi", -1, 0)).take("ihq")[2]

    def begin_produce(self, topic, batch, partition=0):
        data = one_topic(topic, [struct.pack(">ii", partition, len(batch)) + batch])
        self.send(PRODUCE, 3, struct.pack(">hhi", -1, -1, 30_000) + data)

    def produce(self, topic, batch, partition=0):
        self.begin_produce(topic, batch, partition)
        return self.finish_produce()

    def finish_produce(self):
        """Returns the error's code and the base offset."""
        answer = self.receive()
        answer.partitions()
        return answer.take("ihq")[1:]

    def list_offsets(self, topic, time, partitions=(0,)):
        """Returns each partition's error code and offset."""
        asked = one_topic(topic, [struct.pack(">iq", partition, time) for partition in partitions])
        answer = self.call(LIST_OFFSETS, 1, struct.pack(">i", -1) + asked)
        return [answer.take("ihqq")[1::2] for _ in answer.partitions()]

    def committed(self, group, topic):
        """Returns the error's code, and the group's offset on partition 0."""
        answer = self.call(OFFSET_FETCH, 1, struct.pack(">h", len(group)) + group.encode() + one_topic(topic, [bytes(4)]))
        answer.partitions()
        _, offset, _, error = answer.take("iqhh")
        return error, offset

    def fetch(self, topic, offsets, max_bytes=1 << 20):
        """Takes an offset for each partition, and returns what each gave."""
        asked = one_topic(topic, [struct.pack(">iqi", *place, 1 << 20) for place in offsets.items()])
        answer, fetched = self.call(FETCH, 4, struct.pack(">iiiib", -1, 5000, 1, max_bytes, 0) + asked), {}
        answer.take("i")
        for _ in answer.partitions():
            partition, error, end, _, _, length = answer.take("ihqqii")
            fetched[partition] = Fetched(error, end, answer.read(max(length, 0)))
        return fetched
