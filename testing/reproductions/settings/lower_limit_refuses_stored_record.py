"""An entry of 200 KB is stored, and its answer is lost. A rolling restart has meanwhile given one node a lower
`max_entry_bytes`. The retry is then refused as too large, though the entry is in the log.
With `control`, the node restarts with the same limit."""
import socket
import ssl
import struct
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def string(text):
    return struct.pack(">h", len(text)) + text.encode()


class Broker:
    def __init__(self, cluster, node):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(cluster.home / "authority.pem")
        plain = socket.create_connection(("127.0.0.1", cluster.ports[node] + 2000), 20)
        self.stream = tls.wrap_socket(plain, server_hostname="127.0.0.1").makefile("rwb")
        secret = b"\0token\0" + cluster.token.encode()
        self.call(17, 1, string("PLAIN"))
        assert self.call(36, 0, struct.pack(">i", len(secret)) + secret)[:2] == b"\0\0"

    def call(self, api, version, body):
        request = struct.pack(">hhi", api, version, 1) + string("producer") + body
        self.stream.write(struct.pack(">i", len(request)) + request)
        self.stream.flush()
        return self.stream.read(struct.unpack(">i", self.stream.read(4))[0])[4:]

    def produce(self, batch):
        body = struct.pack(">hhii", -1, -1, 10000, 1) + string("t") + struct.pack(">iii", 1, 0, len(batch)) + batch
        return struct.unpack_from(">hq", self.call(0, 3, body), 4 + 3 + 4 + 4)


def case(folder):
    from kafka.record.default_records import DefaultRecordBatchBuilder

    cluster, data = Deployment(folder, {"east": 3}).deploy(), b"x" * 200_000
    cluster.must("topic", "create", "t", "--shards", 1)
    broker = Broker(cluster, "east-1")
    _, error, producer, epoch = struct.unpack(">ihqh", broker.call(22, 0, struct.pack(">hi", -1, 10000)))
    builder = DefaultRecordBatchBuilder(2, 0, False, producer, epoch, 0, 1 << 20)
    builder.append(0, int(time.time() * 1000), None, data, [])
    batch = bytes(builder.build())
    assert error == 0 and broker.produce(batch)[0] == 0
    key = {"Idempotency-Key": cluster.http("east-1", "POST", "/v1/keys")[1]["key"]}
    code, first = cluster.http("east-1", "POST", "/v1/append?shards=0", data, key)
    assert code == 200

    if not CONTROL:
        cluster.set_in_file("max_entry_bytes", 100_000)
    cluster.roll(["east-1"])
    time.sleep(2)

    faults = []
    error, offset = Broker(cluster, "east-2").produce(batch)
    stored = len(cluster.must("read", "--topic", "t", "--json").splitlines())
    say("the producer's retry gets error", error, "and offset", offset, "; records stored:", stored)
    if error == 10 and stored:
        faults.append("an idempotent producer's retry is refused for good with MESSAGE_TOO_LARGE, though its record is stored")
    code, again = cluster.http("east-2", "POST", "/v1/append?shards=0", data, key)
    say("the retry over HTTP gets", code, again)
    if again.get("stamp") != first["stamp"]:
        faults.append(f"a retry under an idempotency key gets {code}, and not the first attempt's stamp")
    return faults


main(case)
