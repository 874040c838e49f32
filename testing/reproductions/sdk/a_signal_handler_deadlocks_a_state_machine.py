"""A Python service that saves a snapshot on SIGTERM hangs for ever, past every timeout.

Its main loop is `while True: machine.follow()`, and its handler of SIGTERM calls `machine.save_snapshot()` and exits. The client's
timeout is 3 s. The call never returns and never fails. With `control` the main loop sleeps between calls of `catch_up`.

Promise: python/README.md and reference/calls.md let any thread "just call" a state machine, and `timeout` is how long "any other
request may take". A member in the same position raises RuntimeError, and so does a machine that is called from its own functions.
Cause: `Task.wait` runs signal handlers while its future is parked with the machine's lock (python/src/task.rs:133). A follower lets go
only when it is polled again (crates/client/src/recipes/state_machine/shared.rs:98), which its thread does after the handler returns.
`begin_call` (python/src/state_machine.rs:112) notices only calls from `apply` and the like.
"""
import subprocess
import sys
import time

from dev_rig import DevCluster
from script import CONTROL, children, judge, say

SERVICE = """
import signal, sys, time
import sennit

client = sennit.connect(sys.argv[1], timeout=3)
machine = client.session().state_machine("hall", client.create_topic("seats", 2), [], lambda state, entry: None)

def stop(*_):
    machine.save_snapshot()
    sys.exit(0)

signal.signal(signal.SIGTERM, stop)
print("ready", flush=True)
while True:
    (machine.catch_up(), time.sleep(60)) if sys.argv[2] == "True" else machine.follow()
"""


def case():
    with DevCluster(lanes=3) as cluster:
        service = subprocess.Popen([sys.executable, "-c", SERVICE, cluster.file, str(CONTROL)], stdout=subprocess.PIPE, text=True)
        children.append(service)
        assert service.stdout.readline() == "ready\n"
        time.sleep(1)
        service.terminate()
        try:
            assert service.wait(15) == 0
        except subprocess.TimeoutExpired:
            say("15 s after SIGTERM it has neither saved nor failed; the snapshot:", cluster.connect().session().describe_snapshot("hall"))
            return True
        return False


judge(case, seconds=120)
