"""A region that is full, here by its share in a split, serves no Kafka consumer that subscribes, even one that never commits.

A consumer that assigns itself the partitions is served. With --control the split has no backlog.
"""
import os
import sys
import time

import sennit
from confluent_kafka import Consumer, TopicPartition
from script import background, main, say
from split_rig import SplitCluster

QUOTA = '[storage]\nmax_bytes = "128MiB"'


def case(folder):
    cluster = SplitCluster(folder, {"east": 3, "far": 3}, "--retain-age", "7d", config=QUOTA).deploy()
    cluster.must("--region", "east", "topic", "create", "orders", "--shards", 2)
    cluster.must("--region", "east", "append", "--topic", "orders", input="".join(f"{number}\n" for number in range(2000)))

    def consumer(group):
        return Consumer({
            "bootstrap.servers": f"127.0.0.1:{cluster.ports['east-1'] + 2000}", "group.id": group, "auto.offset.reset": "earliest",
            "enable.auto.commit": False, "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "admin",
            "sasl.password": cluster.token, "ssl.ca.location": str(cluster.home / "authority.pem"), "log_level": 0})

    def take(consumers, seconds):
        got, end = [0] * len(consumers), time.monotonic() + seconds
        while time.monotonic() < end:
            for place, each in enumerate(consumers):
                record = each.poll(0)
                got[place] += record is not None and not record.error()
            time.sleep(0.1)
        return got

    running = consumer("running")
    running.subscribe(["orders"])
    assert take([running], 12)[0], "the first consumer got nothing"
    cluster.split(("east", "far"))
    session = cluster.connect("east").session()

    def fill():
        while "--control" not in sys.argv:
            for size in 100_000, 1000, 10:
                try:
                    while True:
                        session.append(3, os.urandom(size))
                except sennit.Refused:
                    time.sleep(0.3)

    background(fill)
    time.sleep(15)
    say("an append:", cluster.run("--region", "east", "append", "--shard", 3, "x").stderr.strip() or "stored")
    new, second, assigned = consumer("new"), consumer("running"), consumer("assigned")
    new.subscribe(["orders"])
    second.subscribe(["orders"])
    assigned.assign([TopicPartition("orders", partition, 0) for partition in range(2)])
    take([running, second, new, assigned], 20)
    got = take([running, second, new, assigned], 20)
    say("records for the running, second, new and assigned consumers:", got)
    assert got[3], "a consumer with no group got nothing"
    return ["a new group gets nothing"] * (not got[2]) + ["a running group stopped at a rebalance"] * (not got[0] + got[1])


main(case)
