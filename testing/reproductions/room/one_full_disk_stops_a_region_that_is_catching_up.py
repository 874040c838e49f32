"""One full disk of three stops a region's appends for as long as another region is catching up, though two nodes have room.

The disks are about 80% used. After a split, east's backlog drains over a slow link. Another program then fills one node's disk. The node
keeps its lanes, which refuse every append until the backlog has drained, or has stood still for 10 s. In 0.7.0 they leave it.
With `control`, the link is fast, so the backlog has drained by then.

Promise: a full node loses its lanes, and appends are refused only when fewer than `min_replicas` nodes have room (OPERATIONS.md,
"A full disk"). Promise 8: "No local wait depends on a remote link".
Cause: `is_out_of_room` (crates/protocol/src/context/disk_quota.rs:167) is false for a full disk while its backlog drains, unless the
median peer has a whole share free. That is a third of the disk with two regions, and it takes no account of why the disk is full.

It needs a network and a mount namespace of its own.
"""
import os
import subprocess
import time
from contextlib import suppress
from functools import partial

import sennit
from dev_rig import retry
from full_rig import FullCluster, nft
from script import CONTROL, background, judge, say

LANES, DISK_MIB, USED_MIB, SECONDS = 3, 256, 180, 16


def shows_bug():
    cluster = FullCluster({"east": 3, "far": 3}, LANES, '[storage]\nsegment_bytes = "1MiB"\n', ["--yes"], DISK_MIB)
    session = cluster.connect("east", timeout=3).session()
    for number in range(2 * USED_MIB):
        retry(partial(session.append, number, os.urandom(1 << 19)))
    cluster.healthy()
    time.sleep(3)
    cluster.split(("east", "far"))
    for number in range(250):
        with suppress(sennit.Refused):
            session.append(number, os.urandom(20_000))
        time.sleep(0.02)
    if not CONTROL:
        slow_down(cluster)
    cluster.heal()
    time.sleep(3)
    lanes = [it for it in cluster.status("--region", "east")["lanes"] if it["region"] == "east"]
    full = lanes[0]["head"]
    retry(partial(session.append, lanes[0]["shards"][0], "its share is not used up"))
    background(keep_full, cluster, full)
    time.sleep(3)
    say("filled", full, "and the free MiB are", [cluster.free(it) >> 20 for it in cluster.nodes("east")])
    began, outcomes, last = time.monotonic(), "", None
    while time.monotonic() - began < SECONDS:
        try:
            session.append(lanes[0]["shards"][0], "order")
            outcomes += "."
        except sennit.SennitError as error:
            outcomes, last = outcomes + "X", error
        time.sleep(0.5)
    say(outcomes, last)
    return outcomes.count("X") >= 16


def keep_full(cluster, node):
    """It leaves 6 MiB, which is inside the node's reserve."""
    while True:
        cluster.fill(node, 6 << 20)
        time.sleep(0.1)


def slow_down(cluster):
    """The links between the regions share 1,000 kbit/s."""
    ports = ", ".join(map(str, cluster.dialled[frozenset(("east", "far"))]))
    for command in (
        "ip link set lo mtu 1500 gso_max_size 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 1000kbit",
    ):
        subprocess.run(command.split(), check=True)
    nft(f"table ip slow {{ chain out {{ type filter hook postrouting priority 0; meta l4proto tcp ct original proto-dst {{ {ports} }} meta length gt 1000 meta priority set 65537; }}; }}")


judge(shows_bug)
