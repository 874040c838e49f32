"""An idempotent librdkafka producer, with its default partitioner, writes keyless records to one topic and keyed ones to another, while
one node at a time is killed and restarted. No record may be stored twice. `control` sets partitioner=murmur2_random.
A producer that is stopped by a fatal error is replaced."""
import collections
import threading
import time

from devcluster import CONTROL, run


def check(c):
    from confluent_kafka import KafkaException, Producer
    east = c.client("east")
    payments, _ = east.create_topic("payments", 12), east.create_topic("audit", 12)
    settings = {"bootstrap.servers": c.brokers("east"), "enable.idempotence": True, "log_level": 0}
    producer, outcomes = Producer(settings | ({"partitioner": "murmur2_random"} if CONTROL else {})), collections.Counter()

    def faults():
        for turn in range(8):
            time.sleep(2)
            c.cli("fault", "restart", f"east-{turn % 4 + 1}")
            c.cli("status", "--wait", "4", check=False)

    def note(error, record):
        outcomes[record.topic(), error.name() if error else "ok"] += 1

    thread, n = threading.Thread(target=faults, daemon=True), 0
    thread.start()
    stops = left = 0
    while thread.is_alive():
        n += 1
        try:
            producer.produce("payments", str(n), partition=n % 12, on_delivery=note)
            if n % 200 == 0:
                producer.produce("audit", "x", f"key {n}", on_delivery=note)
            producer.poll(0)
        except (KafkaException, SystemError):
            assert not CONTROL
            producer, stops = Producer(settings), stops + 1
        time.sleep(0.001)
    try:
        left = producer.flush(40)
    except (KafkaException, SystemError):
        stops += 1
    print(stops, "producers were stopped")
    counts = collections.Counter(entry.data for entry in east.session().read(payments))
    twice = sum(count > 1 for count in counts.values())
    print(f"{twice} of {n} payments are stored twice; unflushed {left};", dict(outcomes))
    return twice


run(check, "east", 4)
