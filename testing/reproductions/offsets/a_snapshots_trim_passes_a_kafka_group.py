"""A Kafka group consumes a whole topic, commits, and stops for a while. Records then come to a partition that had been empty, or
that a raise has added. A trim behind a snapshot must keep them. With `control`, the group has a commit on that partition too.
"""

from kafka_rig import KafkaCluster
from script import CONTROL, judge


def test():
    cluster, shown = KafkaCluster(regions="east"), False
    for topic, partitions, source in [("quiet", 2, "quiet"), ("raised", 1, "raised"), ("merged", 1, "_merged.merged")]:
        kafka, group = cluster.kafka(), f"billing-{topic}"
        kafka.create(topic, 2 if CONTROL else partitions)
        count = len(kafka.send(topic, range(5)) + kafka.send(topic, range(5 if CONTROL else 0), 1))
        assert len(kafka.work(group, source, count, auto_offset_reset="earliest")) == count
        if partitions == 1 and not CONTROL:
            cluster.must("topic", "resize", topic, "--shards", 2)
        cluster.kafka().send(topic, range(10), 1)
        cluster.must("read", "--topic", topic, "--bookmark", topic)
        cluster.must("snapshot", "save", topic, "--bookmark", topic, input="state")
        print(cluster.must("snapshot", "trim", topic, "--topic", topic).splitlines()[0])
        got = kafka.work(group, source, 10, seconds=4, auto_offset_reset="earliest")
        print(f"  {source}: the group then got {len(got)} of the 10 records that were waiting")
        shown |= len(got) < 10
    return shown


judge(test)
