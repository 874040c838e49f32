"""Damage to the first record after an overrule changes the offsets of intact records before it, and a consumer skips.

A consumer reads five of twenty intact records while that record is damaged on every disk, and stores its offset. The disks are mended,
and it goes on from there. It must get the other fifteen, or be told that its offset is out of range.
With `--offsets`, no record's offset may change.
With `--control` nothing is damaged.
"""
import os
import sys
import time

import loss_rig
from confluent_kafka import Consumer, TopicPartition
from script import main, say

CONTROL, loss_rig.CONTROL = "--control" in sys.argv, False


def read(cluster, topic, offset):
    """Returns each value's offset, or None if this offset is out of range."""
    consumer = Consumer(cluster.kafka(group_id="none", enable_auto_commit=False, enable_partition_eof=True, auto_offset_reset="error"))
    consumer.assign([TopicPartition(topic, 0, offset)])
    offsets = {}
    while (record := consumer.poll(15)) is not None and not record.error():
        offsets[record.value()[:6].decode()] = record.offset()
    consumer.close()
    say("from", offset, str(offsets)[:150], record and record.error().name())
    return None if record is not None and record.error().name() == "_AUTO_OFFSET_RESET" else offsets


def restart(cluster, old=None, new=None):
    """Stops the region, replaces some bytes on every disk, and starts it."""
    nodes = cluster.nodes("east")
    for node in nodes:
        cluster.processes[node].terminate()
    for node in nodes:
        cluster.processes[node].wait()
    for file in (it for node in nodes for it in cluster.data(node).rglob("*") if old and it.is_file()):
        for start in range(0, len(old), 1000):
            if (at := file.read_bytes().find(old[start:start + 64])) >= 0:
                with open(file, "r+b") as opened:
                    os.pwrite(opened.fileno(), new[start:start + 64], at)
    cluster.start(*nodes)
    time.sleep(5)


def case(folder):
    rig = loss_rig.LosingLane(folder)
    cluster, topic = rig.cluster, rig.topic()
    kept, intact, damaged = [f"kept{n}" for n in range(20)], os.urandom(30_000), os.urandom(30_000)
    cluster.produce(topic.name, kept)
    time.sleep(3)
    rig.nodes = cluster.replicas(0)
    rig.take_snapshots()
    cluster.produce(topic.name, ["lost"])
    rig.lose()
    session = cluster.connect().session()
    for place, data in [(0, os.urandom(600_000)), (topic, b"victim" + intact), (0, os.urandom(600_000)), (topic, b"last")]:
        session.append(place, data)
    before = read(cluster, topic.name, 0)
    restart(cluster)
    restart(cluster, *([] if CONTROL else [intact, damaged]))
    during = read(cluster, topic.name, 0)
    restart(cluster, *([] if CONTROL else [damaged, intact]))
    cluster.show("status", "--wait", 20)
    restart(cluster)
    rest = read(cluster, topic.name, during["kept4"] + 1)
    moved = [value for value in kept if before[value] != during[value]]
    skipped = set() if rest is None and moved else set(kept[5:]) - set(rest or ())
    if "--offsets" in sys.argv:
        return [f"{len(moved)} intact records changed their offsets"] * bool(moved)
    return [f"the consumer skipped {len(skipped)}"] * bool(skipped)


main(case, seconds=285)
