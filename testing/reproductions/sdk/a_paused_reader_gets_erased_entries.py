"""A reader or member whose process was paused is given entries that were erased meanwhile, and a member's results store them again.

A member follows a topic, and its process is stopped, as by a frozen container or a suspended machine. 100 entries are appended
and erased, and `erase --wait` says that it has finished. The process wakes, and its next call returns erased entries.
With `control`, the process runs on, and only its caller waits.

Promise: docs/TRIM.md, "Once a trim returns, readers and members no longer give those entries, even if they had fetched them"; Q4.
Cause: a lease begins when the client takes a page from its socket (`arrived: now` in crates/client/src/machine/mod.rs, and
`gathered_since` in subscriptions/mod.rs), however long the page had lain there.
"""

import signal
import subprocess
import sys
import time

from dev_rig import DevCluster
from script import CONTROL, children, judge, say

WORKER = """
import sennit, sys
client = sennit.connect(sys.argv[1], token=sys.argv[2] or None)
visits, session = client.topic("visits"), client.session()
reader, member = session.read(visits, follow=True), session.join_group("mailer", visits)
def poll(source, seconds):
    try:
        return source.batch(seconds)
    except (TimeoutError, sennit.SennitError):
        return []
next(reader), next(member), member.commit(), poll(reader, 1), poll(member, 1)
print("ready", flush=True)
input()
read, given = poll(reader, 3), poll(member, 3)
print(len(read), len(given), flush=True)
if given:
    member.commit_with(client.topic("results"), b" ".join(it.data for it in given))
"""


def shows_bug():
    cluster = DevCluster(lanes=3)
    client = cluster.connect()
    visits, results, session = client.create_topic("visits", 1), client.create_topic("results", 1), client.session()
    session.append(visits, "first")
    command = [sys.executable, "-c", WORKER, str(cluster.file), cluster.token or ""]
    children.append(worker := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    assert worker.stdout.readline() == "ready\n"
    if not CONTROL:
        worker.send_signal(signal.SIGSTOP)
    [it.result() for it in [session.submit(visits, f"secret-{n}") for n in range(100)]]
    cluster.must("read", "--topic", "visits", "--bookmark", place := cluster.top / "place")
    say(cluster.must("erase", "--topic", "visits", "--before", place, "--yes", "--wait", 90).strip())
    time.sleep(2)
    worker.send_signal(signal.SIGCONT)
    read, given = map(int, worker.communicate("\n", 60)[0].split())
    stored = sum(len(it.data.split()) for it in session.read(results))
    say(f"erased entries: the reader got {read}, the member got {given}, and {stored} are now in results")
    return read or given


judge(shows_bug)
