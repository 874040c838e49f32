"""A heal fills the busiest disks, their lanes move and fill the others, and appends are refused for as long as the load lasts.

Two regions of nine nodes take 8 MB/s. Retention keeps their disks about two thirds full. They are split for 30 s, which is about one share.
After the heal each region takes new appends as fast as its backlog leaves, on top of the other's backlog, which it may not free yet.
One disk reaches its reserve, and within seconds all lanes are on three nodes. From 40 to 55 s after the heal, most appends still fail.
It is not enough that a used-up share moves no lane: here the disks really fill. The control has the same load and disks, and no split.

Promises: 8 and 9, and Limits/Splits ("so that the heal needs no operator"). OPERATIONS/A full disk ("appends resume by themselves").

Cause: retention frees only a prefix (crates/protocol/src/region/epoch/prefix.rs), so a region's backlog pins every copy that follows it.
Appends may add to that backlog down to the reserve (context/disk_quota.rs:81 to 89), and fast lanes may copy any distance ahead of
admission (ship/mirrors.rs:455). A full member is then dropped while any two nodes have room (control/placement/planner.rs:325), though
waiting would have freed it, and the move restarts the feeds that would have done so.
"""

from bench_figures import figures
from script import CONTROL, SetUpFailed, judge, say

RATE, HEAL_S, END_S = 160, 32, 87
SPLIT = f"""
[[fault]]
fault = "split"
region = "far"
at = "2s"
lasts = "{HEAL_S - 2}s"
"""
WORKLOAD = f"""
warm_up = "22s"
duration = "{END_S}s"
patience = "5s"

[cluster]
regions = ["east", "far"]
nodes = 9
rtt = "150ms"
disk_mb_per_s = 8
settings.retain_bytes = "170MiB"
node.storage.max_bytes = "128MiB"
# These spare the cores of a small machine.
node.tuning.epoch = "100ms"
node.tuning.round = "20ms"

[load]
rate = {RATE}
ramp_up = "3s"
zipf = 0.5
payloads = [{{ bytes = 50_000 }}]
atomic_share = 0
sessions = 10
clients = 2
step = "2ms"

[tail]
readers = 1
{"" if CONTROL else SPLIT}"""


def shows_bug() -> bool:
    run = figures(WORKLOAD)
    def taken(first, last):
        return sum(second["acked"] for second in run["seconds"][first:last]) / (RATE * (last - first))
    if taken(0, 10) < 0.95:
        raise SetUpFailed("the cluster did not hold the load before any disk was near its share")
    say("the share of appends taken in each 5 s:", *(f"{taken(at, at + 5):.2f}" for at in range(0, END_S - 4, 5)))
    say(f"{run['refused']} refused, {run['failovers']} changes of head, caught up after {run['catch_up_s']} s, {run['violations']} violations")
    return taken(HEAL_S + 40, END_S) < 0.9


judge(shows_bug)
