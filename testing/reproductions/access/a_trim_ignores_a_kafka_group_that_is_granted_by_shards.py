"""A trim behind a snapshot deletes what a live Kafka group has yet to commit, if its token names the topic's shards.

`--read orders/0-1` is every shard of `orders`. The consumer joins and is given records with no error, but its subscription
is left out of the group's record. KAFKA_GROUPS.md: the trim "takes nothing of a subscribed partition that has none yet".
The control's token has `--read orders`.
"""
import sys
import time

from confluent_kafka import Consumer
from script import main, say
from secure_rig import SecureCluster

CONTROL = bool({"control", "--control"} & set(sys.argv))


def case(folder):
    cluster = SecureCluster(folder)
    cluster.must("topic", "create", "orders", "--shards", 2)
    cluster.must("append", "--topic", "orders", input="\n".join(f"order {n}" for n in range(100)))
    granted = "orders" if CONTROL else "orders/0-1"
    token = cluster.add_token("billing", "--read", f"{granted},_group.billing", "--append", "_group.billing")

    def consume(count):
        consumer = Consumer({
            "bootstrap.servers": f"127.0.0.1:{cluster.ports['east-1'] + 2000}", "security.protocol": "SASL_SSL",
            "ssl.ca.location": str(cluster.home / "authority.pem"), "sasl.mechanism": "PLAIN", "sasl.username": "token",
            "sasl.password": token, "group.id": "billing", "auto.offset.reset": "earliest", "enable.auto.commit": False})
        consumer.subscribe(["orders"])
        got, deadline = 0, time.monotonic() + 15
        while got < count and time.monotonic() < deadline:
            if (record := consumer.poll(0.2)) is not None:
                assert not record.error(), record.error()
                got += 1
        assert len(consumer.assignment()) == 2
        return consumer, got

    consumer, got = consume(1)
    assert got == 1
    cluster.must("read", "--topic", "orders", "--bookmark", folder / "place")
    cluster.must("snapshot", "save", "totals", "--bookmark", folder / "place", input="state")
    say(cluster.must("snapshot", "trim", "totals", "--topic", "orders").splitlines()[0])
    consumer.close()
    time.sleep(1.5)
    consumer, got = consume(100)
    consumer.close()
    say(f"the group had committed nothing, and after a restart gets {got} of 100")
    return [f"{100 - got} uncommitted records are gone"] if got < 100 else []


main(case)
