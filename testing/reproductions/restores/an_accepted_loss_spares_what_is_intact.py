"""After an accepted loss, Kafka groups keep their commits from before it, and earlier offsets can be fetched."""
import os

from confluent_kafka import Consumer, TopicPartition
from loss_rig import Cluster, attempt
from script import main


def first_at(cluster, offset):
    consumer = Consumer(cluster.kafka(group_id="unused", enable_auto_commit=False, fetch_wait_max_ms=20))
    consumer.assign([TopicPartition("orders", 0, offset)])
    record = consumer.poll(20)
    consumer.close()
    return None if record is None else record.error().name() if record.error() else record.value().decode()


def case(folder):
    cluster = Cluster(folder, "cluster", {"east": 3}).found(lanes=1)
    client = cluster.connect()
    topic, session = client.create_topic("orders", 1, "forever"), client.session()
    data = [os.urandom(12).hex() for _ in range(30)]
    for number, it in enumerate(data):
        session.append(topic, it)
        # The search for an offset then looks between the last intact record and the loss.
        for _ in range(100 * (number == 14)):
            session.append(1, "other")
        if number in (4, 24):
            assert len(cluster.consume(f"g{number}", "orders")[0]) == number + 1
    cluster.damage(cluster.nodes("east"), data[15].encode())
    attempt("reading", lambda: len(list(cluster.connect().session().read(topic))))
    cluster.accept_loss()
    commits = [attempt(group, lambda group=group: cluster.committed(group, "orders", seconds=20)) for group in ("g4", "g24")]
    wrong = {offset: got for offset in [*range(15), *range(18, 30)] if (got := first_at(cluster, offset)) != data[offset]}
    return [f"the commits are {commits}"] * (commits != [5, 25]) + [f"fetches gave {wrong}"] * bool(wrong)


main(case, seconds=285)
