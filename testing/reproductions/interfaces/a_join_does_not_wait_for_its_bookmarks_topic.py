"""A join from another region's bookmark gets a final 404 if the bookmark's topic has yet to arrive. A read waits for it.

The control heals the split before the join, and not 3 s after.
"""
import sys
import threading

from http_rig import call, ok, run

CONTROL = bool({"control", "--control"} & set(sys.argv))


def check(cluster):
    east, far = cluster.endpoints("east")[0], cluster.endpoints("far")[0]
    cluster.cli("fault", "split", "east", "far")
    ok(far, "PUT", "/v1/topics/orders", shards=2)
    ok(far, "POST", "/v1/append", "order", topic="orders")
    bookmark = ok(far, "GET", "/v1/read", topic="orders")["bookmark"]
    threading.Timer(3, cluster.cli, ["fault", "heal"]).start()
    if CONTROL:
        ok(east, "GET", "/v1/read", topic="orders", start=bookmark)
    status, answer = call(east, "POST", "/v1/groups/billing/members", topic="orders", start=bookmark)
    print("the join:", status, answer)
    ok(east, "GET", "/v1/read", topic="orders", start=bookmark)
    return status != 200 and not answer["retryable"]


run(check, "east,far")
