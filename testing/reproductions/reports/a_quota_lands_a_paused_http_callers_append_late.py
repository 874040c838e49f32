"""Under an append quota, the HTTP port appends a paused caller's entry many seconds after it stopped, over its successor's.

A worker's token may append 50 KB a second. It appends 1 MB, and then sends "old" for the key `ann`, which the node holds back.
The worker is frozen, which is also how a dead machine looks. Its successor waits 5 s, reads to the end, finds no "old", and appends "new". About 15 s later "old"
lands after "new", and is the key's latest entry. The native port guards against just this (journal/780), and HTTP's does not.

Promise: 7, "A dead or paused client's appends are finished or aborted within 2 s of its death, with its connection left open",
which docs/HTTP.md claims for HTTP too.
Cause: crates/http/src/service.rs:93 waits in `metering.admit()` for as long as the debt lasts, and then runs the handler with no
sign that the caller is alive. A caller that is killed, and so closes its connection, is noticed.
The wait of up to 10 s for a `context` from another region has the same effect, with no quota.
In the control there is no quota, so "old" has landed before the successor looks.
"""

import signal
import subprocess
import sys
import time

from node_rig import HTTP_OFFSET
from script import CONTROL, children, folder, judge, say
from secure_rig import SecureCluster

WORKER = """
import http.client, os, ssl, sys
port, authority, token, topic, size = sys.argv[1:]
node = http.client.HTTPSConnection("127.0.0.1", int(port), context=ssl.create_default_context(cafile=authority))
def append(key, body):
    node.request("POST", f"/v1/append?topic={topic}&key={key}", body, {"Authorization": "Bearer " + token})
append("bulk", os.urandom(1_000_000))
answer = node.getresponse()
assert answer.status == 200, answer.read()
answer.read()
append("ann", b"old".ljust(int(size)))
print("sent", flush=True)
node.getresponse()
input()
"""
CASES = {"paused": (signal.SIGSTOP, 3), "killed": (signal.SIGKILL, 3), "killed-large": (signal.SIGKILL, 40_000)}


def shows_bug():
    cluster = SecureCluster(folder())
    client, tokens, workers = cluster.connect(), {}, {}
    for name in CASES:
        client.create_topic(name, 1)
        tokens[name] = cluster.add_token(name, "--append", "all", "--read", "all", wait=0)
        if not CONTROL:
            cluster.must("token", "quota", name, "--append", "50KB")
    time.sleep(1.5)
    for name, (_, size) in CASES.items():
        words = cluster.ports["east-1"] + HTTP_OFFSET, cluster.home / "authority.pem", tokens[name], name, size
        workers[name] = subprocess.Popen([sys.executable, "-c", WORKER, *map(str, words)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        children.append(workers[name])
    assert all(it.stdout.readline() == b"sent\n" for it in workers.values())
    time.sleep(0.5)
    [workers[name].send_signal(how) for name, (how, _) in CASES.items()]
    died = time.time()
    time.sleep(5)
    session = client.session()
    def history(name):
        return [(it.data[:3].decode(), round(it.time.timestamp() - died, 1)) for it in session.read(client.topic(name).key("ann"), only=True)]
    for name in CASES:
        say(name, "5 s after the death:", history(name))
        session.append(client.topic(name), "new", key="ann")
    time.sleep(3 if CONTROL else 22)
    for name in CASES:
        say(name, "at the end, with the seconds since the death:", history(name))
    return [name for name in CASES if history(name)[-1][0] == "old"]


judge(shows_bug)
