"""Two regions write a partition during a split. A Kafka group in east consumes east's records, and an archiver there saves a
bookmark after the same ones. After the heal both regions are trimmed to that bookmark, which keeps all of far's records.
The group then moves to far, with auto.offset.reset=earliest, and must get far's records. So must a new group.

    control     no trim
"""

import re

from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge


def test():
    cluster = KafkaCluster()
    east, far = cluster.kafka("east"), cluster.kafka("far")
    east.create("orders")
    east.send("orders", ["first"])
    assert east.work("billing", "orders", 1, auto_offset_reset="earliest") == ["first"]
    eventually(lambda: far.has("orders") and far.range("orders") == (0, 1))
    cluster.fault("split", "east", "far")
    wanted = [f"far-{n}" for n in range(100)]
    far.send("orders", wanted)
    east.send("orders", [f"east-{n}" for n in range(5)])
    assert len(east.work("billing", "orders", 5)) == 5
    assert "far-" not in cluster.must("read", "--topic", "orders", "--bookmark", "saved", "--region", "east")
    cluster.fault("heal")
    eventually(lambda: east.range("orders") == far.range("orders") == (0, 106))
    if not CONTROL:
        for region in "east", "far":
            cluster.must("trim", "--topic", "orders", "--before", "saved", "--region", region)
    native = set(re.findall(r"far-\d+", cluster.must("read", "--topic", "orders", "--from", "oldest", "--region", "far")))
    assert native == set(wanted)
    print("`sennit read` in far has all 100; Kafka's range is", east.range("orders"), "in east, and", far.range("orders"), "in far")
    print("the commit is", east.committed("billing"), "in east, and", far.committed("billing"), "in far")
    missed = {}
    for group in "billing", "new-group":
        missed[group] = len(set(wanted) - set(far.work(group, "orders", 106, seconds=6, auto_offset_reset="earliest")))
    print("of far's 100 records, members in far never got:", missed)
    return any(missed.values())


judge(test)
