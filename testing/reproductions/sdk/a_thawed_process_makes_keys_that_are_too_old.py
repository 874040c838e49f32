"""A process that was frozen for longer than the key window makes a new key, and its very first append under it is "too old".

A worker is frozen, as on a laptop or a serverless platform, while others go on with keyed appends. On waking it calls `new_key()`
and appends at once. It gets OutcomeUnknown, which is not retryable, for an entry that nobody ever sent. A worker that stored the key
with its work, as the manual says, can never do that work under it. `key_window` is 3 s here, in place of ten minutes.
With `control` the worker is idle for as long, and not frozen.

Promise: Python's `new_key`, and PROMISES.md/Retries: a first use may fail only "if the key is over ten minutes old".
Cause: a key is dated with the last stamp that the client heard of, however long ago
(`new_key` in crates/client/src/machine/append/submit.rs:269). BUG-5607 has the same for a node that is cut off.
"""
import signal
import subprocess
import sys
import time

from plain_rig import PlainCluster
from script import CONTROL, children, judge, say

WORKER = """
import sys, sennit
client = sennit.connect(sys.argv[1])
print("ready", flush=True)
input()
key = client.new_key()
for attempt in range(3):
    try:
        print("appended", client.session().append(3, "pay invoice 12", idempotency_key=key))
    except sennit.OutcomeUnknown as error:
        print(error, "; retryable:", error.retryable)
"""


def case():
    cluster = PlainCluster({"east": 3}, lanes=2, settings='[tuning]\nkey_window = "3s"\n')
    client = cluster.connect()
    worker = subprocess.Popen([sys.executable, "-c", WORKER, cluster.file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    children.append(worker)
    assert worker.stdout.readline() == "ready\n"
    if not CONTROL:
        worker.send_signal(signal.SIGSTOP)
    until = time.monotonic() + 10
    while time.monotonic() < until:
        client.session().append(4, "other work", idempotency_key=client.new_key())
        time.sleep(0.02)
    worker.stdin.write("\n")
    worker.stdin.flush()
    worker.send_signal(signal.SIGCONT)
    answers = worker.communicate(timeout=60)[0]
    say(answers)
    return answers.count("too old") == 3


judge(case, seconds=120)
