"""Looks for a second cause of BUG-2781. A per-key group is forced to and fro, in splits and out of them, while its topics are
raised under Kafka's producers in both regions. No region may have a payment's result before its order's, or lack either.

With `control`, the group stays in east.
"""

import itertools
import random
import threading
import time

import sennit
from confluent_kafka import Producer
from dev_rig import DevCluster
from script import CONTROL, judge

REGIONS, TOPICS = ["east", "far"], ["orders", "payments"]


def shows_bug():
    with DevCluster("--lanes", 4, regions="east,far", nodes=1, ready_s=60).healthy() as cluster:
        for topic in [*TOPICS, "results"]:
            cluster.must("topic", "create", topic, "--shards", 1 if topic == "results" else 2)
        time.sleep(2)
        sent, stops_sending, is_over = set(), threading.Event(), threading.Event()

        def produce(region):
            settings = {"partitioner": "murmur2_random", "enable.idempotence": True, "topic.metadata.refresh.interval.ms": 3000}
            producer = Producer(settings | {"bootstrap.servers": cluster.bootstrap(region), "log_level": 0})
            for number in itertools.takewhile(lambda _: not stops_sending.wait(0.03), itertools.count()):
                for topic in TOPICS:
                    key, errors = f"{region}-{number}", []
                    producer.produce(topic, f"{topic} {key}", key, on_delivery=lambda it, _, errors=errors: errors.append(it))
                    assert producer.flush(60) == 0 and errors == [None], errors
                    sent.add(f"{topic} {key}")

        def work(region):
            client = sennit.connect(cluster.file, region=region)
            member = client.session().join_group("ledger", [client.topic(it) for it in TOPICS], order="per-key")
            while not is_over.is_set():
                try:
                    entry = next(member)
                    time.sleep(random.uniform(0, 0.03) if entry.data.startswith(b"orders") else 0)
                    member.commit_with(client.topic("results"), entry.data)
                except sennit.SennitError:
                    member.rewind()

        for region in REGIONS:
            for job in work, work, work, produce:
                threading.Thread(target=job, args=[region], daemon=True).start()
            time.sleep(2)
        for turn in range(12):
            if turn % 3 == 0:
                cluster.must("fault", "split", *REGIONS)
            if turn in (5, 9):
                for topic in TOPICS:
                    cluster.must("topic", "resize", topic, "--shards", turn - 1)
            if not CONTROL:
                cluster.must("group", "move", "ledger", "--force", "--region", REGIONS[1 - turn % 2])
            time.sleep(random.uniform(1, 3))
            cluster.must("fault", "heal")
            time.sleep(random.uniform(0, 2))
        stops_sending.set()
        time.sleep(2)
        wrong = False
        for region in REGIONS:
            deadline = time.monotonic() + 90
            while (missing := sent - set(done := cluster.values("results", "--region", region))) and time.monotonic() < deadline:
                time.sleep(1)
            first = {value: place for place, value in reversed(list(enumerate(done)))}
            early = [it for it in first if first[it] < first.get(it.replace("payments", "orders"), len(done))]
            print(f"{region} has {len(done)} results of {len(sent)} entries: {len(missing)} missing, and {len(early)} early", early[:5])
            wrong |= bool(missing or early)
        is_over.set()
        return wrong


judge(shows_bug, seconds=None)
