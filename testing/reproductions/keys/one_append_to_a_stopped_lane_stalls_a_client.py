"""One append that waits for a stopped lane stalls its client's appends to serving lanes, in two ways.

`control` leaves that one append out."""
import time

import sennit
from plain_rig import PlainCluster, run


def scenario(is_control):
    cluster = PlainCluster({"east": 7}, 7)
    lanes = cluster.status()["lanes"]
    dead, alive = next((a, b) for a in lanes for b in lanes if a["lane"] < b["lane"] and not set(a["replicas"]) & set(b["replicas"]))
    client = cluster.connect(timeout=15)
    session = client.session()
    session.append(client.create_topic("orders", 1), "order", key="17")
    client.create_topic("unrelated", 1)
    cluster.kill(*dead["replicas"])
    time.sleep(3)
    session.append(alive["lane"], "it serves")

    if not is_control:
        session.submit([dead["lane"], alive["lane"]], "stuck", tag="one")
    began = time.monotonic()
    for _ in range(100):
        for pending in [session.submit(alive["lane"], "entry", tag="other") for _ in range(50)]:
            pending.result()
    tagged_s = time.monotonic() - began

    if not is_control:
        session.submit(dead["lane"], "stuck")
    try:
        cluster.connect(timeout=1).resize_topic("unrelated", 2)
    except sennit.TopicError:
        pass
    began = time.monotonic()
    session.append(alive["lane"], "plain")
    plain_s = time.monotonic() - began
    print(f"5,000 tagged appends to a serving lane took {tagged_s:.1f} s; after another topic's raise, a plain one took {plain_s:.1f} s")
    return max(tagged_s, plain_s) > 10


run(scenario)
