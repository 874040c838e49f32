"""An idempotent librdkafka producer, with its default partitioner, writes keyless records to one topic and keyed ones to another, while
one node at a time is killed and restarted. No record may be stored twice, and each acknowledged one must be at its place.
A producer is replaced only if it is stopped for a renumbered batch. `control` sets partitioner=murmur2_random."""
import collections
import threading
import time

from http_rig import run
from script import CONTROL


def check(c):
    from confluent_kafka import KafkaError, KafkaException, Producer
    east = c.connect("east")
    payments, _ = east.create_topic("payments", 12), east.create_topic("audit", 12)
    settings = {"bootstrap.servers": c.bootstrap("east"), "enable.idempotence": True, "log_level": 0}
    producer, outcomes = Producer(settings | ({"partitioner": "murmur2_random"} if CONTROL else {})), collections.Counter()

    acknowledged = {}

    def faults():
        for turn in range(8):
            time.sleep(2)
            c.must("fault", "restart", f"east-{turn % 4 + 1}")
            c.run("status", "--wait", "4")

    def note(error, record):
        outcomes[record.topic(), error.name() if error else "ok"] += 1
        if not error and record.topic() == "payments":
            acknowledged[record.value()] = (record.partition(), record.offset())

    def require_a_stop_for_renumbering(error):
        # An error that is raised while callbacks are being served comes inside a SystemError.
        while isinstance(error, SystemError):
            error = error.__cause__ or error.__context__
        [reason] = error.args
        assert not CONTROL and reason.code() in (KafkaError.OUT_OF_ORDER_SEQUENCE_NUMBER, KafkaError._FATAL), reason
        if reason.code() == KafkaError._FATAL:
            try:
                while producer.poll(1):
                    pass
            except (KafkaException, SystemError) as cause:
                return require_a_stop_for_renumbering(cause)
            raise AssertionError("the producer was stopped, and did not say why")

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
        except (KafkaException, SystemError) as error:
            require_a_stop_for_renumbering(error)
            producer, stops = Producer(settings), stops + 1
        time.sleep(0.001)
    try:
        left = producer.flush(40)
    except (KafkaException, SystemError) as error:
        require_a_stop_for_renumbering(error)
        stops += 1
    print(stops, "producers were stopped")
    logs = [[entry.data for entry in east.session().read(payments.shard(number))] for number in range(12)]
    counts = collections.Counter(value for log in logs for value in log)
    places = {value: (number, offset) for number, log in enumerate(logs) for offset, value in enumerate(log)}
    lost = sum(value not in places for value in acknowledged)
    # A repeat of an old batch is acknowledged without an offset.
    moved = sum(places.get(value) != place for value, place in acknowledged.items() if place[1] is not None)
    twice = sum(count > 1 for count in counts.values())
    print(f"{twice} of {n} payments are stored twice; unflushed {left};", dict(outcomes))
    print(f"of {len(acknowledged)} that were acknowledged, {lost} are lost and {moved} are elsewhere")
    return twice or lost or moved or left or not acknowledged


run(check, "east", 4, seconds=240)
