"""Just enough of Kafka's protocol to log in to a secure cluster, and to send it what no real client would."""

import struct
from collections.abc import Callable, Iterable, Sequence
from io import BytesIO
from typing import Any

from node_rig import KAFKA_OFFSET
from secure_rig import SecureCluster


def crc_of_byte(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


CRC_TABLE = [crc_of_byte(value) for value in range(256)]


def crc32c(data: bytes) -> int:
    value = 0xFFFFFFFF
    for byte in data:
        value = CRC_TABLE[(value ^ byte) & 255] ^ value >> 8
    return value ^ 0xFFFFFFFF


def unsigned(number: int) -> bytes:
    out = b""
    while number > 127:
        number, out = number >> 7, out + bytes([number & 127 | 128])
    return out + bytes([number])


def zigzag(number: int) -> bytes:
    return unsigned(number << 1 ^ number >> 63)


def string(text: str) -> bytes:
    return struct.pack(">h", len(text.encode())) + text.encode()


def array(items: Iterable[bytes]) -> bytes:
    items = list(items)
    return struct.pack(">i", len(items)) + b"".join(items)


def compact_string(text: str) -> bytes:
    return unsigned(len(text.encode()) + 1) + text.encode()


def compact_array(items: Iterable[bytes]) -> bytes:
    items = list(items)
    return unsigned(len(items) + 1) + b"".join(items)


def record(value: bytes | None, index: int = 0, key: bytes | None = None, headers: Sequence[tuple[bytes, bytes | None]] = ()) -> bytes:
    def sized(data: bytes | None) -> bytes:
        return zigzag(-1) if data is None else zigzag(len(data)) + data

    body = b"\0\0" + zigzag(index) + sized(key) + sized(value) + zigzag(len(headers)) + b"".join(sized(a) + sized(b) for a, b in headers)
    return zigzag(len(body)) + body


def batch(records: Sequence[bytes], codec: int = 0, compress: Callable[[bytes], bytes] = bytes) -> bytes:
    summed = struct.pack(">hiqqqhii", codec, len(records) - 1, 1, 1, -1, -1, -1, len(records)) + compress(b"".join(records))
    return struct.pack(">qiibI", 0, len(summed) + 9, -1, 2, crc32c(summed)) + summed


class Answer(BytesIO):
    def take(self, form: str) -> tuple[int, ...]:
        return struct.unpack(f">{form}", self.read(struct.calcsize(f">{form}")))

    def string(self) -> str:
        return self.read(max(self.take("h")[0], 0)).decode()


class Kafka:
    def __init__(self, cluster: SecureCluster, node: str, token: str, timeout: float = 20) -> None:
        self.socket = cluster.dial(node, KAFKA_OFFSET, timeout)
        self.input = self.socket.makefile("rb")
        self.call(17, 1, string("PLAIN"))
        secret = b"\0token\0" + token.encode()
        if self.call(36, 0, struct.pack(">i", len(secret)) + secret).take("h")[0]:
            raise PermissionError("the token was refused")

    def send(self, key: int, version: int, body: bytes, flexible: bool = False) -> None:
        message = struct.pack(">hhih", key, version, 0, -1) + b"\0" * flexible + body
        self.socket.sendall(struct.pack(">i", len(message)) + message)

    def receive(self) -> Answer:
        prefix = self.input.read(4)
        if len(prefix) < 4:
            raise ConnectionError("the broker closed the connection")
        return Answer(self.input.read(struct.unpack(">i", prefix)[0])[4:])

    def call(self, *request: Any, **options: Any) -> Answer:
        self.send(*request, **options)
        return self.receive()

    def close(self) -> None:
        self.input.close()
        self.socket.close()

    def begin_produce(self, topic: str, records: bytes, partition: int = 0) -> None:
        data = array([string(topic) + array([struct.pack(">ii", partition, len(records)) + records])])
        self.send(0, 3, struct.pack(">hhi", -1, -1, 30_000) + data)

    def finish_produce(self) -> int:
        """Returns the error's code."""
        answer = self.receive()
        answer.take("i"), answer.string()
        return answer.take("iih")[2]

    def produce(self, *request: Any) -> int:
        self.begin_produce(*request)
        return self.finish_produce()

    def commit(self, group: str, topic: str, offset: int, metadata: str = "") -> int:
        """Returns the error's code."""
        places = array([string(topic) + array([struct.pack(">iq", 0, offset) + string(metadata)])])
        answer = self.call(8, 2, string(group) + struct.pack(">i", -1) + string("") + struct.pack(">q", -1) + places)
        answer.take("i"), answer.string()
        return answer.take("iih")[2]

    def committed(self, group: str, topic: str) -> tuple[int, str, int]:
        """Returns the offset, its metadata and the error's code."""
        answer = self.call(9, 1, string(group) + array([string(topic) + array([bytes(4)])]))
        answer.take("i"), answer.string()
        return answer.take("iiq")[2], answer.string(), answer.take("h")[0]


def coordinator(cluster: SecureCluster, group: str, token: str) -> str:
    """The node that coordinates a group."""
    answer = Kafka(cluster, next(iter(cluster.ports)), token).call(10, 0, string(group))
    assert answer.take("hi")[0] == 0
    answer.string()
    port = answer.take("i")[0]
    return next(name for name, own in cluster.ports.items() if own + KAFKA_OFFSET == port)
