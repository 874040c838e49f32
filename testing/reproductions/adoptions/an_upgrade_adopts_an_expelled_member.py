"""A commit from a replaced member or an old generation is refused (KAFKA_GROUPS.md).

Under $LAST_RELEASE a kafka-python consumer reads 10 records and is paused past its session. Another takes over, and commits 100.
The region and that consumer are stopped, and the region is upgraded. The paused one wakes, and commits its 10.
With `control`, $SENNIT runs throughout. With `old`, $LAST_RELEASE does.
"""
import json
import os
import signal
import subprocess
import sys

from confluent_kafka import Consumer, TopicPartition
from rig import CONTROL, Cluster, children, main, say

MEMBER = """
import json, sys, kafka
consumer = kafka.KafkaConsumer("orders", **json.loads(sys.argv[1]))
for record in consumer:
    if record.offset + 1 == int(sys.argv[2]):
        break
print("read", flush=True)
input()
try:
    consumer.commit()
    print("committed", flush=True)
except kafka.errors.KafkaError as error:
    print(type(error).__name__, flush=True)
input()
"""


def case(folder):
    first, second = os.environ["SENNIT" if CONTROL else "LAST_RELEASE"], os.environ["LAST_RELEASE" if "old" in sys.argv else "SENNIT"]
    cluster = Cluster(folder, {"east": 3}, ("--lanes", 2, "--shards", 16), program=first).deploy()
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.must("append", "--topic", "orders", input="".join(f"{n}\n" for n in range(100)))
    brokers, authority = ",".join(f"127.0.0.1:{port + 2000}" for port in cluster.ports.values()), str(cluster.prod / "authority.pem")
    settings = {
        **{"bootstrap_servers": brokers, "security_protocol": "SASL_SSL", "ssl_cafile": authority, "sasl_mechanism": "PLAIN"},
        **{"sasl_plain_username": "token", "sasl_plain_password": cluster.token, "group_id": "billing"},
        **{"enable_auto_commit": False, "auto_offset_reset": "earliest", "session_timeout_ms": 10000},
    }

    def member(through):
        command = [sys.executable, "-c", MEMBER, json.dumps(settings), str(through)]
        children.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        assert children[-1].stdout.readline() == "read\n"
        return children[-1]

    def commit(process):
        print(file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    def committed():
        access = {"security.protocol": "SASL_SSL", "ssl.ca.location": authority, "sasl.mechanism": "PLAIN", "sasl.username": "token"}
        asker = Consumer({**access, "sasl.password": cluster.token, "bootstrap.servers": brokers, "group.id": "billing"})
        return asker.committed([TopicPartition("orders", 0)], 20)[0].offset

    expelled = member(10)
    expelled.send_signal(signal.SIGSTOP)
    heir = member(100)
    assert commit(heir) == "committed" and committed() == 100
    cluster.stop(*cluster.nodes())
    heir.kill()
    cluster.start(*cluster.nodes(), program=second)
    cluster.must("status", "--wait", 60, program=second)
    expelled.send_signal(signal.SIGCONT)
    say("the expelled member's commit:", commit(expelled))
    offset = committed()
    return [f"an expelled member took the group's commit from 100 back to {offset}"] * (offset != 100)


main(case, seconds=100)
