"""Under $RELEASE_0_5, far's group commits 50 of far's 100 records. Far is then trimmed by east's bookmark, which keeps those 100.

After the upgrade the group must get the other 50, and 10 later ones. With `control` there is no trim.
"""

import os
import subprocess
import time

from kafka_rig import KafkaCluster, eventually
from script import BINARY, CONTROL, judge


def upgrade(cluster):
    cluster.close()
    cluster.program, log = BINARY, f"{cluster.top}/new.log"
    cluster.process = subprocess.Popen([BINARY, *cluster.process.args[1:]], stdout=open(log, "w"), stderr=subprocess.STDOUT)
    eventually(lambda: "Ready" in open(log).read(), 90)


def test():
    cluster = KafkaCluster(program=os.environ["RELEASE_0_5"])
    east, far = cluster.kafka(), cluster.kafka("far")
    far.first_offset = 0
    east.create("orders")
    eventually(lambda: far.has("orders"))
    time.sleep(2)
    cluster.fault("split", "east", "far")
    east.send("orders", [f"e{it}" for it in range(100)])
    far.send("orders", [f"f{it}" for it in range(100)])
    cluster.must("read", "--topic", "orders", "--region", "east", "--bookmark", "place")
    cluster.fault("heal")
    eventually(lambda: far.range("orders")[1] == 200)
    assert len(far.work("billing", "orders", 50, auto_offset_reset="earliest")) == 50
    if not CONTROL:
        cluster.must("trim", "--topic", "orders", "--region", "far", "--before", "place")
    upgrade(cluster)
    far = cluster.kafka("far")
    far.first_offset = 0
    far.send("orders", [f"f{it}" for it in range(100, 110)])
    print("offsets:", far.range("orders"), "committed:", eventually(lambda: far.committed("billing")))
    got = [it for it in far.work("billing", "orders", 160, seconds=5) if it[0] == "f"]
    print(f"the group got {len(got)} of the 60 records that were kept for it")
    return not {f"f{it}" for it in range(50, 110)} <= set(got)


if __name__ == "__main__":
    judge(test)
