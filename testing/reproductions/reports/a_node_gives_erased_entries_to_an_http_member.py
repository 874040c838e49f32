"""After an erasure has finished, a node still answers an HTTP group member's new reads with the erased entries, and takes their results.

A member over HTTP (as every Go and Java member is) has committed 10 of a shard's 3,000 entries. The shard is erased up to its end,
and `erase --wait` says that it has finished. Ten seconds later the member reads on, and gets a thousand or more erased entries, request
after request, before it is told "trimmed", if it ever is. Its results are stored, so the erased data is back in the log. The same goes for a trim.
Kafka's port checks for this (crates/kafka/src/read_ahead.rs:192), and refuses at once.

Promise: docs/ERASURE.md, "it returns once this region's readers no longer get the entries", and "A group or reader that had yet to
get those entries fails as trimmed"; docs/PROMISES.md, what a trim takes "is never given to a reader again".
Cause: crates/http/src/groups.rs:297 takes each batch from an SDK member that lives in the node, and has fetched ahead. Nothing drops
what it holds when a trim or an erasure passes it. In the control the member leaves before the erasure, and joins again after it.
"""

import random
import time

from script import CONTROL, folder, judge, say
from secure_rig import SecureCluster


def shows_bug():
    cluster = SecureCluster(folder())
    eraser = cluster.add_token("eraser", "--read", "all", "--erase", "all")
    client = cluster.connect()
    visits, results, session = client.create_topic("visits", 1), client.create_topic("results", 1), client.session()
    [it.result() for it in [session.submit(visits, f"secret-{n:04} " + random.randbytes(100).hex()) for n in range(3000)]]
    cluster.must("read", "--topic", "visits", "--bookmark", place := cluster.home / "place")
    def post(path, body=None):
        return cluster.http("east-1", "POST", path, body)[1]

    def join():
        answer = post("/v1/groups/mailer/members?topic=visits&max_idle_ms=300000")
        say("the join gave", answer)
        return f"/v1/groups/mailer/members/{answer.get('member')}"

    member = join()
    batch = next(it for _ in range(40) if (it := post(member + "/read?limit=10"))["entries"])
    assert "error" not in post(f"{member}/commit?batch={batch['batch']}")
    if CONTROL:
        cluster.http("east-1", "DELETE", member)
    say(cluster.must("erase", "--region", "east", "--topic", "visits", "--before", place, "--yes", "--wait", 90, token=eraser).strip())
    assert cluster.status()["erasure"]["waits"] == []
    time.sleep(10)
    member, given = join() if CONTROL else member, []
    for requests in range(40):  # noqa: B007
        if "error" in (batch := post(member + "/read?limit=100")):
            break
        if texts := [it["data"][:11] for it in batch["entries"]]:
            given += texts
            post(f"{member}/commit?batch={batch['batch']}&topic=results", " ".join(texts))
    stored = sum(len(it.data.split()) for it in session.read(results))
    say(f"{requests} reads gave {len(given)} erased entries, such as {given[-1:]}, and {stored} are now in results; then: {batch.get('error')}")
    return given


judge(shows_bug)
