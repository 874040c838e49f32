"""A token with no grants sends each broker one IncrementalAlterConfigs of under 1 MiB, and is then revoked.
Another token's Kafka producer must go on working. The control sends as many bytes, with SET in place of SUBTRACT."""
import os
import time

from script import CONTROL, main, say
from secure_kafka import Kafka, batch, compact_array, compact_string, record
from secure_rig import SecureCluster


def case(folder):
    cluster = SecureCluster(folder)
    cluster.must("topic", "create", "orders", "--shards", 1)
    nothing, shop = cluster.add_token("prometheus"), cluster.add_token("shop", "--append", "orders")

    def produces(node):
        try:
            return Kafka(cluster, node, shop, timeout=5).produce("orders", batch([record(b"x")])) == 0
        except OSError:
            return False

    assert all(map(produces, cluster.ports))
    def change(operation, value):
        return compact_string("segment.ms") + bytes([operation]) + compact_string(value) + b"\0"
    changes = [change(0, "," * 500_000), change(0 if CONTROL else 3, ",".join("b" * 250_000))]
    request = compact_array([b"\2" + compact_string("orders") + compact_array(changes) + b"\0"]) + b"\0\0"
    connections = [Kafka(cluster, node, nothing) for node in cluster.ports]
    for connection in connections:
        connection.send(44, 1, request, flexible=True)
    time.sleep(2)
    for connection in connections:
        connection.close()
    cluster.must("token", "revoke", "prometheus")
    sent = time.monotonic()
    while hung := [node for node in cluster.ports if not produces(node)]:
        say("no answer from", hung, "| status exits with", cluster.run("status").returncode, "| /healthz", cluster.http(hung[0], "GET", "/healthz")[0])
        if time.monotonic() - sent > float(os.environ.get("PATIENCE", 40)):
            return [f"{hung} have served no Kafka client for {time.monotonic() - sent:.0f} s"]
    return []


main(case)
