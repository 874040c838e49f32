"""One link between two of east's six nodes is cut: the epoch lane's head, and a head that shares no lane with it.

Every link between the regions works. The bug: no entry of far's, on any shard, becomes readable in east until the link is back.
With `control`, one of the two nodes is killed instead.
"""
import threading
import time

from cut_rig import CutCluster, opposite
from plain_rig import run
from script import SetUpFailed


def scenario(is_control):
    import sennit
    cluster = CutCluster({"east": 6, "far": 3}, relayed=opposite)
    clients = {region: cluster.connect(region, timeout=10) for region in ("east", "far")}

    seen = {"east": [], "far": []}

    def tail(region, shard):
        for entry in clients[region].session().read(shard, follow=True):
            seen[region].append(entry.data)

    for region in seen:
        for shard in range(16):
            threading.Thread(target=tail, args=[region, shard], daemon=True).start()

    def exchange(word, seconds):
        for region, client in clients.items():
            for shard in range(16):
                try:
                    client.session().append(shard, f"{word} {region}")
                except sennit.SennitError as error:
                    print(f"an append to shard {shard} in {region} failed: {error}")
        began = time.monotonic()
        while True:
            got = {region: seen[region].count(f"{word} {other}".encode()) for region, other in (("east", "far"), ("far", "east"))}
            took = time.monotonic() - began
            if set(got.values()) == {16} or took > seconds:
                print(f"{word}: of the other region's 16 entries, after {took:.1f} s each has {got}", flush=True)
                return set(got.values()) == {16}
            time.sleep(0.3)

    if not exchange("before", 10):
        raise SetUpFailed("entries did not flow before any fault")
    status = cluster.status()
    a = next(it["head"] for it in status["epoch_lanes"] if it["region"] == "east")
    b = next(name for name in cluster.names if opposite(a, name))
    print(f"the epoch lane's head is {a}, the other node {b}, and the controller's leader", status["regions"][0]["leader"])
    cluster.kill(b) if is_control else cluster.cut([a], [b])
    time.sleep(3)
    flowed = exchange("during", 45)
    print(cluster.status()["problems"])
    cluster.heal()
    exchange("after", 10)
    return not flowed


run(scenario, seconds=285)
