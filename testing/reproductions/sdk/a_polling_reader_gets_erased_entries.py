"""A reader or member that polls with `batch(timeout=0)` is given erased entries, any time after the erasure has finished.

A member has fetched 500 entries and committed one. It polls twice, 0.3 s apart, as an event loop would, and both polls time out,
though it holds 499. The shard is erased, and `erase --wait` says that it has finished. Five seconds later the next poll gives all
499, and its result puts them back in the log. A plain reader does the same. With `control`, neither polls before the erasure.

Promise: docs/TRIM.md, "Once a trim returns, readers and members no longer give those entries, even if they had fetched them";
docs/ERASURE.md; Q4. This is BUG-5101, for a caller that polls.
Cause: crates/client/src/machine/read/trim_lease.rs, `finish_renewal`: the second answer that a caller misses begins a lease at
`ctx.now`, however old that answer is.
"""

import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, judge, say


def poll(source, timeout=0):
    try:
        return source.batch(timeout)
    except (TimeoutError, sennit.SennitError) as error:
        say("a poll gave", type(error).__name__)
        return []


def shows_bug():
    cluster = DevCluster(lanes=3)
    client = cluster.connect()
    visits, results, session = client.create_topic("visits", 1), client.create_topic("results", 1), client.session()
    [it.result() for it in [session.submit(visits, f"secret-{n}") for n in range(500)]]
    cluster.must("read", "--topic", "visits", "--bookmark", place := cluster.top / "place")
    reader, member = session.read(visits, follow=True), session.join_group("mailer", visits)
    next(reader), next(member), member.commit()
    for _ in range(0 if CONTROL else 2):
        time.sleep(0.3)
        poll(reader), poll(member)
    say(cluster.must("erase", "--topic", "visits", "--before", place, "--yes", "--wait", 90).strip())
    time.sleep(5)
    read, given = poll(reader, 2), poll(member, 2)
    if given:
        member.commit_with(results, b" ".join(it.data for it in given))
    stored = sum(len(it.data.split()) for it in session.read(results))
    say(f"erased entries: the reader got {len(read)}, the member got {len(given)}, and {stored} are now in results")
    return read or given


judge(shows_bug)
