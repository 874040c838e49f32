"""An overrule undoes a Kafka group's only commit. The group then follows `auto.offset.reset`, and by default skips all that waits.

Forty groups commit the first of ten records. Each must then resume there, or be refused until `group forget-loss`.
With `restore`, the commits miss the bucket instead, and the cluster is restored. With `--control` nothing is lost.
"""
import sys

from confluent_kafka import Consumer, TopicPartition
from loss_rig import CONTROL, Cluster, LosingLane
from script import main, say, wait_until

GROUPS = [f"group-{n}" for n in range(40)]


def commit(cluster, group, topic):
    consumer = Consumer(cluster.kafka(group_id=group))
    consumer.commit(offsets=[TopicPartition(topic, 0, 1)], asynchronous=False)
    consumer.close()


def places(cluster, topic, groups=GROUPS):
    def place(group):
        consumer = Consumer(cluster.kafka(group_id=group))
        [found] = consumer.committed([TopicPartition(topic, 0)], 30)
        consumer.close()
        return found.error.name() if found.error else "kept" if found.offset >= 0 else "none"

    found = [place(group) for group in groups]
    say({it: found.count(it) for it in set(found)})
    return set(found)


def overruled(folder):
    rig = LosingLane(folder)
    cluster, topic = rig.cluster, rig.topic(is_on_lane=False).name
    cluster.produce(topic, ["waiting"] * 9)
    commit(cluster, "early", topic)
    rig.take_snapshots()
    for group in GROUPS:
        commit(cluster, group, topic)
    rig.lose()
    return cluster, topic


def restored(folder):
    cluster = Cluster(folder, "cluster", {"east": 3}).found(has_bucket=True)
    cluster.connect().create_topic("orders", 1, "forever")
    cluster.produce("orders", ["waiting"] * 10)
    commit(cluster, "early", "orders")
    assert wait_until(cluster.is_backed_up, 90, every=0.2)
    for group in GROUPS:
        commit(cluster, group, "orders")
    assert not CONTROL or wait_until(cluster.is_backed_up, 90, every=0.2)
    cluster.kill()
    cluster = cluster.restore("restored")
    cluster.must("status", "--wait", 60)
    return cluster, "orders"


def case(folder):
    cluster, topic = (restored if "restore" in sys.argv else overruled)(folder)
    found = places(cluster, topic)
    if CONTROL or "none" in found:
        return ["some groups would follow auto.offset.reset"] * (found != {"kept"})
    assert "POLICY_VIOLATION" in found, "no commit was lost"
    faults = ["a group that kept its commit is refused"] * (places(cluster, topic, ["early"]) != {"kept"})
    faults += ["a console consumer is refused"] * (places(cluster, topic, [f"console-consumer-{n}" for n in range(16)]) != {"none"})
    cluster.must("group", "forget-loss", "--kafka")
    cluster.kill()
    cluster.start(*cluster.ports)
    cluster.must("status", "--wait", 60)
    return faults + ["the doubt outlasts forget-loss"] * ("POLICY_VIOLATION" in places(cluster, topic))


main(case, seconds=285)
