"""Sends each request of the native, HTTP and Kafka ports at about the largest size that a node takes, on many connections, and reads
no answer. It does so with a token that has no grants, and with one that has some. Each node has 3 GiB and must stay up, and another
token's appends must go on.

Other arguments choose the requests whose names contain them. The control sends each request at its smallest.
"""
import contextlib
import struct
import sys
import time
import tomllib

from aiokafka.record.util import calc_crc32c
from largest_requests import KAFKA, NATIVE, http_requests, numbers, sized
from script import CONTROL, background, main, say
from secure_kafka import Kafka, batch, coordinator, record
from secure_rig import SecureCluster

CONNECTIONS, SECONDS, PATIENCE_S = 32, 1.5, 10
CHOSEN = [it for it in sys.argv[1:] if it != "control"]


class NativePort:
    max_bytes, requests = 4 << 20, NATIVE

    def __init__(self, cluster, node, token):
        self.socket = cluster.dial(node, 0)
        self.input, file = self.socket.makefile("rb"), tomllib.loads(cluster.file.read_text())
        callee = next(it["id"] for it in file["regions"][0]["nodes"] if it["name"] == node)
        layout = numbers(file["shards"], file["lanes"], file["max_entry_bytes"], file.get("stagger", 0), 0)
        self.socket.sendall(self.encode(numbers(8, 8, int(file["id"], 16)) + layout + numbers(callee, 0, 1) + sized(token.encode()), token))
        if self.receive()[0] != 0:
            raise ConnectionError("the node turned the client away")

    @staticmethod
    def encode(message, token):
        return struct.pack("<II", len(message), calc_crc32c(message)) + message

    def receive(self):
        prefix = self.input.read(8)
        if len(prefix) < 8:
            raise ConnectionError("the node closed the connection")
        length = int.from_bytes(prefix[:4], "little")
        message = self.input.read(length & 0xFFFFFF if length >> 31 else length)
        return self.receive() if length >> 31 else message

    def await_answer(self):
        """Some requests have none, so this asks for a report, with an id that no other answer begins with."""
        self.socket.sendall(self.encode(numbers(9, 987654321, 0), None))
        while not self.receive()[1:].startswith(numbers(987654321)):
            pass


class KafkaPort(Kafka):
    max_bytes, requests = 100 << 20, KAFKA
    await_answer = Kafka.receive

    @staticmethod
    def encode(request, token):
        key, version, body = request
        return struct.pack(">ihhih", len(body) + 10, key, version, 0, -1) + body


class HttpPort:
    max_bytes = 17 << 20

    def __init__(self, cluster, node, token):
        self.socket = cluster.dial(node, 1000)
        self.input = self.socket.makefile("rb")

    @staticmethod
    def encode(request, token):
        method, path, body = request
        return f"{method} {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body

    def await_answer(self):
        if self.input.readline().split()[1:2] in ([], [b"413"], [b"414"], [b"431"]):
            raise ConnectionError("the request was too large")


def close(port):
    port.input.close()
    port.socket.close()


def largest(connect, encode, max_bytes):
    """The largest request that the node takes, to within a fifth, and how long its answer took."""
    taken, seconds, n, step = None, 0, 1, 16
    while step > 1.15:
        wanted = max(int(n * step), n + 1) if taken else 1
        if taken and n > 1 and len(taken) * wanted // n > 2 * max_bytes:
            step **= 0.5
            continue
        request = encode(wanted)
        if request == taken or (taken and CONTROL):
            break
        port, began = connect(), time.monotonic()
        # The token may still be paying for its last flood.
        port.socket.settimeout(PATIENCE_S if taken else 120)
        try:
            if len(request) > max_bytes:
                raise ConnectionError("no request may be so large")
            port.socket.sendall(request)
            port.await_answer()
            taken, seconds, n = request, time.monotonic() - began, wanted
        except TimeoutError:
            assert taken, "even the smallest has no answer"
            return request, time.monotonic() - began
        except OSError:
            assert taken, "the node does not understand even the smallest"
            step **= 0.5
        finally:
            close(port)
    return taken, seconds


class Bystander:
    """Another token's appends, through the same node. Those of both ports go on through the native one."""

    def __init__(self, cluster, node, token):
        self.slowest, self.failures, self.is_done = 0, [], False
        kafka = Kafka(cluster, node, token)
        appends = [lambda: cluster.http(node, "POST", "/v1/append?shards=8", "x", token=token)[0] - 200,
                   lambda: kafka.produce("other", batch([record(b"x")]))]
        self.threads = [background(self.repeat, it) for it in appends]

    def repeat(self, append):
        while not self.is_done and not self.failures:
            began = time.monotonic()
            try:
                failure = append()
            except OSError as error:
                failure = error
            self.failures += [failure] if failure else []
            self.slowest = max(self.slowest, time.monotonic() - began)
            time.sleep(0.05)

    def stop(self):
        self.is_done = True
        for thread in self.threads:
            thread.join()


def flood(connect, request):
    ports, end = [], time.monotonic() + SECONDS
    many = request * max(1, 16_384 // len(request))

    def send():
        with contextlib.suppress(OSError):
            ports.append(port := connect())
            port.socket.settimeout(SECONDS + len(request) / 10e6)
            while time.monotonic() < end:
                port.socket.sendall(many)

    for thread in [background(send) for _ in range(CONNECTIONS)]:
        thread.join()
    time.sleep(0.3)
    for port in ports:
        close(port)


def case(folder):
    cluster = SecureCluster(folder, memory_mib=3072)
    cluster.must("admin", "set", "--retain-bytes", "256MiB")
    for topic, shards in {"own": 4, "other": 1, "wide": 1024}.items():
        cluster.must("topic", "create", topic, "--shards", shards)
    granted = "0-7,own,wide,_group.mine,_snapshot.mine"
    tokens = {"no grants": cluster.add_token("none"), "grants": cluster.add_token("some", "--append", granted, "--read", granted, "--trim", "0-7,own")}
    other = cluster.add_token("other", "--append", "8,other")
    node, faults = coordinator(cluster, "mine", tokens["grants"]), []
    bookmark = cluster.http(node, "GET", "/v1/read?topic=own")[1]["bookmark"]
    HttpPort.requests = http_requests(cluster.http(node, "GET", "/openapi.json")[1], bookmark)
    for kind in [NativePort, KafkaPort, HttpPort]:
        for title, make in kind.requests.items():
            for holder, token in tokens.items():
                what = f"{kind.__name__[:-4]} {title}, {holder}"
                if CHOSEN and not any(it in what for it in CHOSEN):
                    continue

                def connect(kind=kind, token=token):
                    return kind(cluster, node, token)

                bystander = Bystander(cluster, node, other)
                request, seconds = largest(connect, lambda n, kind=kind, make=make, token=token: kind.encode(make(n), token), kind.max_bytes)
                flood(connect, request)
                bystander.stop()
                say(f"{what}: {len(request)} bytes took {seconds:.1f} s; others waited {bystander.slowest:.1f} s;",
                    f"the peak so far is {cluster.memory(node, 'VmHWM')} MiB", *bystander.failures)
                if cluster.dead():
                    return [*faults, f"{what}: {cluster.dead()} died"]
                if bystander.failures or bystander.slowest > PATIENCE_S:
                    faults.append(f"{what}: another token's appends stopped")
    return faults


main(case, seconds=3000)
