"""Accepting the loss of one entry ends, for good, the Kafka groups of other topics whose commits share its lane.

One byte of one entry of the numbered shard 1 is changed on each of the three disks, and the loss is accepted by the manual's recipe.
`status` is healthy again. Every group of `orders`, which is on another lane, must then work: as it is, or else once it is deleted,
which is the manual's remedy. So must groups that are new. With `--control`, only two of the disks are damaged.
"""
import os
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka.admin import AdminClient
from loss_rig import CONTROL, Cluster, attempt, lane_of
from script import main, say


def case(folder):
    cluster = Cluster(folder, "cluster", {"east": 3}).found()
    client = cluster.connect()
    session = client.session()
    topics = (client.create_topic(f"orders{n}", 1, "forever") for n in range(50))
    lane = lane_of(session.append(1, "first"))
    topic = next(it for it in topics if lane_of(session.append(it, "order")) != lane).name

    def stuck(groups):
        results = ThreadPoolExecutor(24).map(lambda group: cluster.consume(group, topic), groups)
        return [group for group, (_, errors) in zip(groups, results, strict=True) if errors]

    old, new = [f"g{n}" for n in range(12)], [f"new{n}" for n in range(12)]
    assert not stuck(old), "the groups never worked"
    data = [os.urandom(12).hex().encode() for _ in range(30)]
    for it in data:
        session.append(1, it)
    cluster.damage(cluster.nodes("east")[: 2 if CONTROL else 3], data[15])
    attempt("reading shard 1", lambda: len(list(cluster.connect().session().read(1))))
    cluster.accept_loss()
    say("status is healthy")
    failed = stuck(old + new)
    say("groups that get nothing for 20 s:", failed)
    admin = AdminClient(cluster.kafka())
    for group in failed[:1]:
        attempt(f"deleting {group}", admin.delete_consumer_groups([group], request_timeout=10)[group].result)
        cluster.show("group", "move", group, "--kafka", "--force", "--region", "east")
        cluster.show("read", "--topic", "_kafka.groups", "--from", "end", "--bookmark", folder / "end")
        cluster.show("trim", "--topic", "_kafka.groups", "--before", folder / "end")
        cluster.show("topic", "delete", "_kafka.groups", "--yes")
    failed = stuck(failed)
    cluster.must("status")
    return [f"{len(failed)} of 24 groups cannot join, though status is healthy: {failed}"] * bool(failed)


main(case, seconds=285)
