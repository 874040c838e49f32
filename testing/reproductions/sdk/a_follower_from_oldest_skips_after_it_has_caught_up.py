"""A follower from `oldest` that has caught up with an empty topic skips trimmed entries, with no error.

A Python follower has polled `orders`, which is empty, for 5 s, and is then busy. Five orders are appended and trimmed, and a sixth
follows. It gets only the sixth. A reader of its own bookmark is told `Trimmed`. With `control` the topic has one entry at first, and it is told too.

Promise: 10, "A reader is always told when history that it asked for is gone". BUG-5211's fix covers only a reader with an end.
Cause: `exchange` (crates/client/src/machine/read/pass.rs:378) stops seeking only once `ending` is set, which a follower's never is.
"""

import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge, say


def take(reader, seconds):
    got, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            got += [entry.data.decode() for entry in reader.batch(timeout=0.5)]
        except TimeoutError:
            pass
        except sennit.Trimmed:
            return [*got, "trimmed"]
    return got


def shows_bug():
    cluster = DevCluster(lanes=3)
    client = cluster.connect()
    orders, session = client.create_topic("orders", 2), client.session()
    if CONTROL:
        session.append(orders, "first")
    follower = cluster.connect().session().read(orders, start="oldest", follow=True)
    take(follower, 5)
    bookmark = follower.bookmark
    for number in range(5):
        session.append(orders, f"order {number}")
    other = session.read(orders)
    list(other)
    session.trim(orders, other.bookmark)
    time.sleep(2)
    session.append(orders, "order 5")
    got = take(follower, 5)
    say("the follower:", got)
    say("its bookmark:", take(session.read(orders, start=bookmark, follow=True), 2))
    return "order 5" in got and "order 0" not in got


judge(shows_bug, seconds=120)
