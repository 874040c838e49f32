"""A node that was cut off carries out HTTP requests that are six seconds old, on what has come since.

One node is cut off for 6 s. It has just been sent `DELETE /v1/topics/staging` and `POST /v1/groups/billing/reset?to=end`. The caller gives up
after half a second, its hang-up does not get through, and it repeats both at another node. It then creates `staging` again and appends
to it, and ten orders come. At the heal the first node deletes the new topic, and moves the group past the ten orders.
With `control` the node is frozen for as long instead, and refuses both as old.

Promise: cutting off a node never costs a right answer, nor data that was confirmed. BUG-3053's fix binds a request to what it meant,
and refuses it "once a step of its request has taken [3 s], as on a node that is cut off". Kafka's port does, and so do HTTP's appends.
Cause: HTTP checks a change only as it begins, and only for a stall of its thread (crates/http/src/service.rs:65). The name and `end` are then
resolved whenever the region answers, up to 10 s later (crates/http/src/topics.rs:72, groups.rs:209).
"""
import socket
import time

from http_rig import ok, run
from script import CONTROL

REQUESTS = [("DELETE", "/v1/topics/staging"), ("POST", "/v1/groups/billing/reset?to=end")]


def check(cluster):
    nodes, faults = cluster.addresses("east", "http"), []
    for topic in ("orders", "staging"):
        cluster.must("topic", "create", topic, "--shards", 1)
        cluster.must("append", "--topic", topic, "old")
    cluster.must("read", "--topic", "orders", "--group", "billing")
    ok(nodes["east-5"], "GET", "/v1/topics/orders")
    host, port = nodes["east-5"].split(":")
    connections = [socket.create_connection((host, int(port))) for _ in REQUESTS]
    cluster.fault("pause" if CONTROL else "isolate", "east-5")
    began = time.monotonic()
    for connection, (method, path) in zip(connections, REQUESTS, strict=False):
        connection.sendall(f"{method} {path} HTTP/1.1\r\nHost: {host}\r\nContent-Length: 0\r\n\r\n".encode())
    time.sleep(0.5)
    for method, path in REQUESTS:
        ok(nodes["east-1"], method, path)
    cluster.must("topic", "create", "staging", "--shards", 1)
    cluster.must("append", "--topic", "staging", "new")
    cluster.must("append", "--topic", "orders", input="new\n" * 10)
    time.sleep(max(0, 6 - (time.monotonic() - began)))
    cluster.resume("east-5") if CONTROL else cluster.fault("heal")
    time.sleep(7)
    if "new" not in cluster.run("read", "--topic", "staging").stdout:
        faults.append("the later topic is gone, with its acknowledged entry")
    if (got := len(cluster.read("orders", "--group", "billing"))) != 10:
        faults.append(f"the group got {got} of the 10 later orders")
    print(faults)
    return faults


run(check, nodes=5, flags=["--lanes", "2"], seconds=120)
