"""Usage: SENNIT=BINARY python3 read_flood.py [SECONDS [FLOOD...]]

A token that grants nothing floods a private cluster with requests that every token may make. Another token's appends, one at a time,
must keep 80% of their rate, and no lane may move. The cluster and the appender have two cores, so the outcome does not depend on the
machine's size. The flood comes from a third, as it would from another machine.
"""

import contextlib
import multiprocessing
import os
import sys
import threading
import time

from hostile_cluster import Appender, Dev, Native, frame, v, vec

CONNECTIONS = 8
CORES = sorted(os.sched_getaffinity(0))
NO_END = v(2**64 - 1, 2**64 - 1)
ADMISSIONS = v(1, 1, 0xFFFFFFFF)


def read(cursor):
    """One page of `ADMISSIONS` from the beginning. The node looks through up to 512 records for it."""
    return frame(v(3, cursor, 1, cursor % 16, 0) + ADMISSIONS + bytes(8) + NO_END + v(4 << 20, 0, 1))


def subscription(number):
    """A new subscription to `ADMISSIONS` in every stream, in place of the connection's last."""
    changes = vec(v(lane, origin, 0) + ADMISSIONS for lane in range(16) for origin in range(2))
    return frame(v(4, number, 1) + changes + v(0, 1 << 20, 640))


READS = b"".join(map(read, range(5000)))
# What a connection sends, and how many answers it takes before it is replaced.
FLOODS = {
    "reads": (READS, 1),
    "awaited-reads": (READS, 5000),
    "subscriptions": (b"".join(map(subscription, range(1, 1000))), 100),
}


def flood(dev, token, name, answered):
    os.sched_setaffinity(0, CORES[-3:][:1])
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


def main(seconds="20", *names):
    os.sched_setaffinity(0, CORES[-2:])
    has_failed = False
    with Dev("--direct", "--rtt", "10ms", regions="east,far") as dev:
        nothing, other = dev.token("prometheus"), dev.token("other", "--append", "0-15")
        remote = Appender(dev, "far-1", other, range(16))
        alone, _, _ = watch(dev, other, float(seconds))
        for name in names or FLOODS:
            answered = multiprocessing.RawValue("q")
            flooder = multiprocessing.get_context("fork").Process(target=flood, args=[dev, nothing, name, answered], daemon=True)
            flooder.start()
            beside, slowest, moves = watch(dev, other, float(seconds))
            flooder.kill()
            passed = beside >= 0.8 * alone and moves == 0 and answered.value > 0
            has_failed |= not passed
            figures = f"appends={beside}/{alone} slowest={slowest:.2f}s moves={moves} answers={answered.value}"
            print(name, "PASS" if passed else "FAIL", figures, flush=True)
        remote.stop()
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
