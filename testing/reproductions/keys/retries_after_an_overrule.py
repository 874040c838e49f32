"""After an overrule, a retry under a key is acknowledged though its entry is nowhere, or is appended twice.

`control` wipes only two of the lane's three disks, and so needs no overrule."""
import collections
import time

import sennit
from plain_rig import PlainCluster, run


def scenario(is_control):
    cluster = PlainCluster({"east": 7}, 7)
    client = cluster.connect()
    keys = [client.new_key() if n % 2 else f"undated:{n}" for n in range(280)]
    for n, key in enumerate(keys):
        client.session().append(n % 7, str(n), idempotency_key=key)
    lost = cluster.status()["lanes"][0]["replicas"][: 2 if is_control else 3]
    cluster.kill(*lost)
    for node in lost:
        cluster.wipe(node)
    cluster.start(*lost)
    time.sleep(5)
    if not is_control:
        cluster.must("admin", "overrule", 0, "--region", "east", "--yes")
    cluster.healthy()
    session, acknowledged = cluster.connect().session(), []
    for n, key in enumerate(keys):
        try:
            session.append(n % 7, str(n), idempotency_key=key)
            acknowledged.append(n)
        except sennit.OutcomeUnknown:
            pass
    log = collections.Counter(int(entry.data) for entry in session.read(range(7)))
    absent, doubled = [n for n in acknowledged if not log[n]], [n for n in log if log[n] > 1]
    print(f"{len(acknowledged)} retries were acknowledged; {len(absent)} of them are not in the log, and {len(doubled)} are there twice")
    return absent or doubled


run(scenario)
