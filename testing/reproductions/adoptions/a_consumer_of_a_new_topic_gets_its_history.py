"""A consumer with `auto.offset.reset=latest` that first subscribes to a topic after the upgrade gets all of that topic's history.

A group commits on `orders` under $LAST_RELEASE, and closes. The region is upgraded. The program's new version also subscribes to `emails`.
With `--control`, $SENNIT runs from the start. With `running`, the old consumer closes only after the upgrade.
With `late`, the new one starts 25 s after the upgrade.
"""
import os
import sys
import time

from confluent_kafka import Consumer, Producer
from rig import Cluster, main, say

COUNT = 1000


def case(folder):
    first = os.environ["SENNIT" if "--control" in sys.argv else "LAST_RELEASE"]
    cluster = Cluster(folder, {"east": 3}, ("--lanes", 2, "--shards", 16), program=first).deploy()
    settings = {
        "bootstrap.servers": ",".join(f"127.0.0.1:{port + 2000}" for port in cluster.ports.values()),
        "security.protocol": "SASL_SSL", "ssl.ca.location": str(cluster.prod / "authority.pem"), "log_level": 0,
        "sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": cluster.token,
    }
    for topic in "orders", "emails":
        cluster.must("topic", "create", topic, "--shards", 2)
    producer = Producer(settings)
    for number in range(COUNT):
        producer.produce("emails", f"old {number}", partition=number % 2)
    assert not producer.flush(30)

    def consume(topics):
        consumer, got, deadline = Consumer({**settings, "group.id": "billing", "auto.offset.reset": "latest"}), [], time.monotonic() + 60
        consumer.subscribe(topics)
        while got.count(b"order") < 20:
            assert time.monotonic() < deadline
            for partition in 0, 1:
                producer.produce("orders", "order" if consumer.assignment() else "early", partition=partition)
            got += [it.value() for it in consumer.consume(2000, 0.2) if not it.error()]
        consumer.commit(asynchronous=False)
        return consumer, got

    old, _ = consume(["orders"])
    if "running" not in sys.argv:
        old.close()
        time.sleep(3)
    cluster.stop(*cluster.nodes())
    cluster.start(*cluster.nodes(), program=os.environ["SENNIT"])
    cluster.must("status", "--wait", 60, program=os.environ["SENNIT"])
    say("upgraded")
    if "running" in sys.argv:
        old.close()
    time.sleep(25 * ("late" in sys.argv))
    _, got = consume(["orders", "emails"])
    history = sum(it.startswith(b"old") for it in got)
    say("it got", history, "old records")
    return [f"a consumer that asked for `latest` got {history} of {COUNT} records from before it first subscribed"] * bool(history)


main(case, seconds=120)
