"""One append of a named writer's waits for a stopped lane. A topic that its client writes is then deleted. The client's appends
to another topic, on a healthy lane, must go on. With `control`, the append that waits is a plain one.
"""

import json
import os
import signal
import subprocess
import time
from contextlib import suppress

import sennit
from kafka_rig import KafkaCluster
from script import BINARY, CONTROL, judge


def test():
    cluster = KafkaCluster("--direct", regions="east", nodes=7, lanes=7)
    client = sennit.connect(cluster.file, timeout=12)
    kept, old = client.create_topic("kept", 7), client.create_topic("old", 7)
    status, metadata = json.loads(cluster.must("status", "--json", "--wait", 60)), cluster.kafka().admin.list_topics(timeout=10)

    def holders(topic, number):
        return {cluster.node_at(metadata.brokers[it].port) for it in metadata.topics[topic].partitions[number].replicas}

    epoch, controller = set(status["epoch_lanes"][0]["replicas"]), set(status["regions"][0]["controller"])
    stuck = min(range(7), key=lambda it: 2 * len(holders("kept", it) & epoch) + len(holders("kept", it) & controller))
    dead = holders("kept", stuck)
    healthy = min(range(7), key=lambda it: len(holders("kept", it) & dead))
    beside = [old.shard(it) for it in range(7) if holders("old", it) == holders("kept", healthy)]
    session, writer = client.session(), client.writer("billing")
    for node in status["nodes"]:
        if node["name"] in dead:
            os.kill(node["pid"], signal.SIGSTOP)
    cluster.paused |= dead
    time.sleep(3)
    if CONTROL:
        client.session().submit(kept.shard(stuck), "waits")
    else:
        writer.submit(1, kept.shard(stuck), "waits")
    time.sleep(1.5)
    deletion = subprocess.Popen([BINARY, "topic", "delete", "old", "--yes"], env=cluster.env)
    longest, end, errors = 0, time.monotonic() + 3, set()
    while (began := time.monotonic()) < end:
        pending = []
        try:
            for _ in range(200):
                with suppress(sennit.SennitError):
                    for shard in beside:
                        session.submit(shard, "x")
                pending.append(session.submit(kept.shard(healthy), "y"))
            for it in pending:
                it.result()
        except sennit.SennitError as error:
            errors.add(str(error))
        longest = max(longest, time.monotonic() - began)
    deletion.kill()
    print(f"the longest wait on a healthy lane was {longest:.1f} s; errors: {errors}")
    return longest > 5


judge(test, 60)
