"""Three regions are 150 ms apart, and east appends 5 Mbit/s. Its link to far is slow for a while, so far pulls east's entries through
central. That link is mended. Forty seconds later, the link from central to far becomes slow.

The bug: some of far's gateways have not gone back to the direct link, and do not now. Far falls behind by a second each second,
while the direct link is sound and has no limit.
The promise: the brief's 5 s after a heal, and FLOW_CONTROL's table of paths, which leaves a slow path.
The cause, from reading: crates/protocol/src/ship/slow_paths.rs keeps a `ThirdRegion` way until a probe of 32 KiB on the idle direct
connection is at most twice as late as the best that the other way once was, which may be 2 ms (`handle_answer`). A real TCP
connection that is idle and was slow paces it for longer. That the way in use has become slow is never weighed, since
sources.rs:136 asks only whether the origin is avoided. A dead or removed node answers no probe, so its entry stays for ever (:87).

With `control`, the link from east to far is never slow. With `dead`, two of east's nodes also die before it is mended.
"""
import sys
import time
from script import CONTROL, SetUpFailed, judge, say, wait_until
from wan_rig import Traffic, WanCluster


def shows_bug():
    cluster = WanCluster({"east": 5, "central": 3, "far": 3}, "--shards", 40).deploy()
    traffic = Traffic(cluster, "east", "far", 40, 30, 20_000)

    def watch(seconds):
        def carried():
            return {row[:3]: int(row.split(",")[2]) for row in cluster.tell("stats").split()}
        for _ in range(seconds // 10):
            before = carried()
            time.sleep(10)
            direct, third = [(carried()[it] - before[it]) / 10 / 125_000 for it in ("1,3", "2,3")]
            say(f"  far gets {direct:.1f} Mbit/s from east and {third:.1f} from central, and lags by {traffic.lag():.1f} s")

    time.sleep(4)
    if not CONTROL:
        say("east to far has 1 Mbit/s")
        cluster.shape(("east", "far"), mbit_s=1)
    watch(20)
    if not wait_until(lambda: traffic.lag() < 1, 30):
        raise SetUpFailed("far did not go through central")
    if "dead" in sys.argv:
        for node in ("east-2", "east-3"):
            cluster.kill(node)
            time.sleep(2)
    cluster.heal()
    say("every link is sound")
    watch(40)
    say("central to far has 1 Mbit/s")
    began = time.monotonic()
    cluster.shape(("central", "far"), mbit_s=1)
    watch(40)
    longest = max(traffic.seen.get(n, time.monotonic()) - at for n, at in enumerate(list(traffic.sent)) if at > began)
    say(f"the slowest entry since then took {longest:.1f} s")
    return longest > 5


judge(shows_bug, 175)
