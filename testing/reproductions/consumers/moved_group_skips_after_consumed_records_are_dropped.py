"""A group has consumed and committed all of a partition. Only those consumed records are then dropped, and ten more are
written. The group moves to another region, and must get those ten: "A group that moves skips nothing".

    retention   the topic's retention.ms drops them (the default)
    region      the regions' retain_age does
    delete      kafka-delete-records does, in both regions, up to the commit
    control     the records are dropped, but the group stays in its region
"""

import sys
import time

from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge


def test():
    how = next((it for it in ("delete", "region") if it in sys.argv), "retention")
    cluster = KafkaCluster(*(["--retain-age", "40s"] if how == "region" else []))
    east, far = cluster.kafka("east"), cluster.kafka("far")
    east.create("orders", **({"retention_ms": 40_000} if how == "retention" else {}))
    east.send("orders", [f"old-{n}" for n in range(10)])
    assert len(east.work("billing", "orders", 10, auto_offset_reset="earliest")) == 10
    eventually(lambda: far.committed("billing") == {("orders", 0): 10})
    time.sleep(2)
    if how == "delete":
        assert [it.delete_records("orders", 10) for it in (east, far)] == [10, 10]
    else:
        eventually(lambda: east.range("orders") == far.range("orders") == (10, 10), 170)
        time.sleep(20)
    new = [f"new-{n}" for n in range(10)]
    east.send("orders", new)
    eventually(lambda: far.range("orders") == (10, 20))
    print("both regions have offsets 10 to 20; the commit is", east.committed("billing"), "in east, and", far.committed("billing"), "in far")
    home = east if CONTROL else far
    got = home.work("billing", "orders", 10, seconds=8)
    assert got == new or home.range("orders") == (10, 20), "the new records expired too soon"
    print("a member with the default settings got", got)
    return not set(new) <= set(got)


judge(test)
