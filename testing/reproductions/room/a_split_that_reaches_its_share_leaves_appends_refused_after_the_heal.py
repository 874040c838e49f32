"""A split that just reaches one node's share of its disk starts a storm of moves, and appends are refused long after the heal.

Two regions of nine nodes take 8 MB/s, which is a third of what their disks can write. They are split for 30 s, and the disks are then
under half full. From 30 to 55 s after the heal, most appends still fail, and lanes have changed heads hundreds of times. On separate
machines, at 700,000 and 1.3 million appends a second, it lasted until the load was stopped.
The control has the same load and the same split on larger disks. It refuses nothing, and has caught up by then.

Promises: 8 and 9, and Limits/Splits ("so that the heal needs no operator"). OPERATIONS/A full disk ("appends resume by themselves").

Cause: a node that has used its share for backlogs reports a full disk (crates/protocol/src/context/disk_quota.rs:122, and
server/report.rs:43). The controller drops it from all of its lanes at once (control/placement/planner.rs:427), even in a catch-up, and
`Balance::recruit` (control/placement/balance.rs:113) sets no limit on a node's seats. So every lane goes to the last two or three nodes
with room, which cannot carry them. Each recruit copies what is not yet admitted, and that counts against its own share
(crates/storage/src/store/retention.rs:268). It is full within seconds, and every lane moves again, which restarts its feeds.

On a starved machine a tail may outwait `patience`, and then reports what it has yet to get as lacking. With more patience it gets them all.
"""

from bench_figures import figures
from script import CONTROL, SetUpFailed, judge, say

RATE, HEAL_S, END_S = 160, 32, 87
WORKLOAD = f"""
warm_up = "6s"
duration = "{END_S}s"
patience = "40s"

[cluster]
regions = ["east", "far"]
nodes = 9
rtt = "150ms"
disk_mb_per_s = 8
settings.retain_bytes = "64MiB"
node.storage.max_bytes = "{'1GiB' if CONTROL else '128MiB'}"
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

[[fault]]
fault = "split"
region = "far"
at = "2s"
lasts = "{HEAL_S - 2}s"
"""


def shows_bug() -> bool:
    run = figures(WORKLOAD)
    def taken(first, last):
        return sum(second["acked"] for second in run["seconds"][first:last]) / (RATE * (last - first))
    if taken(0, 15) < 0.95:
        raise SetUpFailed("the cluster did not hold the load before any disk was near its share")
    say("the share of appends taken in each 5 s:", *(f"{taken(at, at + 5):.2f}" for at in range(0, END_S - 4, 5)))
    say(f"{run['refused']} refused, {run['failovers']} changes of head, caught up after {run['catch_up_s']} s, {run['violations']} violations")
    for violation in run["violation_examples"][:3]:
        say(violation)
    return taken(HEAL_S + 30, END_S) < 0.9


judge(shows_bug)
