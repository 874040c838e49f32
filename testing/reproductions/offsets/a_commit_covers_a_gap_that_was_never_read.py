"""Two regions write a partition in a split, and far alone is then trimmed by east's bookmark. A group consumes 10 of far's records
there, and moves to east, which has everything. It must get the other 190, or be told. With `control`, there is no trim.
"""

from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge


def test():
    cluster = KafkaCluster(nodes=1, lanes=2)
    east, far = cluster.kafka(), cluster.kafka("far")
    east.create("orders")
    eventually(lambda: far.has("orders"))
    cluster.fault("split", "east", "far")
    east.send("orders", [f"east-{it}" for it in range(100)])
    far.send("orders", [f"far-{it}" for it in range(100)])
    cluster.must("read", "--topic", "orders", "--bookmark", "bookmark")
    cluster.fault("heal")
    eventually(lambda: far.range("orders") == east.range("orders") == (0, 200))
    assert len(far.work("billing", "orders", 5, auto_offset_reset="earliest")) == 5
    if not CONTROL:
        cluster.must("trim", "--topic", "orders", "--before", "bookmark", "--region", "far")
    got = far.work("billing", "orders", 5, seconds=5, auto_offset_reset="error")
    # Otherwise the group would be refused in east, and nothing would be judged.
    for hazard in "repeats", "lower-offsets":
        cluster.must("group", hazard, "billing", "accept", "--kafka")
    cluster.must("group", "move", "billing", "--kafka", "--region", "east")
    print("its commit in far:", far.committed("billing"), "and in east:", east.committed("billing"))
    got += east.work("billing", "orders", 200, seconds=5, auto_offset_reset="error")
    missing = {f"east-{it}" for it in range(100)} - set(got)
    print(f"east has offsets {east.range('orders')}, and the group skipped {len(missing)} of those records")
    return bool(missing)


judge(test)
