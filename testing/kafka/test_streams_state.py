"""BUG-3324: what Streams restores stays in step with its commits, where two regions have had its group at once.

Streams itself takes minutes for these steps, so this makes its requests.
"""

import struct

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import PATIENCE_S
from members import commit, committed, poll_until, send
from test_group_regions import JOIN_GROUP, TWO_REGIONS
from wire import FAR, Connection, text

LEAVE_GROUP = 13
CHANGELOG, NEIGHBOURS_CHANGELOG = "sums-by-day-changelog", "sums-v2-by-day-changelog"


def join_and_leave(address, group="sums"):
    broker, protocols = Connection(address), struct.pack(">i", 1) + text("stream") + bytes(4)
    joined = broker.call(JOIN_GROUP, 2, text(group) + struct.pack(">iih", 9000, 9000, 0) + text("consumer") + protocols)
    assert joined.take("ihi")[1] == 0
    _, _, member = (joined.read(joined.take("h")[0]).decode() for _ in range(3))
    assert broker.call(LEAVE_GROUP, 0, text(group) + text(member)).take("h") == (0,)


def fetched(address, topic=CHANGELOG, client="one-StateUpdater-1-restore-consumer"):
    settings = {"group.id": "unused", "client.id": client, "enable.partition.eof": True, "enable.auto.commit": False}
    consumer, numbers = Consumer({"bootstrap.servers": address} | settings), []
    consumer.assign([TopicPartition(topic, 0, 0)])
    while not (message := consumer.poll(PATIENCE_S)).error():
        numbers.append(int(message.value()))
    assert message.error().code() == KafkaError._PARTITION_EOF
    consumer.close()
    return numbers


@pytest.fixture
def regions(own_cluster):
    cluster = own_cluster(*TWO_REGIONS)
    for changelog in CHANGELOG, NEIGHBOURS_CHANGELOG:
        cluster.run("topic", "create", changelog, "--shards", 1)
    topic = cluster.create_settled_topic(3)
    send(cluster.bootstrap(), topic, range(30), 3)
    return cluster, cluster.bootstrap(), cluster.bootstrap("far"), topic


def test_a_forced_move_overrules_the_old_homes_later_changelog_and_commits(regions):
    cluster, east, far, topic = regions
    join_and_leave(east, "sums-v2")
    join_and_leave(east)
    send(east, CHANGELOG, [1])
    commit(east, "sums", topic, {0: 1, 1: 1})
    poll_until(lambda: committed(far, "sums"))

    cluster.run("fault", "split", "east", "far")
    for changelog in CHANGELOG, NEIGHBOURS_CHANGELOG:
        send(east, changelog, [2])
    commit(east, "sums", topic, {0: 2, 1: 2, 2: 2})
    cluster.run("group", "move", "sums", "--kafka", "--region", "far", "--force")
    join_and_leave(far)
    send(far, CHANGELOG, [3])
    commit(far, "sums", topic, {0: FAR + 3})
    cluster.run("fault", "heal")
    for address in east, far:
        poll_until(lambda address=address: sorted(fetched(address, client="audit")) == [1, 2, 3])
        assert fetched(address) == [1, 3]
        poll_until(lambda address=address: fetched(address, NEIGHBOURS_CHANGELOG) == [2])

    cluster.run("group", "move", "sums", "--kafka", "--region", "east")
    assert (committed(east, "sums"), committed(far, "sums")) == ({0: 3, 1: 1}, {0: FAR + 3, 1: FAR + 1})
    join_and_leave(east)
    send(east, CHANGELOG, [4])
    poll_until(lambda: fetched(east) == fetched(far) == [1, 3, 4])
    admin = AdminClient({"bootstrap.servers": east})
    admin.delete_consumer_groups(["sums"])["sums"].result()
    assert fetched(east) == [1, 3, 4]


def test_of_two_regions_that_begin_a_program_in_a_split_only_the_winners_state_counts(regions):
    cluster, east, far, topic = regions
    cluster.run("fault", "split", "east", "far")
    for address, first, numbers in (east, 0, [1]), (far, FAR, [2, 3, 4]):
        join_and_leave(address)
        for number in numbers:
            send(address, CHANGELOG, [number])
            commit(address, "sums", topic, {0: first + number})
    cluster.run("fault", "heal")
    poll_until(lambda: len(fetched(east, client="audit")) == len(fetched(far, client="audit")) == 4)
    assert fetched(east) == fetched(far) == [1]
    poll_until(lambda: (committed(east, "sums"), committed(far, "sums")) == ({0: 1}, {0: FAR + 1}))


def test_a_repartition_topic_is_purged_only_behind_commits_that_cannot_be_overruled(regions):
    """BUG-3521."""
    cluster, east, far, _ = regions
    topic, admin = "sums-by-day-repartition", AdminClient({"bootstrap.servers": east})

    def purge(before):
        [trim] = admin.delete_records([TopicPartition(topic, 0, before)]).values()
        return trim.result().low_watermark

    cluster.run("topic", "create", topic, "--shards", 1)
    join_and_leave(east)
    send(east, topic, range(3))
    commit(east, "sums", topic, {0: 1})
    assert purge(1) == 1
    cluster.run("fault", "split", "east", "far")
    with pytest.raises(KafkaException, match="POLICY_VIOLATION"):
        purge(3)
    cluster.run("group", "move", "sums", "--kafka", "--region", "far", "--force")
    join_and_leave(far)
    cluster.run("fault", "heal")
    cluster.wait_until_healthy()
    with pytest.raises(KafkaException, match="POLICY_VIOLATION"):
        purge(3)
    cluster.run("group", "move", "sums", "--kafka", "--region", "east")
    join_and_leave(east)
    assert purge(2) == 2
