"""A node appends an HTTP caller's value long after that caller gave up, and after its later value. `control` has no fault.

By default, the node is cut off from its region for 8 s, and sees the caller hang up after 0.5 s.
With `large`, it is paused for 2 s, and the body has 500 KB. The caller hangs up after 0.3 s.
With `body`, it is paused for 8 s between a request's head and its body, and no hang-up reaches it, as behind a proxy.
"""
import sys
import time

from http_rig import ok, run
from kafka_wire import connect

MODE = next((word for word in ("large", "body") if word in sys.argv), "cut")
CONTROL = "control" in sys.argv


def check(cluster):
    other, victim = cluster.endpoints()[0], cluster.endpoints()[3]
    topics = [f"prices-{number}" for number in range(2 if MODE == "large" else 8)]
    for topic in topics:
        ok(victim, "PUT", f"/v1/topics/{topic}", shards=1)
        ok(victim, "POST", "/v1/append", "price=1", topic=topic)
    body = b"price=2".ljust(500_000 if MODE == "large" else 0)
    heads = [f"POST /v1/append?topic={it} HTTP/1.1\r\nHost: {victim}\r\nContent-Length: {len(body)}\r\n\r\n" for it in topics]
    callers = [connect(victim) for _ in topics]
    if MODE == "body":
        for caller, head in zip(callers, heads, strict=True):
            caller.sendall(head.encode())
    time.sleep(0.2)
    if not CONTROL:
        cluster.cli("fault", "isolate" if MODE == "cut" else "pause", "east-4")
    end = time.monotonic() + {"cut": 8, "large": 2, "body": 8}[MODE]
    for caller, head in zip(callers, heads, strict=True):
        caller.sendall(body if MODE == "body" else head.encode() + body)
    time.sleep(1.5 if CONTROL else 0.3 if MODE == "large" else 0.5)
    if MODE != "body":
        for caller in callers:
            caller.close()
    for topic in topics:
        ok(other, "POST", "/v1/append", "price=3", topic=topic)
    time.sleep(max(0, end - time.monotonic()))
    if not CONTROL:
        cluster.cli("fault", *(["heal"] if MODE == "cut" else ["resume", "east-4"]))
    time.sleep(5)
    logs = [[entry["data"][:7] for entry in ok(other, "GET", "/v1/read", topic=it)["entries"]] for it in topics]
    late = [log for log in logs if log[-1] != "price=3"]
    print(f"{len(late)} of {len(logs)} topics end with the abandoned value:", late[:1])
    return late


run(check, nodes=4, flags=["--lanes", "4"])
