"""Over HTTP, the repeat of a group's commit is answered `outcome: refused`, though its result is in the log.

A member commits with a result, and its node is cut off from the region just after the commit has left. The answer is 504, `unknown`.
GROUPS.md says "you can safely repeat a commit", so the caller sends the same request again, and gets 503 with `outcome: refused`.
A caller that believes it, and undoes its work or stores the result another way, is wrong: the invoice is in the log.
With `control`, both requests carry the read's `context`, and the repeat says `unknown`.

Promise: `refused` means "The entry is not in the log, and never will be" (HTTP.md; promise 6). This is BUG-3025 again.
Cause: since 0.7 a commit with no context first passes the region's barrier (crates/http/src/groups.rs:388). Its failure is
reported as a refusal of the append, before `commit_with` can check whether the last outcome is known
(crates/client/src/machine/group/commit.rs:72).
"""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from http_rig import call, ok, run
from script import CONTROL, say

MEMBERS = 8


def check(cluster):
    nodes = cluster.addresses("east", "http")
    ok(nodes["east-1"], "PUT", "/v1/topics/orders", shards=MEMBERS)
    cluster.must("read", "--topic", "orders", "--group", "billing", "--order", "per-key")
    lane = json.loads(cluster.must("topic", "describe", "_group.billing", "--json"))["lanes"][0]
    lane = next(it for it in cluster.status()["lanes"] if it["lane"] == lane)
    shard, cut = lane["shards"][0], next(it for it in nodes if it not in lane["replicas"])
    node, path = nodes[cut], "/v1/groups/billing/members"
    members = [ok(node, "POST", path, topic="orders", max_idle_ms=120_000)["member"] for _ in range(MEMBERS)]
    time.sleep(2)
    ok(node, "POST", "/v1/append/batch", json.dumps([{"data": str(number)} for number in range(200)]), topic="orders")
    reads = {}
    for member in members:
        reads[member] = next(it for _ in range(10) if (it := ok(node, "POST", f"{path}/{member}/read"))["entries"])

    def commit(member):
        context = reads[member]["context"] if CONTROL else None
        return call(node, "POST", f"{path}/{member}/commit", member, timeout=60, batch=reads[member]["batch"], shards=shard, context=context)

    # A slow disk only widens the moment between a commit's leaving and its answer.
    cluster.fault("slow-disk", lane["head"], "--sync-delay", "400ms")
    with ThreadPoolExecutor(MEMBERS) as pool:
        firsts = pool.map(commit, members)
        time.sleep(0.15)
        cluster.fault("isolate", cut)
        firsts = dict(zip(members, firsts, strict=False))
        unknown = [member for member, (_, answer) in firsts.items() if answer.get("outcome") == "unknown"]
        repeats = dict(zip(unknown, pool.map(commit, unknown), strict=False))
    cluster.fault("heal")
    cluster.healthy()
    stored = {entry["data"] for entry in ok(node, "GET", "/v1/read", shards=shard)["entries"]}
    say([(status, answer.get("outcome"), member in stored) for member, (status, answer) in firsts.items()])
    assert stored & set(unknown), "no commit was stored with its answer lost"
    wrong = [answer for member, (_, answer) in repeats.items() if member in stored and answer.get("outcome") == "refused"]
    print(len(stored & set(unknown)), "results were stored with their answers lost, and the repeats of", len(wrong), "are called refused", wrong[:1])
    return wrong


run(check, nodes=4, seconds=170)
