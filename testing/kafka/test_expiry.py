"""Commits outlast the snapshots that replace their records, and any wall clock (BUG-3072). They go after 30 idle days."""

import re
import time
from contextlib import contextmanager

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient

from clients import debian_path
from conftest import running
from members import Member, committed, poll_until, send
from wire import Connection, batch

DAY_MS = 86_400_000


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


def test_a_group_expires_once_its_coordinator_has_counted_the_rest_of_30_days(own_cluster):
    """A snapshot says how long each group has been idle. This appends such a record, with more time in it."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    broker = Connection(cluster.bootstrap())
    cluster.run("topic", "create", "orders", "--shards", 2)
    send(cluster.bootstrap(), "orders", range(8))
    commit(cluster, "busy", 0, 7)
    before = cluster.groups_offsets()
    member = Member(cluster.bootstrap(), "orders", "idle")
    poll_until(lambda: len(member.numbers) == 8, member)
    member.close()
    [shard] = [index for index, offsets in enumerate(cluster.groups_offsets()) if len(offsets) > len(before[index]) + 2]

    def idle_since():
        """The version in the record that says so. That has a zero, and then the type of its protocol."""
        records = broker.fetch("_kafka.groups", {shard: 0})[shard].batch
        found = re.search(rb"(\x00[\x01-\x7f]\x00)\x00\x08consumer", records)
        return found and found[1]

    def set_idle_time(ms):
        number = bytes(ms >> shift & 127 | 128 * (shift < 28) for shift in range(0, 35, 7))
        assert broker.produce("_kafka.groups", batch([b"\x03\x04idle" + version + number]), shard)[0] == 0

    poll_until(idle_since)
    version = idle_since()
    set_idle_time(29 * DAY_MS)
    time.sleep(2.5)
    assert groups(cluster) == {"busy": {0: 7}, "idle": {0: 8}}
    set_idle_time(30 * DAY_MS - 1500)
    poll_until(lambda: groups(cluster) == {"busy": {0: 7}})
    cluster.run("fault", "restart", "east-1")
    cluster.wait_until_healthy()
    assert committed(cluster.bootstrap(), "idle") == {}
    commit(cluster, "idle", 1, 0)
    assert groups(cluster) == {"busy": {0: 7}, "idle": {1: 0}}
