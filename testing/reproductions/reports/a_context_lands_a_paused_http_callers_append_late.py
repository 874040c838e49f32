"""An HTTP append waits seconds for its context, with no sign that its caller is alive, and then lands over its successor's.

Promise: 7, "A dead or paused client's appends are finished or aborted within 2 s of its death, with its connection left open".
Its repeat must pass. In the control there is no split, so the append lands before the successor's.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from http_rig import HttpCluster, call, ok, run
from script import CONTROL, say


def check(cluster: HttpCluster) -> bool:
    east, far = cluster.endpoints("east")[0], cluster.endpoints("far")[0]
    ok(far, "GET", "/v1/read", shards=0)
    if not CONTROL:
        cluster.fault("split", "east", "far")
    context = ok(east, "POST", "/v1/append", "order", shards=1)["context"]
    old = ThreadPoolExecutor().submit(call, far, "POST", "/v1/append", "old", shards=0, context=context)
    time.sleep(2.5)
    ok(far, "POST", "/v1/append", "new", shards=0)
    cluster.fault("heal")
    status, answer = old.result()
    stored = [it["data"] for it in ok(far, "GET", "/v1/read", shards=0)["entries"]]
    say(status, answer, stored)
    assert status == 200 or (answer["error"], answer["retryable"]) == ("not_yet_here", True)
    ok(far, "POST", "/v1/append", "again", shards=0, context=context)
    return stored[-1] == "old"


run(check, "east,far")
