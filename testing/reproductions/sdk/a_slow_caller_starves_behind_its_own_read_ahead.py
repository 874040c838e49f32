"""On a link of 1 MB/s, a reader whose caller needs only 50 kB/s gives it a small part of that, though it holds megabytes.

The topic has 30 MB of entries of 500 bytes, and the caller spends 10 ms on each. So 15 s should see about 1,400, as in 0.7.0.
The reader gives a dozen, and then stops for a second or two, again and again. With `control` the link has no limit.

Promise: none is broken outright. It is a regression from 0.7.0, beyond the cost that journal/bug-5101 states.
Cause: each renewal of the lease runs `Pass::exchange` (crates/client/src/machine/read/mod.rs, `exchange`), which asks for more
pages. The answers about cutoffs come behind those on the same connections, and each buys only 125 ms (trim_lease.rs).
"""

import queue
import random
import socket
import threading
import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, PORT, background, judge, say

BYTES_PER_S, DELAY_S, SECONDS = 1e9 if CONTROL else 1e6, 0.01, 15


def relayed_file(cluster):
    """A cluster file whose nodes are all behind one link."""
    text, free_at, lock = cluster.file.read_text(), [0.0], threading.Lock()

    def take(source, waiting, is_limited):
        while True:
            data, due = source.recv(16384), time.monotonic()
            if is_limited:
                with lock:
                    free_at[0] = due = max(due, free_at[0]) + len(data) / BYTES_PER_S
            waiting.put((due + DELAY_S, data))
            if not data:
                return

    def pump(source, sink, is_limited):
        background(take, source, waiting := queue.Queue(64), is_limited)
        while (item := waiting.get())[1]:
            time.sleep(max(0, item[0] - time.monotonic()))
            sink.sendall(item[1])

    def serve(listener, target):
        while True:
            near, far = listener.accept()[0], socket.create_connection(target)
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(pump, near, far, False), background(pump, far, near, True)

    for port, node in enumerate(cluster.nodes.values(), PORT + 3000):
        host, target = node["address"].split(":")
        background(serve, socket.create_server((host, port)), (host, int(target)))
        text = text.replace(f'"{node["address"]}"', f'"{host}:{port}"')
    (file := cluster.dir / "relayed.toml").write_text(text)
    return str(file)


def shows_bug():
    cluster = DevCluster(lanes=3)
    client = cluster.connect()
    topic, session = client.create_topic("events", 8), client.session()
    [it.result() for it in [session.submit(topic, random.randbytes(500), key=str(n % 50)) for n in range(60_000)]]
    distant = sennit.connect(relayed_file(cluster), token=cluster.token)
    reader = distant.session().read(distant.topic("events"))
    next(reader)
    given, deadline = 0, time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        next(reader)
        given += 1
        time.sleep(0.01)
    say(f"the caller got {given} entries in {SECONDS} s")
    return given < 600


judge(shows_bug, seconds=120)
