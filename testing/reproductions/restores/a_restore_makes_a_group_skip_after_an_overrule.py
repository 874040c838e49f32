"""A Kafka group skips acknowledged records in a cluster that was restored after an overrule.

The group commits 50 records that the lane then loses, and stays idle. 100 new records are produced, and reach the bucket.
In the restored cluster the group must get them all. With `--control` it consumes in the original cluster.
"""
import time

from loss_rig import CONTROL, Cluster, lane_of
from script import main, say, wait_until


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
    if not CONTROL:
        assert wait_until(cluster.is_backed_up, 90, every=0.2)
        cluster.kill()
        cluster = cluster.restore("restored")
        cluster.must("status", "--wait", 60)
    for group in groups:
        committed = cluster.committed(group, topic)
        values, errors = cluster.consume(group, topic)
        say(group, "was told", committed, "and got", len(values), "from", values[:1], errors)
        if set(new) - set(values) and not errors:
            faults.append(f"group {group} skipped {len(set(new) - set(values))} of 100 new records")
    return faults


main(case, seconds=285)
