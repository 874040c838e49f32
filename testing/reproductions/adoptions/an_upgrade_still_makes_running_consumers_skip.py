"""When a coordinator moves, members keep their partitions (KAFKA_GROUPS.md), so a running consumer skips nothing (BUG-3622).

Two consumers with librdkafka's defaults share 60 partitions that have had no record. The region is upgraded from $LAST_RELEASE. Then each
partition gets a record, over 24 s. With `joiner`, a third consumer starts 4 s after the upgrade.
With `history`, each partition has a record from before the consumers began. With `skips` too, they may get those.
With `uncommitted`, they never commit.
With `control`, $SENNIT runs from the start, so the restart is no upgrade. With `old`, $LAST_RELEASE runs throughout.
"""
import os
import sys
import time

from confluent_kafka import Consumer, Producer
from deployment_rig import Deployment
from script import CONTROL, background, main, say, wait_until

COUNT = 60


def case(folder):
    first = os.environ["SENNIT" if CONTROL else "LAST_RELEASE"]
    cluster = Deployment(folder, {"east": 3}, ("--lanes", 2, "--shards", 16), program=first).deploy()
    cluster.must("topic", "create", "orders", "--shards", COUNT)
    settings = {
        "bootstrap.servers": ",".join(f"127.0.0.1:{port + 2000}" for port in cluster.ports.values()),
        **{"security.protocol": "SASL_SSL", "ssl.ca.location": str(cluster.home / "authority.pem"), "log_level": 0},
        **{"sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": cluster.token},
    }
    producer, got, acked, held = Producer({**settings, "enable.idempotence": True}), set(), set(), {}

    def consume(name):
        def hold(count):
            held[name] = count
            say(name, "has", count, "partitions")

        consumer = Consumer({**settings, "group.id": "billing", "enable.auto.commit": "uncommitted" not in sys.argv})
        consumer.subscribe(["orders"], on_assign=lambda _, given: hold(len(given)), on_revoke=lambda *_: hold(0))
        while True:
            if (record := consumer.poll(0.2)) and not record.error():
                got.add(record.value())

    for number in range(COUNT if "history" in sys.argv else 0):
        producer.produce("orders", f"earlier {number}", partition=number)
    assert not producer.flush(30)
    for name in "ab":
        background(consume, name)
    assert wait_until(lambda: list(held.values()) == [COUNT // 2] * 2, 30)
    time.sleep(4)
    cluster.stop(*cluster.nodes())
    cluster.start(*cluster.nodes(), program=os.environ["LAST_RELEASE" if "old" in sys.argv else "SENNIT"])
    say("restarted")
    for number in range(COUNT):
        producer.produce("orders", str(number), partition=number, on_delivery=lambda error, record: error or acked.add(record.value()))
        time.sleep(0.4)
        if number == 10 and "joiner" in sys.argv:
            background(consume, "c")
    assert not producer.flush(30) and len(acked) == COUNT
    wait_until(lambda: acked <= got, 10)
    assert sum(held.values()) == COUNT
    fault = f"running consumers skipped {len(acked - got)} of {COUNT} acknowledged records, and got {len(got - acked)} older ones"
    return [fault] * (not acked <= got if "skips" in sys.argv else acked != got)


main(case, seconds=100)
