"""After a raise and an overrule, a retry under a key is acknowledged though its entry is nowhere.

`control` does not raise the topic."""
import collections
import time

import sennit
from plain_rig import PlainCluster, run
from script import SetUpFailed


def scenario(is_control):
    cluster = PlainCluster({"east": 7}, 7)
    client = cluster.connect()
    topic = client.create_topic("ledger", 1)
    keys = [client.new_key() for _ in range(100)]
    for n, key in enumerate(keys):
        client.session().append(topic.key(f"account-{n}"), str(n), idempotency_key=key)
    if not is_control:
        client.resize_topic("ledger", 8)
    lane = topic.shard(0) % 7
    lost = cluster.status()["lanes"][lane]["replicas"]
    if set(cluster.status()["lanes"][-1]["replicas"]) == set(lost):
        raise SetUpFailed("the epoch lane would be lost too")
    cluster.kill(*lost)
    for node in lost:
        cluster.wipe(node)
    cluster.start(*lost)
    time.sleep(5)
    cluster.must("admin", "overrule", lane, "--region", "east", "--yes")
    cluster.healthy(30)
    client, acknowledged = cluster.connect(), []
    session, topic = client.session(), client.topic("ledger")
    for n, key in enumerate(keys):
        try:
            session.append(topic.key(f"account-{n}"), str(n), idempotency_key=key)
            acknowledged.append(n)
        except sennit.OutcomeUnknown:
            pass
    log = collections.Counter(int(entry.data) for entry in session.read(topic))
    if len(log) == len(keys):
        raise SetUpFailed("nothing was lost")
    absent = [n for n in acknowledged if not log[n]]
    print(f"{len(acknowledged)} retries were acknowledged, and {len(absent)} of them are not in the log")
    return absent


run(scenario)
