"""Two regions write one partition in a split. A Kafka group commits east's records, and after the heal moves to far, unforced.
It must not get what it had committed. `control` leaves the split out."""
import time

from devcluster import CONTROL, run


def check(c):
    from confluent_kafka import Consumer

    def consume(region, until):
        consumer, got = Consumer({"bootstrap.servers": c.brokers(region), "group.id": "billing", "auto.offset.reset": "earliest"}), []
        consumer.subscribe(["orders"])
        while until not in got:
            record = consumer.poll(0.5)
            if record is not None and not record.error():
                got.append(record.value())
                last = record
        assert not any(p.error for p in consumer.commit(last, asynchronous=False))
        consumer.close()
        return got

    east, far = c.client("east"), c.client("far")
    here, there = east.create_topic("orders", 1), far.create_topic("orders", 1)
    east.session().append(here, "first")
    consume("east", b"first")
    if not CONTROL:
        c.cli("fault", "split", "east", "far")
    far.session().append(there, "from far")
    time.sleep(2)
    session = east.session()
    for n in range(100):
        session.append(here, f"order {n}")
    committed = consume("east", b"order 99")
    c.cli("fault", "heal")
    c.cli("status", "--wait", "60")
    time.sleep(3)
    session.append(here, "last")
    again = set(consume("far", b"last")) & set(committed)
    print(f"{len(again)} of {len(committed)} committed records came again")
    return again


run(check, "east,far")
