"""Single requests of Kafka's protocol to one broker, with no client between to retry or to correct them."""

import socket
import struct

from kafka_rig import Kafka


class Wire:
    """Single requests to one chosen broker. Each method returns Kafka's error code first."""

    def __init__(self, address: str, client_id: str = "wire", timeout: float = 15) -> None:
        host, port = address.split(":")
        self.socket, self.client_id = socket.create_connection((host, int(port)), timeout), client_id
        self.input = self.socket.makefile("rb")

    @staticmethod
    def text(text: str) -> bytes:
        return struct.pack(">h", len(text)) + text.encode()

    def call(self, key: int, version: int, front: bytes, topic: str, partition: bytes, skip: int = 0) -> bytes:
        body = struct.pack(">hhi", key, version, 0) + self.text(self.client_id) + front
        body += struct.pack(">i", 1) + self.text(topic) + struct.pack(">i", 1) + partition
        self.socket.sendall(struct.pack(">i", len(body)) + body)
        length = int.from_bytes(self.input.read(4))
        if not length or len(answer := self.input.read(length)) < length:
            raise ConnectionError("closed")
        return answer[4 + skip + 4 + 2 + len(topic) + 4 + 4 :]

    def offset(self, topic: str, partition: int, when: int) -> tuple[int, int]:
        error, _, offset = struct.unpack(">hqq", self.call(2, 1, struct.pack(">i", -1), topic, struct.pack(">iq", partition, when)))
        return error, offset

    def commit(self, group: str, topic: str, partition: int, offset: int) -> int:
        front = self.text(group) + struct.pack(">ihq", -1, 0, -1)
        return int(struct.unpack(">h", self.call(8, 2, front, topic, struct.pack(">iqh", partition, offset, 0)))[0])

    def committed(self, group: str, topic: str, partition: int) -> tuple[int, int]:
        answer = self.call(9, 1, self.text(group), topic, struct.pack(">i", partition))
        return struct.unpack(">h", answer[-2:])[0], struct.unpack(">q", answer[:8])[0]

    def delete_records(self, topic: str, partition: int, before: int) -> tuple[int, int]:
        first, error = struct.unpack(">qh", self.call(21, 0, b"", topic, struct.pack(">iqi", partition, before, 10_000), 4))
        return error, first

    def fetch(
        self, topic: str, partition: int, offset: int, wait_ms: int = 300, max_bytes: int = 1 << 20
    ) -> tuple[int, int, list[tuple[int, bytes]]]:
        """The error, the high watermark, and each record's offset and value."""
        front = struct.pack(">iiiib", -1, wait_ms, 1, max_bytes, 0)
        answer = self.call(1, 4, front, topic, struct.pack(">iqi", partition, offset, max_bytes), 4)
        (error, end), at, records = struct.unpack(">hq", answer[:10]), 26, []

        def number() -> int:
            nonlocal at
            bits = shift = 0
            while True:
                byte, at = answer[at], at + 1
                bits, shift = bits | (byte & 127) << shift, shift + 7
                if byte < 128:
                    return bits >> 1 ^ -(bits & 1)

        while at < len(answer):
            base, count, at = int.from_bytes(answer[at : at + 8]), int.from_bytes(answer[at + 57 : at + 61]), at + 61
            for _ in range(count):
                after = number() + at
                at += 1
                _, delta, key = number(), number(), number()
                at += max(key, 0)
                size = number()
                records.append((base + delta, answer[at : at + max(size, 0)]))
                at = after
        return error, end, records


def values_of(kafka: Kafka, topic: str, partition: int = 0) -> list[str]:
    wire = Wire(kafka.bootstrap.split(",")[0])
    values: list[str] = []
    first, end = (wire.offset(topic, partition, when)[1] for when in (-2, -1))
    while first + len(values) < end:
        error, _, records = wire.fetch(topic, partition, first + len(values))
        assert error == 0, error
        values += [value.decode() for _, value in records]
    return values
