"""Commits outlast the snapshots that replace their records, and no wall clock expires them (BUG-3072).

The cluster is resumed again and again, with its clock set by libfaketime. Expiry itself is tested in `group/state.rs`.
"""

from contextlib import contextmanager

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import debian_path
from conftest import running
from members import committed, poll_until, send


def commit(cluster, group, partition, offset):
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap(), "group.id": group})
    consumer.commit(offsets=[TopicPartition("orders", partition, offset)], asynchronous=False)
    consumer.close()


def groups(cluster):
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap()})
    listed = admin.list_consumer_groups().result()
    assert not listed.errors
    return {group.group_id: committed(cluster.bootstrap(), group.group_id) for group in listed.valid}


def test_snapshots_keep_every_groups_oldest_commit_whatever_the_date(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(debian_path("usr/lib/*/faketime/libfaketimeMT.so.1")))
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")

    @contextmanager
    def on_day(day):
        monkeypatch.setenv("FAKETIME", f"{day:+}d")
        with running(tmp_path, "--regions", "east", "--nodes", "1", "--lanes", "2") as cluster:
            yield cluster

    def stored(cluster):
        return {(shard, offset) for shard, offsets in enumerate(cluster.groups_offsets()) for offset in offsets}

    with on_day(0) as cluster:
        cluster.run("topic", "create", "orders", "--shards", 2)
        send(cluster.bootstrap(), "orders", range(200), 2)
        commit(cluster, "busy", 0, 7)
        commit(cluster, "idle", 0, 8)
        old = stored(cluster)
    for offset, day in enumerate([2, 58, -40, 0]):
        with on_day(day) as cluster:
            commit(cluster, "busy", 1, offset)
            assert groups(cluster) == {"busy": {0: 7, 1: offset}, "idle": {0: 8}}
            poll_until(lambda cluster=cluster, old=old: not stored(cluster) & old)
            old = stored(cluster)
    with on_day(0) as cluster:
        commit(cluster, "idle", 1, 9)
        assert groups(cluster) == {"busy": {0: 7, 1: 3}, "idle": {0: 8, 1: 9}}
