"""When a coordinator moves, members keep their partitions (KAFKA_GROUPS.md), and so a running consumer skips nothing (BUG-3073).

A consumer with librdkafka's defaults has a partition that has had no record yet. The region is upgraded from $LAST_RELEASE by the recipe,
while a producer sends 50 records. With `control`, $SENNIT runs from the start, so the restart is no upgrade.
"""
import os
import time

from confluent_kafka import Consumer, Producer
from deployment_rig import Deployment
from script import CONTROL, background, main, wait_until


def case(folder):
    first = os.environ["SENNIT" if CONTROL else "LAST_RELEASE"]
    cluster = Deployment(folder, {"east": 3}, ("--lanes", 2, "--shards", 16), program=first).deploy()
    cluster.must("topic", "create", "orders", "--shards", 1)
    settings = {
        "bootstrap.servers": ",".join(f"127.0.0.1:{port + 2000}" for port in cluster.ports.values()),
        **{"security.protocol": "SASL_SSL", "ssl.ca.location": str(cluster.home / "authority.pem"), "log_level": 0},
        **{"sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": cluster.token},
    }
    consumer, producer = Consumer({**settings, "group.id": "billing"}), Producer({**settings, "enable.idempotence": True})
    got, acked, assigned = set(), set(), []

    def consume():
        while True:
            if (record := consumer.poll(0.2)) and not record.error():
                got.add(record.value())

    def produce(number):
        producer.produce("orders", str(number), on_delivery=lambda error, record: error or acked.add(record.value()))

    consumer.subscribe(["orders"], on_assign=lambda _, given: assigned.extend(given))
    background(consume)
    assert wait_until(lambda: assigned, 30)
    time.sleep(4)
    cluster.stop(*cluster.nodes())
    cluster.start(*cluster.nodes(), program=os.environ["SENNIT"])
    for number in range(50):
        produce(number)
        time.sleep(0.3)
    assert not producer.flush(30) and len(acked) == 50 and wait_until(lambda: b"49" in got, 30)
    return [f"a running consumer skipped {len(acked - got)} of 50 acknowledged records"] * (acked != got)


main(case, seconds=100)
