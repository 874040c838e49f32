"""A token may read every shard of two topics, by lists of shards. It can fetch their merged topic, so it must be able to commit there.
With `control`, the token names the topics."""
import struct

from script import CONTROL, main
from secure_kafka import Kafka, array, coordinator, string
from secure_rig import SecureCluster

MERGED = "_merged.orders__payments"


def case(folder):
    cluster = SecureCluster(folder)
    for topic in "orders", "payments":
        cluster.must("topic", "create", topic, "--shards", 2)
    shards = "orders,payments" if CONTROL else "orders/0-1,payments/0-1"
    token = cluster.add_token("shop", "--read", f"{shards},_group.billing", "--append", "_group.billing")
    cluster.must("append", "--shard", "orders/0", "hello")
    broker = Kafka(cluster, coordinator(cluster, "billing", token), token)
    wanted = array([string(MERGED) + array([struct.pack(">iqi", 0, 0, 9999)])])
    assert b"hello" in broker.call(1, 4, struct.pack(">iiiib", -1, 5000, 1, 9999, 0) + wanted).read()
    error = broker.commit("billing", MERGED, 1)
    return [f"it fetched the record, and its commit got error {error}"] * bool(error)


main(case)
