"""BUG-2781, in one region, with no fault and no move.

A Kafka producer that was idle through a raise places its next orders by the old count, and the broker stores them on their
keys' old shards. Once those are acknowledged, each order's payment is produced with the same key. A per-key group has by
then shared out the shards, so a member that is quicker than the other commits payments before their orders.

With `control`, the topics have two shards from the start.
"""

import threading
import time

import sennit
from confluent_kafka import Producer
from dev_rig import DevCluster
from script import CONTROL, judge


def shows_bug():
    with DevCluster(ready_s=60).healthy() as cluster:
        for topic in ["orders", "payments", "results"]:
            cluster.must("topic", "create", topic, "--shards", 2 if CONTROL and topic != "results" else 1)
        settings = {"partitioner": "murmur2_random", "enable.idempotence": True, "log_level": 0}
        producer, is_over = Producer(settings | {"bootstrap.servers": cluster.bootstrap()}), threading.Event()

        def produce(topic, keys):
            outcomes = []
            for key in keys:
                producer.produce(topic, f"{topic} {key}", key=str(key), on_delivery=lambda error, _: outcomes.append(error))
            producer.flush(60)
            assert outcomes == [None] * len(keys), outcomes

        def work():
            client = sennit.connect(cluster.file, region="east")
            topics, results = [client.topic("orders"), client.topic("payments")], client.topic("results")
            member = client.session().join_group("ledger", topics, order="per-key")
            while not is_over.is_set():
                try:
                    entry = next(member)
                    # An order takes more work than a payment.
                    time.sleep(0.1 if entry.data.startswith(b"orders") else 0)
                    member.commit_with(results, entry.data)
                except sennit.SennitError:
                    member.rewind()

        for _ in range(2):
            threading.Thread(target=work, daemon=True).start()
        produce("orders", [0])
        if not CONTROL:
            for topic in ["orders", "payments"]:
                cluster.must("topic", "resize", topic, "--shards", 2)
        time.sleep(15)
        print(cluster.must("group", "describe", "ledger"))
        keys = range(1, 41)
        produce("orders", keys)
        produce("payments", keys)
        deadline = time.monotonic() + 60
        while len(done := cluster.values("results")) < 81:
            assert time.monotonic() < deadline, done
            time.sleep(0.5)
        is_over.set()
        shard = {it["data"]: it["shards"][0][-1] for topic in ["orders", "payments"] for it in cluster.read(topic)}
        apart = [key for key in keys if shard[f"orders {key}"] != shard[f"payments {key}"]]
        early = [key for key in keys if done.index(f"payments {key}") < done.index(f"orders {key}")]
        print(f"orders on their keys' old shard: {apart}\npayments committed before their orders: {early}")
        return bool(early)


judge(shows_bug, seconds=None)
