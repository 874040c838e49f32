"""A crowd of idle clients keeps a region down after a power cut, for as long as the clients live.

Three nodes share one core, and serve 4,000 idle clients of the SDK with about half of it. The clients have other cores. All nodes
are killed and started again. The nodes then spend the whole core on TLS handshakes for callers that have already given up, their
own calls to each other wait in the same line, and no append succeeds. The region serves within seconds once the clients end.

It breaks "after a power cut, a region serves again once all of its nodes run" (docs/PROMISES.md, Power cuts and repair), and
"clients and peers are counted apart, so neither can crowd out the other" (docs/SECURITY.md). FAULT=pause-all shows it too.

Cause, from reading: the listen queue is first in, first out, and holds 4,096 to 8,192 callers (crates/node/src/net/listener.rs:14). A client gives a
handshake 2.5 s (crates/client/src/connection.rs:48), and dials again within 500 ms for ever (:39). So once a node needs over 2.5 s
for a full queue, each caller has gone before its turn, and has called again. The node does its half of the handshake regardless
(crates/node/src/net/acceptor.rs:84). Peers share the port, and give up after 2 or 6 s (crates/node/src/timeouts.rs:67).

The control ends three quarters of the clients before the power cut.
"""
import json
import os
import subprocess
import sys
import threading
import time

import sennit

PROCESSES, EACH = int(os.environ.get("PROCESSES", 4)), int(os.environ.get("EACH", 1000))
NODES, NODE_CORES, WATCH_S = int(os.environ.get("NODES", 3)), int(os.environ.get("NODE_CORES", 1)), int(os.environ.get("WATCH_S", 45))
FAULT = os.environ.get("FAULT", "all")


def crowd(file, token, cores):
    """Clients that connect one by one, append once, and are then idle."""
    os.sched_setaffinity(0, json.loads(cores))
    sessions = [sennit.connect(file, region="east", token=token, connect_timeout=30).session() for _ in range(EACH)]
    for pending in [it.submit(n % 16, b"hello") for n, it in enumerate(sessions)]:
        pending.result()
    print("connected", flush=True)
    threading.Event().wait(280)


if sys.argv[1:2] == ["crowd"]:
    sys.exit(crowd(*sys.argv[2:]))

import resource  # noqa: E402
import signal  # noqa: E402

from script import CONTROL, children, folder, judge, say  # noqa: E402
from secure_rig import SecureCluster  # noqa: E402


def ticks(processes):
    return [sum(map(int, open(f"/proc/{it.pid}/stat").read().split()[13:15])) for it in processes]


def shows_bug():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) >= NODE_CORES + 3, "the clients need cores of their own"
    os.sched_setaffinity(0, cores[:NODE_CORES])
    cluster = SecureCluster(folder(), regions={"east": NODES}, flags=("--shards", 16))
    words = [sys.executable, __file__, "crowd", str(cluster.file), cluster.token, json.dumps(cores[NODE_CORES:])]
    crowds = [subprocess.Popen(words, stdout=subprocess.PIPE, text=True) for _ in range(PROCESSES)]
    children.extend(crowds)
    assert all(it.stdout.readline() for it in crowds)
    # From here on, the script's own thread and its client keep off the nodes' cores.
    os.sched_setaffinity(0, cores[NODE_CORES:])
    session = cluster.connect(timeout=3).session()

    def works():
        everyone = [*cluster.processes.values(), *crowds]
        began, before = time.monotonic(), ticks(everyone)
        try:
            for pending in [session.submit(shard, b"probe") for shard in range(16)]:
                pending.result()
            outcome = None
        except sennit.SennitError as error:
            outcome = repr(error)[:60]
        took = time.monotonic() - began
        time.sleep(max(0, 3 - took))
        cpu = [round((b - a) / (time.monotonic() - began)) for a, b in zip(before, ticks(everyone), strict=False)]
        files = [len(os.listdir(f"/proc/{it.pid}/fd")) for it in cluster.processes.values()]
        say(outcome or "appended", f"in {took:.2f} s; % of a core: nodes {cpu[:NODES]}, clients {sum(cpu[NODES:])}; files {files}")
        return not outcome

    def restart(*nodes):
        os.sched_setaffinity(0, cores[:NODE_CORES])
        cluster.start(*nodes)
        os.sched_setaffinity(0, cores[NODE_CORES:])

    assert works()
    if CONTROL:
        for it in crowds[1:]:
            it.kill()
    victims = list(cluster.ports) if "all" in FAULT else ["east-1"]
    say("fault:", FAULT)
    if "pause" in FAULT:
        cluster.send(signal.SIGSTOP, *victims)
        time.sleep(6)
        cluster.send(signal.SIGCONT, *victims)
    else:
        cluster.kill(*victims)
        time.sleep(3)
        restart(*victims)
    deadline, good = time.monotonic() + WATCH_S, 0
    while time.monotonic() < deadline and good < 4:
        good = good + 1 if works() and cluster.run("status").returncode == 0 else 0
    if good:
        return False
    say("the crowd ends")
    for it in crowds:
        it.kill()
    time.sleep(1)
    assert any(works() for _ in range(5)), "the crowd was not the cause"
    return True


judge(shows_bug, 170 + WATCH_S)
