"""Entries that release 0.4.0 stored have no offsets, and no consumer skips them in silence. Nor are members of 0.5.0 forgotten."""

import json
import random
import re
import socket
import struct
import tarfile
import time
from base64 import b64encode
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from clients import FRANZ, ClientFailed, Record
from conftest import running
from members import Member, commit, describe, poll_until, send
from wire import Connection, one_topic, text

OFFSET_COMMIT, OFFSET_FETCH, HEARTBEAT, LEAVE_GROUP = 8, 9, 12, 13
UNKNOWN_SERVER_ERROR, COORDINATOR_LOAD_IN_PROGRESS, ILLEGAL_GENERATION, REBALANCE_IN_PROGRESS = -1, 14, 22, 27
# Neither `sennit dev` nor an outgoing connection takes one of these before its node has started.
QUIET_PORTS = range(2000, 7000)
RECORDING = Path(__file__).parents[1] / "stored/recordings/0.4.0.tar.xz"


def move_to_free_ports(folder):
    with ExitStack() as listeners:

        def free_address(_):
            for port in random.sample(QUIET_PORTS, len(QUIET_PORTS)):
                with suppress(OSError):
                    listeners.enter_context(socket.create_server(("127.0.0.1", port)))
                    return f"127.0.0.1:{port}"
            pytest.fail("no port is free")

        file, shape = folder / "cluster.toml", folder / "shape.toml"
        file.write_text(re.sub(r"127\.0\.0\.1:\d+", free_address, file.read_text()))
        shape.write_text(re.sub(r"port = \d+", "", shape.read_text()))
    for config in folder.glob("*/node.toml"):
        config.unlink()


def drop_tls(folder):
    """`sennit dev` would need the authority's key, which the recording leaves out."""
    file = folder / "cluster.toml"
    file.write_text(re.sub(r"authority = .*", "", file.read_text()))
    (folder / "admin.token").unlink()


def test_a_topic_with_older_entries_is_refused_until_they_are_trimmed(tmp_path):
    with tarfile.open(RECORDING) as archive:
        archive.extractall(tmp_path)
    folder, bookmark = tmp_path / "main/cluster", tmp_path / "bookmark"
    move_to_free_ports(folder)
    drop_tls(folder)
    adopt_buckets = ["admin", "set", "--bucket", tmp_path / "main/bucket-{region}", "--copied"]
    with running(folder, "--direct", "--rtt", "10ms", mend=adopt_buckets) as cluster:
        cluster.run("admin", "finalize", "--yes")
        assert cluster.read("rival", "--bookmark", bookmark)
        sent = [Record(b"new", timestamp=1)]
        [place] = FRANZ.produce(cluster.bootstrap(), "rival", sent)

        with pytest.raises(ClientFailed, match="UNSUPPORTED_FOR_MESSAGE_FORMAT"):
            FRANZ.consume(cluster.bootstrap(), "rival", 2)
        assert any("trim them, or copy the topic" in log.read_text() for log in folder.glob("*/node.log"))
        broker = Connection(cluster.brokers()["east-1"])
        assert broker.list_offsets("rival", 1) == [(UNKNOWN_SERVER_ERROR, -1)], "BUG-3702"

        cluster.run("trim", "--topic", "rival", "--before", bookmark)
        consumed = FRANZ.consume(cluster.bootstrap(), "rival", 1)
        assert consumed == sent and consumed[0].place == place


def record_of_members(group):
    """As release 0.5.0 said that a group had members in east: its claim, a time 30 s ahead, no deletion and no commits."""
    until_ms = int(time.time() + 30) * 1000
    until = bytes(until_ms >> shift & 127 | 128 * (shift < 35) for shift in range(0, 42, 7))
    return bytes([1, len(group), *group.encode(), 0, 1, 0, 2, 0, 1, 0, *until, 8, *b"consumer", 0, 0, 0, 0])


def test_members_that_joined_under_the_last_release_keep_their_group_and_their_generation(own_cluster):
    """BUG-3622."""
    cluster = own_cluster("--regions", "east,far", "--nodes", "1", "--lanes", "2", "--rtt", "20ms")
    east, far, topic = cluster.bootstrap(), cluster.bootstrap("far"), cluster.create_topic(3)
    commit(east, "other", topic, {0: 0})
    send(east, topic, [2], 3)
    unread = cluster.create_topic(3)
    send(east, unread, [2], 3)
    line = json.dumps({"data_base64": b64encode(record_of_members("mine")).decode()})
    cluster.run("append", "--shard", "_kafka.groups/7", "--input", "json", stdin=line)
    cluster.run("fault", "restart", "east-1")
    cluster.wait_until_healthy()
    broker = Connection(east)

    def heartbeat():
        return broker.call(HEARTBEAT, 0, text("mine") + struct.pack(">i", 3) + text("old")).take("h")[0]

    def commit_as(member, offset):
        front = text("mine") + struct.pack(">i", 3) + text(member) + bytes(8)
        answer = broker.call(OFFSET_COMMIT, 2, front + one_topic(topic, [struct.pack(">iqh", 0, offset, 0)]))
        return [answer.take("ih")[1] for _ in answer.partitions()]

    def resumes_at(partition, topic=topic):
        answer = broker.call(OFFSET_FETCH, 2, text("mine") + one_topic(topic, [struct.pack(">i", partition)]))
        return [answer.take("iqhh")[1] for _ in answer.partitions()]

    assert heartbeat() == 0
    assert resumes_at(2) == [-1], "a group that never commits would read its whole topic"
    assert (commit_as("old", 100), commit_as("expelled", 10)) == ([0], [ILLEGAL_GENERATION])
    assert resumes_at(2, unread) == [-1], "a group would read all of a topic that is new to it"
    assert broker.call(LEAVE_GROUP, 0, text("mine") + text("expelled")).take("h") == (0,)
    poll_until(lambda: [member.member_id for member in describe(far, "mine").members] == ["works-in-east"])
    new = Member(east, topic, "mine", **{"auto.offset.reset": "latest"})
    poll_until(lambda: heartbeat() == REBALANCE_IN_PROGRESS, new)
    assert "members-from-before-the-upgrade" not in [member.member_id for member in describe(east, "mine").members]
    send(east, topic, [1, 5], 3)
    assert not new.partitions and broker.call(LEAVE_GROUP, 0, text("mine") + text("old")).take("h") == (0,)
    poll_until(lambda: new.partitions, new)
    poll_until(lambda: send(east, topic, [7, 8], 3) or {7, 8} <= set(new.numbers), new)
    assert {1, 5} <= set(new.numbers), "a record that came during the rebalance was skipped"

    # A merged topic cannot be looked up until every region has heard of it. To answer "no commit" would skip records.
    cluster.run("fault", "kill", "far-1")
    broker.send(OFFSET_FETCH, 2, text("mine") + one_topic(f"_merged.{cluster.create_topic()}", [bytes(4)]))
    assert broker.receive().read()[-2:] == struct.pack(">h", COORDINATOR_LOAD_IN_PROGRESS)
    new.close()
