"""A Python service that saves its place on SIGTERM skips an entry that it was never given.

Its main loop is `for entry in reader`, and it is waiting there. Its handler appends "stopping" to an audit shard, stores
`reader.bookmark` and exits. An entry that arrives while the handler runs is covered by that bookmark, though the loop never got it,
so the restarted service skips it. With `member` it is a group's member, whose handler calls `commit()`.
With `control` the handler makes no other call of the SDK.

Promise: a bookmark resumes "with nothing skipped or repeated", and python/README.md: "an interrupted read ... can be waited for
again". A member's commit covers "every entry that it has returned".

Cause: the fix of BUG-5905. Any waiting call of a handler also ran the interrupted read (`advance_interrupted` in python/src/task.rs),
which counted its entries as given. They were put back only once the handler has raised.
"""

import subprocess
import sys
import time
from pathlib import Path

from dev_rig import DevCluster
from script import CONTROL, children, folder, judge, say

IS_MEMBER = "member" in sys.argv
SERVICE = """
import signal, sys, time
import sennit

client, (place, is_control, is_member) = sennit.connect(sys.argv[1]), sys.argv[2:]
session, orders = client.session(), client.topic("orders")
source = session.join_group("billing", orders, start="beginning") if is_member == "True" else session.read(orders, follow=True)

def stop(*_):
    print("stopping", flush=True)
    time.sleep(0.2)  # Other clean-up.
    if is_control == "False":
        session.append(0, "stopping")
    if is_member == "True":
        source.commit()
        source.leave()
    else:
        open(place, "w").write(source.bookmark)
    sys.exit(0)

signal.signal(signal.SIGTERM, stop)
for entry in source:
    print(entry.data.decode(), flush=True)
"""


def case():
    with DevCluster(lanes=3) as cluster:
        client, place = cluster.connect(), Path(folder(), "place")
        session, orders = client.session(), client.create_topic("orders", 1)
        session.append(orders, "order 1")
        command = [sys.executable, "-c", SERVICE, cluster.file, place, str(CONTROL), str(IS_MEMBER)]
        children.append(service := subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        handled = [service.stdout.readline().strip()]
        time.sleep(1)
        service.terminate()
        assert service.stdout.readline() == "stopping\n"
        session.append(orders, "order 2")
        handled += service.stdout.read().splitlines()
        say("the service ended with", service.wait(15))
        session.append(orders, "order 3")
        rest = session.join_group("billing", orders, start="beginning", follow=False) if IS_MEMBER else session.read(orders, start=place.read_text())
        handled += [entry.data.decode() for entry in rest]
        say("both runs handled", handled)
        return "order 2" not in handled


judge(case, seconds=120)
