"""A client makes atomic appends to two shards. The link between those shards' heads is cut, and the client is killed.

The two nodes share no lane, and every other link works. The bug: the dead client's reservations stay open for as long as
the link is down, so later entries of the shard are acknowledged and cannot be read.
With `control`, one of the two nodes is killed instead.
"""
import subprocess
import sys
import time

from cut_rig import CutCluster, opposite
from plain_rig import run

WRITER = """
import sennit, sys, time
session = sennit.connect(sys.argv[1]).session()
for _ in range(20000):
    session.submit([int(it) for it in sys.argv[2:]], "move")
    time.sleep(0.0005)
"""


def scenario(is_control):
    import sennit
    cluster = CutCluster({"east": 6}, relayed=opposite)
    client, status = cluster.connect("east", timeout=5), cluster.status()
    special = [status["regions"][0]["leader"], status["epoch_lanes"][0]["head"]]
    lanes = [it for it in status["lanes"] if it["head"] not in special]
    one, other = next((x, y) for x in lanes for y in lanes if opposite(x["head"], y["head"]))
    shards = [one["shards"][0], other["shards"][0]]
    print("shards", shards, "have the heads", one["head"], other["head"])
    writer = subprocess.Popen([sys.executable, "-c", WRITER, cluster.file, *map(str, shards)])
    try:
        while not list(client.session().read(shards[0], last=1)):
            time.sleep(0.05)
        time.sleep(0.3)
        cluster.kill(other["head"]) if is_control else cluster.cut([one["head"]], [other["head"]])
    finally:
        writer.kill()
    died = time.monotonic()
    time.sleep(2)
    for shard in shards:
        client.session().append(shard, "later")
    waiting = set(shards)
    while waiting and time.monotonic() - died < 45:
        for shard in sorted(waiting):
            try:
                if any(entry.data == b"later" for entry in client.session().read(shard)):
                    waiting.discard(shard)
            except sennit.SennitError as error:
                print(f"{time.monotonic() - died:.0f} s after the death, shard {shard}: {error}", flush=True)
    status = cluster.status()
    print("unreadable:", waiting, "held:", status["held_shards"], status["problems"])
    return bool(waiting)


run(scenario, seconds=285)
