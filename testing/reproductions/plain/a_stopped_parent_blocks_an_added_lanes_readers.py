"""After `admin grow`, a shard on an added lane cannot be read while a founding lane is down, though that never held any of it.

The shard is first written after the growth, and its lane and all of that lane's replicas stay up. Appends to it are acknowledged.
But a read of its last entry, or from its end, fails until the other lane returns. In a cluster that was founded with as
many lanes, both work. ("Power cuts and repair" in the promises: "A lane whose replicas have all kept running goes on"; P5; OPERATIONS/Add lanes, which
names only idempotency keys and writers' names as staying on the founding lanes.)

Cause: a reader lists each shard under every lane that has held its place (`select`, crates/client/src/machine/read/scope.rs, by `Layout::lanes_of`), and
the search for the end waits for all of those (read/end.rs, `ask_ends`), though a parent takes no entry of the shard after its fence. With several regions,
admissions are also read only from the founding ancestor (read/merge.rs, `Merge::new`).

The control founds the cluster with all of its lanes.
"""

import time

import sennit
from plain_rig import PlainCluster
from script import CONTROL, SetUpFailed, judge, say

LANES = 12


def shows_bug():
    cluster = PlainCluster({"east": 9}, lanes=LANES if CONTROL else 3, settings="threads = 1\n")
    if not CONTROL:
        cluster.must("admin", "grow", "--lanes", LANES, "--yes")
    cluster.healthy()
    status = cluster.status()
    replicas = {it["lane"]: set(it["replicas"]) for it in status["lanes"]}
    epoch_lane = set(status["epoch_lanes"][0]["replicas"])
    # Shard n began on lane n % 3. Added lanes are numbered after the epoch lane.
    def lane_of(shard):
        return shard if CONTROL else shard + 1
    apart = [it for it in range(3, LANES) if not replicas[it % 3] & replicas[lane_of(it)] and not epoch_lane <= replicas[it % 3]]
    if not apart:
        raise SetUpFailed(f"no two lanes are apart: {replicas}")
    shard = apart[0]
    client = cluster.connect(timeout=8)
    client.session().append(shard, "first")
    cluster.kill(*replicas[shard % 3])
    say("lane", shard % 3, "is down on", sorted(replicas[shard % 3]), "and shard", shard, "is on", sorted(replicas[lane_of(shard)]))
    time.sleep(3)
    say("an append is acknowledged:", client.session().append(shard, "second"))
    try:
        last = [it.data for it in client.session().read([shard], last=1)]
        follower = client.session().read([shard], start="end", follow=True)
        client.session().append(shard, "third")
        last.append(next(follower).data)
    except sennit.SennitError as error:
        last = error
    say("the last entry, and the next:", last)
    return last != [b"second", b"third"]


judge(shows_bug, 170)
