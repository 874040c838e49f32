"""Under an append quota, the Kafka port appends a paused producer's record many seconds later, over its successor's.

A producer with 50 KB a second sends 900 KB and then "old" for the key `ann`, and is frozen. Its successor waits 5 s, and appends
"new". "old" lands 17 s after the freeze, and is the key's latest. A producer that is killed is noticed. The control has no quota.

Promise: 7, "A dead or paused client's appends are finished or aborted within 2 s of its death, with its connection left open".
Cause: crates/kafka/src/connection.rs:299 waits in `admit` with no sign that the producer is alive.
"""

import json
import signal
import subprocess
import sys
import time

from script import CONTROL, children, folder, judge, say
from secure_rig import SecureCluster

WORKER = """
import json, os, sys, time
from confluent_kafka import Producer
settings, topic, count = json.loads(sys.argv[1]), sys.argv[2], int(sys.argv[3])
producer = Producer(settings)
producer.produce(topic, b"first", "bulk")
assert producer.flush(30) == 0
producer.produce(topic, os.urandom(900_000), "bulk")
for _ in range(count):
    producer.produce(topic, b"old", "ann")
    time.sleep(0.001)
print("sent", flush=True)
producer.flush(100)
input()
"""
CASES = {"paused": (signal.SIGSTOP, 1, True), "killed": (signal.SIGKILL, 1, True), "killed-many": (signal.SIGKILL, 30, False)}


def shows_bug():
    cluster = SecureCluster(folder())
    client, tokens, workers = cluster.connect(), {}, {}
    for name in CASES:
        client.create_topic(name, 1)
        tokens[name] = cluster.add_token(name, "--append", "all", "--read", "all", wait=0)
        if not CONTROL:
            cluster.must("token", "quota", name, "--append", "50KB")
    time.sleep(1.5)
    for name, (_, count, is_idempotent) in CASES.items():
        settings = json.dumps(cluster.kafka(sasl_password=tokens[name], linger_ms=0, batch_num_messages=1, enable_idempotence=is_idempotent))
        workers[name] = subprocess.Popen([sys.executable, "-c", WORKER, settings, name, str(count)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        children.append(workers[name])
    assert all(it.stdout.readline() == b"sent\n" for it in workers.values())
    time.sleep(0.5)
    [workers[name].send_signal(how) for name, (how, *_) in CASES.items()]
    died = time.time()
    time.sleep(5)
    session = client.session()
    def history(name):
        return [(it.data[:3].decode(), round(it.time.timestamp() - died, 1)) for it in session.read(client.topic(name).key("ann"), only=True)]
    for name in CASES:
        session.append(client.topic(name), "new", key="ann")
    time.sleep(3 if CONTROL else 22)
    for name in CASES:
        say(name, "at the end, with the seconds since the death:", history(name)[-10:])
    return [name for name in CASES if history(name)[-1][0] == "old"]


judge(shows_bug)
