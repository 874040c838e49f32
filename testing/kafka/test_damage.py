"""A batch that no disk has whole costs only its own records."""

import os
import re
import time
from contextlib import suppress
from subprocess import CalledProcessError

from confluent_kafka import Consumer, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient

from members import ask_coordinator, commit, committed, first_error, poll_until, send
from wire import Connection, batch

LOST = b"the batch that is damaged"
# All but the last of these groups are on that shard of `_kafka.groups`.
SHARD, NAMES = 7, ["g9", "g32", "g62", "g89", "g0"]
# Each of these is on another shard.
ELSEWHERE = ["g16", "g14", "g15"]


def damage(cluster):
    """Spoils each record of a cluster of one node that has `LOST` in it."""
    # A restart closes the segment, so that the damage is no torn write.
    for _ in range(2):
        cluster.run("fault", "restart", "east-1")
        cluster.wait_until_healthy()
        cluster.run("fault", "stop", "east-1")
    for segment in (cluster.folder / "east-1/data").glob("*.log"):
        with segment.open("r+b") as file:
            for found in re.finditer(LOST, file.read()):
                os.pwrite(file.fileno(), b"X", found.start())
    cluster.run("fault", "restart", "east-1")


def test_times_and_commits_work_beside_a_lost_batch(own_cluster):
    """BUG-3704."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic, broker = cluster.create_topic(), Connection(cluster.bootstrap())
    ahead_ms = int(time.time() + 3600) * 1000
    for number in range(9):
        records = batch([LOST if number == 4 else b"whole"] * 5, timestamp=ahead_ms + number)
        assert broker.produce(topic, records) == (0, 5 * number)
    damage(cluster)
    cluster.run("append", "--topic", topic, "last")

    broker = Connection(cluster.bootstrap())
    whole, lost = [[(0, 5 * number)] for number in range(9)], [[(KafkaError.INVALID_MSG, -1)]]
    for _ in "reading", "indexed":
        found = [broker.list_offsets(topic, ahead_ms + number) for number in range(9)]
        # Nothing says how late the lost records were dated, so the next batch's time fails too.
        assert found[4:] == 2 * lost + whole[6:]
    commit(cluster.bootstrap(), "billing", topic, {0: 20})
    assert committed(cluster.bootstrap(), "billing") == {0: 20}


def test_a_group_whose_commits_are_lost_does_not_follow_its_reset_policy(own_cluster):
    """BUG-4020."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "1")
    east, topic = cluster.bootstrap(), cluster.create_topic()
    lost, deleted, _new, intact, _elsewhere = NAMES
    send(east, topic, range(10))
    commit(east, intact, topic, {0: 3})
    for group in ELSEWHERE[:2]:
        commit(east, group, topic, {0: 1})
    for group in lost, deleted:
        consumer = Consumer({"bootstrap.servers": east, "group.id": group})
        consumer.commit(offsets=[TopicPartition(topic, 0, 5, metadata=LOST.decode())], asynchronous=False)
        consumer.close()
    commit(east, intact, topic, {0: 4})
    for group in ELSEWHERE[1:]:
        commit(east, group, topic, {0: 2})
    damage(cluster)

    def is_accepted():
        with suppress(CalledProcessError):
            cluster.run("admin", "accept-loss", "--yes")
        return Connection(east).committed(intact, topic) == (0, 4)

    def answers():
        return [Connection(east).committed(group, topic) for group in NAMES]

    poll_until(is_accepted)
    refused, none = (KafkaError.POLICY_VIOLATION, -1), (0, -1)
    assert answers() == [refused, refused, refused, (0, 4), none]
    # Shards that have records only before the loss, on both sides of it, or only after it, have lost nothing.
    assert [Connection(east).committed(group, "another") for group in ELSEWHERE] == 3 * [none]
    # The doubt outlasts the snapshot that trims the lost records.
    poll_until(lambda: cluster.groups_offsets()[SHARD].start > 0)
    cluster.run("fault", "restart", "east-1")
    cluster.wait_until_healthy()
    for group in lost, deleted:
        assert first_error(east, topic, group) == KafkaError.POLICY_VIOLATION
    assert "may have had a commit among lost records" in (cluster.folder / "east-1/node.log").read_text()

    commit(east, lost, topic, {0: 5})
    admin = AdminClient({"bootstrap.servers": east})
    ask_coordinator(lambda: admin.delete_consumer_groups([deleted])[deleted])
    assert answers() == [(0, 5), none, refused, (0, 4), none]

    def is_trimmed_behind_a_snapshot():
        cluster.run("snapshot", "trim", "state", "--topic", "unread")
        return not cluster.read("unread", "--from", "oldest")

    cluster.run("topic", "create", "unread", "--shards", 1)
    cluster.run("append", "--topic", "unread", "a lost group may need this")
    cluster.read("unread", "--bookmark", cluster.folder / "end")
    cluster.run("snapshot", "save", "state", "--bookmark", cluster.folder / "end", stdin="{}")
    assert not is_trimmed_behind_a_snapshot()
    cluster.run("group", "forget-loss", "--kafka")
    assert is_trimmed_behind_a_snapshot()
    assert answers() == [(0, 5), none, none, (0, 4), none]
