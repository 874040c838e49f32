"""A Kafka group skips intact records in a restored cluster, if an overrule and then a trim followed its commit.

The group commits 50 records that the lane then loses, and stays idle. 100 new records are produced, and the first 10 are deleted.
In the restored cluster the group must get the other 90. With `--control` it consumes in the original cluster.
"""
import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient
from loss_rig import CONTROL, Cluster, lane_of
from script import main, say, wait_until


def offset_of(cluster, topic, value):
    consumer = Consumer(cluster.kafka(group_id="none", enable_auto_commit=False))
    consumer.assign([TopicPartition(topic, 0, 0)])
    while (record := consumer.poll(30)).value() != value:
        pass
    consumer.close()
    return record.offset()


def case(folder):
    cluster = Cluster(folder, "cluster", {"east": 7}).found(lanes=6, has_bucket=True)
    client = cluster.connect()
    topics = (client.create_topic(f"orders{n}", 1, "forever") for n in range(99))
    topic = next(it for it in topics if lane_of(client.session().append(it, "0")) == 0).name
    time.sleep(3)
    nodes, groups = cluster.replicas(0), ["a", "b", "c", "d"]
    cluster.copy_disks(nodes)
    time.sleep(1)
    cluster.produce(topic, [f"lost{n}" for n in range(50)])
    assert all(len(cluster.consume(group, topic)[0]) == 51 for group in groups)
    cluster.roll_back(nodes)
    cluster.overrule(0)
    cluster.must("status", "--wait", 60)
    new, faults = [f"new{n}" for n in range(100)], []
    cluster.produce(topic, new)
    admin = AdminClient(cluster.kafka())
    next(iter(admin.delete_records([TopicPartition(topic, 0, offset_of(cluster, topic, b"new10"))]).values())).result(30)
    if not CONTROL:
        assert wait_until(cluster.is_backed_up, 90, every=0.2)
        cluster.kill()
        cluster = cluster.restore("restored")
        cluster.must("status", "--wait", 60)
    for group in groups:
        committed = cluster.committed(group, topic)
        values, errors = cluster.consume(group, topic)
        say(group, "was told", committed, "and got", len(values), "from", values[:1], errors)
        if (skipped := set(new[10:]) - set(values)) and not errors:
            faults.append(f"group {group} skipped {len(skipped)} of 90 intact records")
    return faults


main(case, seconds=285)
