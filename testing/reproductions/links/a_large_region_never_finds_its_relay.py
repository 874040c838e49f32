"""East has 14 nodes and far 3. A firewall cuts all but one of east's nodes off from far. Every node runs, and east's own network is whole.

The bug: east gets none of far's entries for as long as that lasts, though `status` itself says that "other nodes of east can" reach far.
The promise: 8, "while any path joins two regions, entries flow along it".
The cause: crates/protocol/src/context/regions.rs, line 244 (`ping_home`), pings the same eight neighbours for ever (`PINGED`, line 19), besides
those in its lanes and the epoch lane's head. paths.rs:170 (`near_relays_to`) takes a relay only from among the nodes that it pings. One
lane with no relay holds up the whole region's admissions.

With `control`, east has eight nodes. $OPEN names other nodes to leave open, such as "10,11,12 3,4", which is two tries.
"""
import os
import time
from script import CONTROL, SetUpFailed, judge, say, wait_until
from wan_rig import Traffic, WanCluster, watch

NODES = 8 if CONTROL else int(os.environ.get("NODES", 14))


def shows_bug():
    cluster = WanCluster({"east": NODES, "far": 3}, "--shards", 40).deploy()
    traffic, stalled = [Traffic(cluster, "east", "far", 40), Traffic(cluster, "far", "east", 40)], []
    for numbers in os.environ.get("OPEN", "7 4").split():
        cluster.firewall()
        time.sleep(3)
        if not wait_until(lambda: all(it.seen and it.lag() < 1 for it in traffic), 20):
            raise SetUpFailed("entries do not flow with no firewall")
        hosts = "{" + ",".join(cluster.hosts[f"east-{n}"] for n in numbers.split(",")) + "}"
        cluster.firewall(*[f"ip {end} 10.1.0.0/16 ip {end} != {hosts} drop" for end in ("saddr", "daddr")])
        say(f"only east-{numbers} reaches far")
        watch(cluster, traffic, int(os.environ.get("WATCH_S", 20)), 10)
        if max(it.lag() for it in traffic) > 8:
            stalled.append(numbers)
            print(cluster.run("status").stdout.split("\nlag\n")[-1])
    say("entries stopped with these open:", stalled)
    return stalled


judge(shows_bug, 175)
