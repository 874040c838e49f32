"""A restore gives another region's kept records other offsets, so its Kafka group silently repeats some and skips others.

East and far write one partition in a short split, and so order it differently. East trims its own first 20 records, by its own bookmark.
Far's group commits 30 records. All is backed up, and restored from east's bucket. Each record that far still has must keep its place
in the new numbering, and the group must get no committed record again. With `--control` there is no trim.
"""
import time

from confluent_kafka import Consumer, TopicPartition
from loss_rig import CONTROL, Cluster
from script import main, say, wait_until


def offsets(cluster):
    """They count from the end of an empty topic, since the first record's own offset may be wrong."""
    consumer = Consumer(cluster.kafka("far", group_id="unused", enable_auto_commit=False))
    consumer.assign([TopicPartition("orders", 0, -2)])
    records = consumer.consume(40, timeout=4)
    _, first = consumer.get_watermark_offsets(TopicPartition("empty", 0), 20)
    consumer.close()
    return {record.value().decode(): record.offset() - first for record in records}


def case(folder):
    old = Cluster(folder, "old", {"east": 3, "far": 3}, '[tuning]\nupload_after = "1s"\n').with_relays().found(has_bucket=True)
    topic, _ = (old.connect().create_topic(name, 1, "forever") for name in ("orders", "empty"))
    time.sleep(2)
    sessions = {region: old.connect(region).session() for region in old.regions}
    old.split("east", "far")
    for number in range(20):
        for region, session in sessions.items():
            session.append(topic.shard(0), f"{region[0]}{number}")
    reader = sessions["east"].read(topic)
    assert len(list(reader)) == 20
    old.heal()
    assert wait_until(lambda: len(offsets(old)) == 40, 30, every=0.2)
    if not CONTROL:
        sessions["east"].trim(topic, reader.bookmark)
    consumer = Consumer(old.kafka("far", group_id="billing", enable_auto_commit=False, auto_offset_reset="earliest"))
    consumer.subscribe(["orders"])
    had = [record.value().decode() for record in consumer.consume(30, timeout=30)]
    assert len(had) == 30
    consumer.commit(asynchronous=False)
    consumer.close()
    time.sleep(2)
    before = offsets(old)
    assert len(before) == 40 and wait_until(old.is_backed_up, 60, every=0.2)
    old.kill()

    new = old.restore("new", "east")
    new.must("status", "--wait", 60)
    after = offsets(new)
    assert len(after) >= 20, "far's records did not come"
    moved = {value: (before[value], offset) for value, offset in after.items() if before[value] != offset}
    values, errors = new.consume("billing", "orders", "far")
    say("moved:", moved)
    say("the group had committed", had, "and now gets", values, errors)
    repeated = set(had) & set(values)
    faults = [f"{len(moved)} records have other offsets"] * bool(moved) + [f"the group got {errors}"] * bool(errors)
    return faults + [f"{len(repeated)} committed records came again"] * bool(repeated)


main(case, seconds=285)
