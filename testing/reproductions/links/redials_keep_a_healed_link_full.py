"""Two regions of nine nodes are 150 ms apart, on 4 Mbit/s each way. East appends 1 KB a second, and far reads each entry within 0.2 s.
They are split for 4 s, which leaves a backlog of 4 KB.

The bug: after the heal the nodes' own dials and TLS handshakes fill the link, which makes working connections stall, and so be
dialled again. A minute later the link is still full, and far is many seconds behind.
The promise: 9, "remote entries flow again within 1 s of a heal", and the brief's 5 s.
The cause: crates/node/src/peer/dial.rs:83-99 begins an attempt every 125 ms for each pair of nodes and each channel, with no backoff
and no bound for a node or a region. :315-321 dials for a connection whose ack is 100 ms late, and :187 then closes it.

With `control` there is no split. With `limited` there is, but a firewall lets each node begin only 5 connections a second.
"""
import os
import subprocess
import sys
import time
from script import CONTROL, SetUpFailed, judge, say
from wan_rig import Traffic, WanCluster, watch

NODES, MBIT_S, QUEUE_MS, WATCH_S = (int(os.environ.get(name, it)) for name, it in {"NODES": 9, "MBIT_S": 4, "QUEUE_MS": 300, "WATCH_S": 60}.items())


def shows_bug():
    cluster = WanCluster({"east": NODES, "far": NODES}, "--shards", 40, queue_ms=QUEUE_MS).deploy()
    traffic = Traffic(cluster, "east", "far", 40)
    time.sleep(4)
    cluster.link["mbit_s"] = MBIT_S
    cluster.heal()
    say("before the split")
    watch(cluster, [traffic], 10, 5)
    if traffic.lag() > 1:
        raise SetUpFailed("the link does not carry the cluster even before the split")
    if "limited" in sys.argv:
        rules = [f"iifname != wan oifname wan ip saddr {it} tcp flags == syn limit rate over 5/second drop" for it in cluster.hosts.values()]
        subprocess.run(["nft", "-f", "-"], input="table ip t { chain c { type filter hook forward priority 0;\n" + "\n".join(rules) + "\n}\n}\n", text=True, check=True)
    if not CONTROL:
        cluster.split()
    time.sleep(4)
    cluster.heal()
    healed = time.monotonic()
    say("healed")
    watch(cluster, [traffic], WATCH_S, 5)
    delays = [traffic.seen.get(n, time.monotonic()) - at for n, at in enumerate(list(traffic.sent)) if at > healed + 20]
    say(f"of {len(delays)} entries appended over 20 s after the heal, {sum(it > 5 for it in delays)} took over 5 s; the longest {max(delays):.1f} s")
    print(cluster.run("status").stdout[-700:])
    return max(delays) > 5


judge(shows_bug, 170 + WATCH_S)
