"""A signal's handler still stores a bookmark, or commits, beyond entries that the interrupted `batch` never returns.

A service works through a backlog. Its handler stores the bookmark, or with `member` commits, and raises. If the signal comes while
the batch is being made, the handler runs as the native call returns, inside the package's `batch`, with the entries counted as
given. A successor then skips them. With `control`, the handler only raises, and the place is stored after the loop.

Promise: BUG-5912's fix, "A handler that needs the same member or reader is refused at once"; a commit covers what was "returned".
"""

import contextlib
import signal
import sys
import time

from dev_rig import DevCluster
from script import CONTROL, judge, say

MEMBER, COUNT = "member" in sys.argv, 20_000


class Stop(Exception):
    pass


def skips(session, orders, group):
    source = session.join_group(group, orders) if MEMBER else session.read(orders, follow=True)
    places, inside, done = [], [], []

    def store():
        places.append(source.commit() if MEMBER else source.bookmark)

    def on_signal(_, frame):
        inside.append(frame.f_code.co_name == "batch")
        if not CONTROL:
            with contextlib.suppress(RuntimeError):
                store()
        raise Stop

    signal.signal(signal.SIGALRM, on_signal)
    done.append(next(source))
    time.sleep(0.05)
    with contextlib.suppress(Stop):
        signal.setitimer(signal.ITIMER_REAL, 0.0003)
        while True:
            done += source.batch()
    if not inside[0]:
        return 0
    if not places:
        with contextlib.suppress(Exception):
            store()
    if MEMBER:
        source.leave()
        with session.join_group(group, orders) as successor:
            following = next(successor)
    else:
        following = next(session.read(orders, start=places[0]))
    say(f"the service got {len(done)} orders, and its successor begins at number {int(following.data)}")
    return int(following.data) > len(done)


def shows_bug():
    client = DevCluster(lanes=2).connect()
    orders, session = client.create_topic("orders", 1), client.session()
    [it.result() for it in [session.submit(orders, str(number)) for number in range(COUNT)]]
    return sum(skips(session, orders, f"billing-{attempt}") for attempt in range(6))


judge(shows_bug, None)
