"""Clients that freeze in the middle of atomic appends stop every other client's large appends, for as long as they stay frozen.

A process with 1,200 clients of the SDK, each with one atomic append of 1 MiB in flight, gets SIGSTOP. A new client with the same
token (on a cluster without tokens, any client) then appends 1 MiB through the same node. That ends as unknown after its whole
timeout, again and again, while `status` is healthy. So do small appends that are pipelined, and batches over HTTP, since any request
of over 8 KiB that does not arrive in one read waits in the same line. About 256 frozen clients with such a request half sent are enough.

It breaks promise 7 ("Dead clients block nobody"), and the brief's 2 s for a crashed client.

Cause: a request over 8 KiB that has partly arrived takes a permit for its whole length from a pool of 256 MiB
(crates/node/src/net/client.rs, `receive`: `partial_requests.acquire`). Nothing takes that back from a client that has gone silent:
the native port has no deadline for the rest of a request, and the pool evicts only for another token (crates/gateway/src/pool.rs,
`make_room`). A frozen process's kernel answers TCP's probes for ever, and a vanished machine's connection lasts for over 11 minutes.

The control kills the process, which closes its connections.
"""
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time

import sennit

CLIENTS, ENTRY_BYTES, LANES = int(os.environ.get("CLIENTS", 1200)), 1 << 20, 3


def crowd(file, token):
    data, clients = os.urandom(ENTRY_BYTES), [sennit.connect(file, region="east", token=token) for _ in range(CLIENTS)]
    sessions = [it.session() for it in clients]
    for session in sessions:
        session.append([0, LANES], b"warm")
    print("connected", flush=True)
    _pending = [session.submit([0, LANES], data) for session in sessions]
    print("sending", flush=True)
    threading.Event().wait(280)


if sys.argv[1:2] == ["crowd"]:
    sys.exit(crowd(*sys.argv[2:]))

from script import CONTROL, children, folder, judge, say  # noqa: E402
from secure_rig import SecureCluster  # noqa: E402


def pools(cluster):
    def used(node):
        return re.search(r'pool_used\{[^}]*partial[^}]*\} (\d+)', cluster.http(node, "GET", "/metrics")[1])
    return {node: int(it[1]) >> 20 if (it := used(node)) else None for node in cluster.ports}


def shows_bug():
    cluster = SecureCluster(folder(), flags=("--lanes", LANES, "--shards", 16))
    cluster.must("admin", "set", "--retain-bytes", "256MiB")
    process = subprocess.Popen([sys.executable, __file__, "crowd", str(cluster.file), cluster.token], stdout=subprocess.PIPE, text=True)
    children.append(process)
    assert process.stdout.readline() and process.stdout.readline()
    process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    say("the clients are", "dead" if CONTROL else "frozen")
    # That is for the appends that had wholly arrived.
    time.sleep(int(os.environ.get("FROZEN_S", 10)))
    say("MiB held for partial requests:", pools(cluster), "healthy:", cluster.run("status").returncode == 0)
    session, data, late = cluster.connect(timeout=15).session(), os.urandom(ENTRY_BYTES), []
    for _ in range(2):
        for size in (ENTRY_BYTES, 100):
            began = time.monotonic()
            try:
                outcome = session.append([0, LANES], data[:size])
            except sennit.SennitError as error:
                outcome = repr(error)[:150]
            say(f"an append of {size} bytes took {time.monotonic() - began:.2f} s: {outcome}")
            late.append(time.monotonic() - began > 5)
    batch = json.dumps([{"data": "x" * 200}] * 2000)
    status, _ = cluster.http("east-2", "POST", "/v1/append/batch?shards=0", batch, timeout=40)
    say("a batch of 2,000 small entries over HTTP:", status)
    say("MiB held for partial requests:", pools(cluster), "healthy:", cluster.run("status").returncode == 0)
    return any(late) or status != 200


judge(shows_bug, 160 + int(os.environ.get("FROZEN_S", 10)))
