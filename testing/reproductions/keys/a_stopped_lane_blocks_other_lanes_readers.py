"""While one lane's nodes are down, readers of a lane that is serving get nothing, because of single-shard appends with keys.

`control` makes the same appends without keys."""
import time

import sennit
from plain_rig import PlainCluster, run


def scenario(is_control):
    cluster = PlainCluster({"east": 7}, 7)
    status = cluster.status()
    lanes = status["lanes"]
    dead, alive = next((a, b) for a in lanes for b in lanes if not set(a["replicas"]) & set(b["replicas"]))
    client, shard, pending = cluster.connect(timeout=5), alive["lane"], []
    session = client.session()
    for _ in range(3000):
        pending.append(session.submit(shard, "order", idempotency_key=None if is_control else client.new_key()))
    cluster.kill(*dead["replicas"])
    time.sleep(10)
    session = cluster.connect(timeout=10).session()
    stamp = session.append(shard, "later")
    print(f"{dead['replicas']} are down. Shard {shard}, on {alive['replicas']}, acknowledged {stamp}")
    print(cluster.status()["problems"])
    try:
        return [entry.stamp for entry in session.read(shard)][-1] != stamp
    except sennit.ReadError as error:
        print("a read of it fails:", error)
        return True


run(scenario)
