"""A caller sends a request that reads, and DeleteRecords (to the end, within 5 s) behind it, to an isolated broker. The broker hears no
hang-up. Records that are appended 10 s later must outlast the heal. With `control`, DeleteRecords is sent alone.
"""

import struct
import time

from kafka_requests import Wire
from kafka_rig import KafkaCluster
from script import CONTROL, judge

ONE = struct.pack(">i", 1)
READS = {
    "offsets": lambda name: (2, 1, struct.pack(">i", -1) + ONE + name + ONE + struct.pack(">iq", 0, -1)),
    "configs": lambda name: (32, 1, ONE + b"\2" + name + struct.pack(">ib", -1, 0)),
}


def send(wire, key, version, body):
    wire.socket.sendall(struct.pack(">ihhih", len(body) + 10, key, version, 0, -1) + body)


def test():
    cluster = KafkaCluster(regions="east", nodes=4)
    wires = {topic: Wire(cluster.nodes["east-4"]["kafka"]) for topic in READS}
    for topic, wire in wires.items():
        cluster.must("topic", "create", topic, "--shards", 1)
        assert wire.offset(topic, 0, -1) == (0, 0)
    cluster.fault("isolate", "east-4")
    time.sleep(0.5)
    for topic, wire in wires.items():
        if not CONTROL:
            send(wire, *READS[topic](Wire.text(topic)))
        send(wire, 21, 0, ONE + Wire.text(topic) + ONE + struct.pack(">iqi", 0, -1, 5000))
    time.sleep(10)
    for topic in wires:
        cluster.must("append", "--topic", topic, "--key", "17", "new")
    cluster.fault("heal")
    time.sleep(12)
    left = {topic: len(cluster.must("read", "--topic", topic, "--from", "oldest").splitlines()) for topic in wires}
    print("left of one later record, by the request in front:", left)
    return not all(left.values())


judge(test)
