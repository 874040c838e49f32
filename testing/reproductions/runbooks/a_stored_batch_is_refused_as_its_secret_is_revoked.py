"""An idempotent producer's batch is stored, and its answer is lost. Its retry waits at a broker while `token revoke --old` reaches
the nodes in turn, and is then refused for good. With `control` the old secret is not revoked."""
import struct
import sys
import time

from deployment_rig import Deployment
from script import main, say
from secure_kafka import Kafka, batch, crc32c, record


class Brokers:
    def __init__(self, cluster):
        self.cluster = cluster

    def dial(self, node, offset, timeout):
        connection = self.cluster.https(node, timeout)
        connection.port = self.cluster.ports[node] + offset
        connection.connect()
        return connection.sock


def idempotent_batch(producer, value):
    summed = struct.pack(">hiqqqhii", 0, 0, 1, 1, producer, 0, 0, 1) + record(value)
    return struct.pack(">qiibI", 0, len(summed) + 9, -1, 2, crc32c(summed)) + summed


def attempt(cluster, name):
    token = cluster.must("token", "add", name, "--append", "t").strip()
    cluster.must("token", "renew", name, input=token)
    cluster.install(*cluster.nodes())
    time.sleep(1.5)
    producers = {node: Kafka(Brokers(cluster), node, token) for node in cluster.nodes()}
    first = producers.pop("east-1")
    producer = first.call(22, 0, struct.pack(">hi", -1, 1000)).take("ihq")[2]
    last = producers["east-2"]
    for partition in range(4):
        assert first.produce("t", idempotent_batch(producer, name.encode()), partition) == 0  # The producer never sees this answer.
    assert last.produce("t", batch([record(b"other")])) == 0
    if "control" not in sys.argv:
        cluster.must("token", "revoke", name, "--old")
    cluster.install("east-1", "east-3")
    time.sleep(1.5)
    for partition in range(4):
        last.begin_produce("t", idempotent_batch(producer, name.encode()), partition)
    time.sleep(0.5)
    cluster.install("east-2")
    codes = []
    try:
        while len(codes) < 4:
            codes.append(last.finish_produce())
    except OSError:
        pass
    say("the retries got", codes)
    return 29 in codes and cluster.must("read", "--topic", "t").count(name) == 4


def case(folder):
    cluster = Deployment(folder, {"east": 3}).deploy()
    cluster.must("topic", "create", "t", "--shards", 4)
    if any(attempt(cluster, f"shop{number}") for number in range(6)):
        return ["a batch that is in the log was answered with TOPIC_AUTHORIZATION_FAILED"]
    return []


main(case)
