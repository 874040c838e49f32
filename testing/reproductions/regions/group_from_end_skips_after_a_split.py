"""A group exists in east. In a split, far appends, and then starts the same worker, with start="end".
Far's entries came after the group's start, so some member must get them, though east's worker is stopped until after the heal.
`control` leaves the split out."""
import time

from http_rig import run
from script import CONTROL


def work(member, seconds, done):
    end = time.time() + seconds
    while time.time() < end:
        try:
            batch = member.batch(timeout=0.3)
            member.commit()
            done += [entry.data.decode() for entry in batch]
        except TimeoutError:
            pass
        except Exception as error:
            if not getattr(error, "retryable", False):
                raise
            member.rewind()


def check(c):
    east, far, done = c.connect("east"), c.connect("far"), []
    here, there = east.create_topic("orders", 1), far.create_topic("orders", 1)
    time.sleep(2)
    if not CONTROL:
        c.must("fault", "split", "east", "far")
        time.sleep(3)
    home = east.session().join_group("billing", here, start="end")
    if not CONTROL:
        east.move_group("billing", force=True)
    east.session().append(here, "first")
    while "first" not in done:
        work(home, 1, done)
    home.leave()
    orders = [f"order {n}" for n in range(20)]
    for order in orders:
        far.session().append(there, order)
    with far.session().join_group("billing", there, start="end") as other:
        if not CONTROL:
            far.move_group("billing", force=True)
        far.session().append(there, "later")
        work(other, 3, done)
    c.must("fault", "heal")
    c.run("status", "--wait", "20")
    time.sleep(2)
    home = east.session().join_group("billing", here, start="end")
    far.session().append(there, "last")
    while "last" not in done:
        work(home, 1, done)
    work(home, 5, done)
    missed = [order for order in orders if order not in done]
    print(f"{len(missed)} of 20 acknowledged orders reached no member; lag {east.describe_group('billing').lag_entries}; status", c.run("status").returncode)
    return missed


run(check, "east,far", seconds=240)
