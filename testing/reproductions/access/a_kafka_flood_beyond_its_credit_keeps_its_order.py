"""Producers send 40 s' worth of their quotas at once, so the broker closes their connections and they must send the rest again.

Each record must be acknowledged and stored once, in order, and no faster than the quota allows. One producer's batches are so
small that their held answers fill the connection. This guards BUG-5220's fix. The control has no quota.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Producer
from script import CONTROL, folder, judge, say
from secure_rig import SecureCluster

RATE, SECONDS, RECORD_BYTES = 200_000, 40, 1000
COUNT = RATE * SECONDS // RECORD_BYTES
CASES = {"plain": {"batch_size": 50_000}, "small": {"batch_num_messages": 1}, "idempotent": {"enable_idempotence": True}}


def shows_bug() -> list[str]:
    cluster = SecureCluster(folder(), {"east": 1})
    client, tokens = cluster.connect(), {}
    for name in CASES:
        client.create_topic(name, 1)
        tokens[name] = cluster.add_token(name, "--append", "all", "--read", "all", wait=0)
        if not CONTROL:
            cluster.must("token", "quota", name, "--append", RATE)
    time.sleep(1.5)

    def is_faulty(name: str) -> bool:
        producer, errors, began = Producer(cluster.kafka(sasl_password=tokens[name], **CASES[name])), [], time.monotonic()
        for number in range(COUNT):
            producer.produce(name, b"%05d" % number + os.urandom(RECORD_BYTES - 5), on_delivery=lambda error, _: errors.append(error))
        producer.flush(3 * SECONDS)
        took, stored = time.monotonic() - began, [int(it.data[:5]) for it in client.session().read(client.topic(name))]
        say(f"{name}: {errors.count(None)} of {COUNT} acknowledged in {took:.1f} s, and {len(stored)} stored")
        return errors != [None] * COUNT or stored != list(range(COUNT)) or (not CONTROL and took < 0.8 * SECONDS)

    return [name for name, faulty in zip(CASES, ThreadPoolExecutor().map(is_faulty, CASES), strict=True) if faulty]


judge(shows_bug)
