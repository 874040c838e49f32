"""Commits with results are stored while their node is cut off, and get 504. The operator then retires the region, which
loses nothing. A repeat of such a commit is answered `outcome: refused`, though its result is in the log.

docs/HTTP.md: `refused` means "The entry is not in the log, and never will be." The control retires nothing.
"""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from http_rig import call, create_settled, ok, run
from script import CONTROL

MEMBERS = 10


def check(cluster):
    nodes, far = {f"east-{number}": node for number, node in enumerate(cluster.endpoints(), 1)}, cluster.endpoints("far")[0]
    create_settled(nodes["east-1"], "orders", MEMBERS)
    cluster.cli("read", "--topic", "orders", "--group", "billing", "--order", "per-key")
    lane = json.loads(cluster.cli("topic", "describe", "_group.billing", "--json").stdout)["lanes"][0]
    lane = next(it for it in json.loads(cluster.cli("status", "--json").stdout)["lanes"] if (it["region"], it["lane"]) == ("east", lane))
    shard, (cut, node) = lane["shards"][0], next(it for it in nodes.items() if it[0] not in lane["replicas"])
    batches = {}
    for _ in range(MEMBERS):
        batches[ok(node, "POST", "/v1/groups/billing/members", topic="orders", max_idle_ms=120_000)["member"]] = None
    time.sleep(2)
    ok(node, "POST", "/v1/append/batch", json.dumps([{"data": str(number)} for number in range(200)]), topic="orders")
    for member in batches:
        while not (answer := ok(node, "POST", f"/v1/groups/billing/members/{member}/read"))["entries"]:
            pass
        batches[member] = answer["batch"]

    def commit(member):
        return call(node, "POST", f"/v1/groups/billing/members/{member}/commit", member, batch=batches[member], shards=shard)

    # The commits reach their lane, and the answers are lost.
    cluster.cli("fault", "pause", lane["head"])
    firsts = ThreadPoolExecutor(MEMBERS).map(commit, batches)
    time.sleep(0.08)
    cluster.cli("fault", "isolate", cut)
    cluster.cli("fault", "resume", lane["head"])
    assert all(status == 504 for status, _ in firsts)
    cluster.cli("fault", "heal")
    cluster.cli("status", "--wait", "60")
    time.sleep(3)
    if not CONTROL:
        cluster.cli("admin", "retire", "east", "--region", "far", "--yes")
    time.sleep(3)
    stored = [entry["data"] for entry in ok(far, "GET", "/v1/read", shards=shard)["entries"]]
    assert stored
    refusals = [answer for _, answer in map(commit, stored) if answer.get("outcome") == "refused"]
    print(f"{len(stored)} results are stored, and the repeats of {len(refusals)} are called refused", refusals[:1])
    return refusals


run(check, "east,far", nodes=4)
