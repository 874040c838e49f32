"""After an upgrade from 0.7.0, a plain `group move` of a per-key group that ran in every region skips an atomic entry for good.

A transfer has its own key on shard 1, and another key on shard 0. On $RELEASE_0_7, far's member of shard 1 passes it, since its home
was the lowest shard. Both regions are upgraded. East's member of shard 0 passes it, since its home is now its key's shard. Then the
group is moved to east, with no force and no split. No member in any region ever gets the transfer, and the lag is 0.
With `twice`, east's member of shard 1 works instead, and east is given the transfer again after it has committed it.
With `control`, the cluster runs $SENNIT from the start.

Promise 14: "Each entry of a consumer group's shard is covered by exactly one commit". A move that is refused until east has caught up passes.
Cause: `Row::merge` takes the higher `keyless_homes_to` of two rows, when
`share_rows` joins them. That changes the home of entries which the row with the lower mark has passed by the new rule.
"""
import os
import sys
import time

from deployment_rig import Deployment
from script import CONTROL, main, say

TWICE = "twice" in sys.argv
MEMBERS = "/v1/groups/books/members"


def case(folder):
    program = os.environ["SENNIT" if CONTROL else "RELEASE_0_7"]
    cluster = Deployment(folder, {"east": 3, "far": 3}, ("--lanes", 2, "--shards", 4), program=program).deploy()
    given = []

    def run(region, *words):
        return cluster.must(*words, "--region", region, program=program)

    def post(region, path, body=None, method="POST"):
        status, answer = cluster.http(f"{region}-1", method, path, body)
        assert status == 200, (path, answer)
        return answer

    def work(region, marker):
        """Two members join. Only the one whose batch has this entry commits, and the other is slow."""
        members = [post(region, f"{MEMBERS}?topic=ledger&max_idle_ms=60000")["member"] for _ in range(2)]
        time.sleep(4)
        for member in members:
            read = next(it for _ in range(10) if (it := post(region, f"{MEMBERS}/{member}/read"))["entries"])
            if marker in (batch := [it["data"] for it in read["entries"]]):
                post(region, f"{MEMBERS}/{member}/commit?batch={read['batch']}")
                given.extend((region, it) for it in batch)
                say(region, "committed", batch)
        for member in members:
            post(region, f"{MEMBERS}/{member}", method="DELETE")

    run("east", "topic", "create", "ledger", "--shards", 2)
    for number in range(12):
        run("east", "append", "--topic", "ledger", "--key", f"account-{number}", "open")
    keys = [post("east", f"/v1/read?shards=ledger/{number}", method="GET")["entries"][0]["key"] for number in range(2)]
    run("east", "read", "--topic", "ledger", "--group", "books", "--order", "per-key")
    run("east", "group", "move", "books", "--every-region")
    post("east", f"/v1/append?topic=ledger&key={keys[1]}&key={keys[0]}", "transfer")
    for number, key in enumerate(keys):
        post("east", f"/v1/append?topic=ledger&key={key}", f"plain-{number}")
    time.sleep(2)
    work("far", "plain-1")
    program = os.environ["SENNIT"]
    for region in ("east", "far"):
        cluster.stop(*cluster.nodes(region))
        cluster.start(*cluster.nodes(region), program=program)
    run("east", "status", "--wait", 60)
    work("east", "plain-1" if TWICE else "plain-0")
    if (moved := cluster.show("group", "move", "books", "--region", "east", program=program)).returncode:
        assert "catch up" in moved.stderr, moved.stderr
        given.extend(("east", it.split()[-1]) for it in run("east", "read", "--topic", "ledger", "--group", "books").splitlines())
        run("east", "group", "move", "books")
    run("east", "append", "--topic", "ledger", "last")
    rest = [it.split()[-1] for it in run("east", "read", "--topic", "ledger", "--group", "books").splitlines()]
    given.extend(("east", it) for it in rest)
    say("after the move:", rest)
    assert "last" in rest
    if given.count(("east", "transfer")) > 1:
        return ["east was given the transfer again after committing it"]
    return ["no region was ever given the transfer"] * all(it != "transfer" for _, it in given)


main(case)
