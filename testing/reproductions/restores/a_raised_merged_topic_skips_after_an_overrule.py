"""A consumer of a merged topic stores its own offset, and skips records after an overrule.

Only a partition that a raise added is on the lane, which loses 50 of its records. The consumer must get all 100 new ones.
"""
from confluent_kafka import Consumer, TopicPartition
from disk_rig import main
from loss_rig import LosingLane, lane_of


def read(cluster, topic, offset):
    consumer = Consumer(cluster.kafka(group_id="none", enable_auto_commit=False, enable_partition_eof=True))
    consumer.assign([TopicPartition(topic, 0, offset)])
    records = []
    while not (record := consumer.poll(30)).error():
        records.append(record)
    consumer.close()
    return records


def case(folder):
    rig = LosingLane(folder)
    cluster, session = rig.cluster, rig.client.session()
    topic = rig.client.resize_topic(rig.topic(is_on_lane=False).name, 6)
    partition = next(it for it in range(6) if lane_of(session.append(topic.shard(it), "0")) == rig.lane)
    merged = f"_merged.{topic.name}"
    rig.take_snapshots()
    cluster.produce(topic.name, [f"old{n}" for n in range(50)], partition=partition)
    stored = read(cluster, merged, 0)[-1].offset() + 1
    rig.lose()
    new = [f"new{n}" for n in range(100)]
    cluster.produce(topic.name, new, partition=partition)
    skipped = set(new) - {it.value().decode() for it in read(cluster, merged, stored)}
    return [f"it skipped {len(skipped)} of 100 new records"] * bool(skipped)


main(case)
