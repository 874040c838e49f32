"""A worker is paused while its topic is raised, and while another appends under an idempotency key. On waking it repeats that
append unchanged, and must get the first stamp. With `control`, the topic is not raised.
"""

import signal
import sys

import sennit
from kafka_programs import Program
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge

WORKER = """
import json, sys, sennit
client = sennit.connect(sys.argv[1])
topic, session = client.topic(sys.argv[2]), client.session()
for key in sys.stdin:
    try:
        answer = str(session.append(topic, "+20", key="alice", idempotency_key=key.strip()))
    except Exception as error:
        answer = repr(error)
    print(json.dumps(["got", answer]), flush=True)
"""


def test():
    cluster, shown = KafkaCluster(regions="east"), 0
    client = sennit.connect(cluster.file)
    for number in range(10):
        name, key = f"ledger{number}", client.new_key()
        topic, worker = client.create_topic(name, 2), Program(sys.executable, "-c", WORKER, cluster.file, name)
        worker.tell(client.new_key())
        eventually(lambda worker=worker: worker.all("got"))
        worker.process.send_signal(signal.SIGSTOP)
        if not CONTROL:
            client.resize_topic(name, 8)
        stamp = str(client.session().append(topic, "+20", key="alice", idempotency_key=key))
        worker.tell(key)
        worker.process.send_signal(signal.SIGCONT)
        [[answer]] = eventually(lambda worker=worker: worker.all("got")[1:])
        print(f"the append got {stamp}, and its repeat {answer}")
        shown += answer != stamp
    return shown > 0


judge(test)
