"""Every copy of a Kafka group's last commit is damaged, and the group is told an earlier one, though no loss has been accepted.

It must be told nothing until the operator has decided, and the earlier commit after `accept-loss`.
"""
from confluent_kafka import Consumer, TopicPartition
from loss_rig import Cluster, attempt
from script import main


def case(folder):
    cluster = Cluster(folder, "cluster", {"east": 3}).found()
    topic = cluster.connect().create_topic("orders", 1, "forever").name
    cluster.produce(topic, [f"order{n}" for n in range(50)])
    consumer = Consumer(cluster.kafka(group_id="billing"))
    for offset, note in ((10, "earlier"), (20, "the-commit-to-damage")):
        consumer.commit(offsets=[TopicPartition(topic, 0, offset, note)], asynchronous=False)
        cluster.damage([], b"")
    consumer.close()
    cluster.damage(cluster.nodes("east"), b"the-commit-to-damage")
    early = attempt("before the loss is accepted", lambda: cluster.committed("billing", topic, seconds=20))
    cluster.accept_loss()
    late = attempt("afterwards", lambda: cluster.committed("billing", topic, seconds=30))
    faults = [f"it was told {early} before the loss was accepted"] * isinstance(early, int)
    return faults + [f"it was told {late} afterwards"] * (late != 10)


main(case, seconds=285)
