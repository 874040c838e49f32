"""Entries that Python put back after a signal's exception are given after their erasure has finished, however much later.

A reader and a member each take batches under a timer whose handler raises, until one is put back. The entries are then erased, and
`erase --wait` says that it has finished. The next call returns them. With `control` no signal comes, and the call fails as trimmed.

Promise: docs/TRIM.md, "Once a trim returns, readers and members no longer give those entries, even if they had fetched them".
"""

import signal
import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge, say


class Interrupted(Exception):
    pass


def interrupt(*_):
    raise Interrupted


def interrupt_a_batch(source):
    """Entries are ready, so the signal comes while the batch is being made."""
    next(source)
    signal.setitimer(signal.ITIMER_REAL, 0.0002)
    try:
        source.batch(5, **({"limit": 100_000} if isinstance(source, sennit.Member) else {}))
        signal.setitimer(signal.ITIMER_REAL, 0)
    except Interrupted:
        return True
    return False


def shows_bug():
    signal.signal(signal.SIGALRM, interrupt)
    cluster = DevCluster(lanes=2)
    client = cluster.connect()
    visits, session = client.create_topic("visits", 1), client.session()
    session.append(visits, "first")
    sources = {"reader": session.read(visits, follow=True), "member": session.join_group("mailer", visits)}
    [next(it) for it in sources.values()]
    for name, source in sources.items():
        for _ in range(30):
            [it.result() for it in [session.submit(visits, f"secret-{n}") for n in range(20_000)]]
            time.sleep(0.05)
            if CONTROL or interrupt_a_batch(source):
                break
        else:
            raise AssertionError(f"the {name} was never interrupted")
    cluster.must("read", "--topic", "visits", "--from", "end", "--bookmark", place := cluster.top / "place")
    say(cluster.must("erase", "--topic", "visits", "--before", place, "--yes", "--wait", 90).strip())
    time.sleep(3)
    got = {}
    for name, source in sources.items():
        try:
            got[name] = len(source.batch(3))
        except (TimeoutError, sennit.SennitError) as error:
            say(name, repr(error))
    say("erased entries given:", got)
    return any(got.values())


judge(shows_bug, None)
