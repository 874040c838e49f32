"""A deletion that ended before a region existed must not take that region's acknowledged appends (promises 1, 10 and 12).

East creates `orders`, deletes it, and creates it again. South is added later by the recipe, and copies 20 MB of history at
2 MB a second. A program appends to `orders` in south meanwhile. Nothing is deleted from then on, and no node or link fails.
With `control`, the topic was never deleted.
"""
import json
import os
import time

from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until


def case(folder):

    cluster = Deployment(folder, {"east": 3}, relayed=True, spare=["south-1", "south-2", "south-3"]).deploy()
    cluster.must("topic", "create", "orders", "--shards", 4)
    session = cluster.connect("east").session()
    for number in range(200):
        session.append(number % 16, os.urandom(100_000))
        time.sleep(0.1)
    if not CONTROL:
        cluster.connect("east").delete_topic("orders")
        assert wait_until(lambda: cluster.run("topic", "create", "orders", "--shards", 4).returncode == 0, 30), "the name is not free"
    cluster.must("append", "--topic", "orders", "from east")

    cluster.limit_links(2_000_000)
    cluster.add_region("south", cluster.nodes("east"))
    say("south is founded")
    healthy, acknowledged, number = cluster.spawn("status", "--wait", 120), [], 0
    ends = time.monotonic() + 20
    while healthy.poll() is None or time.monotonic() < ends:
        number += 1
        if cluster.run("append", "--region", "south", "--topic", "orders", f"order {number}").returncode == 0:
            acknowledged.append((f"order {number}", healthy.poll() == 0))
        time.sleep(0.1)
    cluster.must("status", "--wait", 60)
    time.sleep(5)
    faults = []
    for region in ("south", "east"):
        found = {json.loads(it)["data"] for it in cluster.must("read", "--region", region, "--topic", "orders", "--json").splitlines()}
        assert acknowledged and "from east" in found, "south has not caught up"
        lost = [it for it in acknowledged if it[0] not in found]
        say(region, "lacks", len(lost), "of", len(acknowledged), "acknowledged;", sum(it[1] for it in lost), "of those came after `status` was healthy")
        faults += [f"{region} lacks {len(lost)} of {len(acknowledged)} acknowledged appends"] * bool(lost)
    return faults


main(case)
