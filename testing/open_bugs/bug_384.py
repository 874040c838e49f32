"""One token floods a private cluster: with polls through the SDK, and with small requests that need no grant.

Another token's appends, one at a time, must keep 80% of their rate, and no lane may move. The cluster and the appender have two
cores, so the outcome does not depend on the machine's size. The flood comes from a third, as it would from another machine.

To measure some of the floods: SENNIT=BINARY python3 bug_384.py SECONDS FLOOD...
"""

import contextlib
import json
import multiprocessing
import os
import sys
import threading
import time
from pathlib import Path

from hostile_cluster import Appender, Dev, Native, frame, v, vec

EXPECTED = "a flood slowed the appends or moved a lane"
CONNECTIONS = 8
CORES = sorted(os.sched_getaffinity(0))
NO_END = v(2**64 - 1, 2**64 - 1)
ADMISSIONS = v(1, 1, 0xFFFFFFFF)
NO_KEYS = v(0)


def read(cursor):
    """One page of `ADMISSIONS` from the beginning. The node looks through up to 512 records for it."""
    return frame(v(4, cursor, 1, cursor % 16, 0) + ADMISSIONS + NO_KEYS + bytes(8) + NO_END + v(4 << 20, 0, 1))


def subscription(number):
    """A new subscription to `ADMISSIONS` in every stream, in place of the connection's last."""
    changes = vec(v(lane, origin, 0) + ADMISSIONS for lane in range(16) for origin in range(2))
    return frame(v(5, number, 1) + changes + v(0, 1 << 20, 640))


READS = b"".join(map(read, range(5000)))
# What a connection sends, and how many answers it takes before it is replaced.
FLOODS = {
    "reads": (READS, 1),
    "awaited-reads": (READS, 5000),
    "subscriptions": (b"".join(map(subscription, range(1, 1000))), 100),
}


POLLS = """
warm_up = "1s"
load = { rate = 10, connections = 1, sessions = 1 }
tail.readers = 1
reader = [{ kind = "poll", rate = 1000, count = 1000, width = 1, clients = 8 }]
"""


def poll(dev, token, seconds, answered):
    """A thousand readers each read from their bookmark to the end, without a pause. Every answer is checked."""
    Path(dev.top, "polls.toml").write_text(POLLS)
    arguments = ["bench", f"{dev.top}/polls.toml", "--region", "east", "--duration", seconds, "--json"]
    answered.value = json.loads(dev.must(*arguments, token=token))["waits"]["poll"]["count"]


def flood(dev, token, name, seconds, answered):
    os.sched_setaffinity(0, CORES[-3:][:1])
    if name == "polls":
        return poll(dev, token, int(seconds) + 1, answered)
    requests, answers = FLOODS[name]

    def repeat(node):
        while True:
            with contextlib.suppress(OSError), contextlib.closing(Native(dev, node, token, timeout=3)) as connection:
                connection.socket.sendall(requests)
                for _ in range(answers):
                    connection.receive()
                    answered.value += 1

    for node in ["east-1", "east-2", "east-3"] * CONNECTIONS:
        threading.Thread(target=repeat, args=[node]).start()


def watch(dev, token, seconds):
    """Returns how many appends succeeded, the longest time of one, and how many replica sets changed."""

    def changes():
        return sum(dev.log(node).count("placing a lane") for node in dev.nodes)

    before, appender = changes(), Appender(dev, "east-2", token, range(16))
    time.sleep(seconds)
    count, failed, slowest = appender.stop()
    return count - failed, slowest, changes() - before


def open_bug_a_flood_of_reads_slows_other_tokens(seconds="8", *names):
    os.sched_setaffinity(0, CORES[-2:])
    harmful = []
    with Dev("--direct", "--rtt", "10ms", regions="east,far") as dev:
        nothing, other = dev.add_token("prometheus"), dev.add_token("other", "--append", "0-15")
        poller = dev.add_token("poller", "--append", "all", "--read", "all")
        remote = Appender(dev, "far-1", other, range(16))
        alone, _, _ = watch(dev, other, float(seconds))
        for name in names or ["polls", *FLOODS]:
            answered = multiprocessing.RawValue("q")
            arguments = [dev, poller if name == "polls" else nothing, name, seconds, answered]
            flooder = multiprocessing.get_context("fork").Process(target=flood, args=arguments, daemon=True)
            flooder.start()
            time.sleep(2)
            beside, slowest, moves = watch(dev, other, float(seconds))
            flooder.join(120 if name == "polls" else 0)
            flooder.kill()
            print(f"{name}: appends={beside}/{alone} slowest={slowest:.2f}s moves={moves} answers={answered.value}", flush=True)
            assert answered.value > 0, f"the nodes answered none of the {name}"
            harmful += [name] if beside < 0.8 * alone or moves else []
        remote.stop()
    assert not harmful, f"{EXPECTED}: {harmful}"


if __name__ == "__main__":
    open_bug_a_flood_of_reads_slows_other_tokens(*sys.argv[1:])
