"""Just enough of Kafka's protocol to send single requests to one chosen broker."""
import socket
import struct


def crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value ^ 0xFFFFFFFF


def string(text):
    return struct.pack(">h", len(text)) + text.encode()


def array(*items):
    return struct.pack(">i", len(items)) + b"".join(items)


def frame(key, version, body):
    message = struct.pack(">hhih", key, version, 0, -1) + body
    return struct.pack(">i", len(message)) + message


def produce(topic, value, acks=-1):
    """`value` has under 50 bytes."""
    record = b"\0\0\0\1" + bytes([2 * len(value)]) + value.encode() + b"\0"
    summed = struct.pack(">hiqqqhii", 0, 0, 1, 1, -1, -1, -1, 1) + bytes([2 * len(record)]) + record
    batch = struct.pack(">qiibI", 0, len(summed) + 9, -1, 2, crc32c(summed)) + summed
    return frame(0, 3, struct.pack(">hhi", -1, acks, 30_000) + array(string(topic) + array(struct.pack(">ii", 0, len(batch)) + batch)))


def connect(address, timeout=10):
    host, port = address.split(":")
    connection = socket.create_connection((host, int(port)), timeout)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def receive(connection):
    def exactly(count):
        data = b""
        while len(data) < count:
            if not (more := connection.recv(count - len(data))):
                raise ConnectionError("closed")
            data += more
        return data

    return exactly(int.from_bytes(exactly(4)))[4:]
