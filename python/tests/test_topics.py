"""Topics, an entry's key, headers and time, and the ways to start a read."""

import asyncio
import time
from datetime import datetime, timedelta, timezone

import pytest

import sennit
import sennit.aio


@pytest.fixture
def client(cluster):
    return cluster.connect()


@pytest.fixture
def topic(client, shard):
    return client.create_topic(f"topic-{shard}", 4)


def data(entries):
    return [entry.data.decode() for entry in entries]


def test_a_key_picks_the_shard_and_comes_back_with_the_headers_and_the_time(client, topic):
    session = client.session()
    session.append(topic, "a", key="alice", headers={"trace": "é"})
    session.append([topic, 0], "b")
    first, second = session.read(client.topic(topic.name))
    assert (first.key, first.headers) == (b"alice", {"trace": "é"})
    session.append(topic.shard_for("alice"), "c")
    assert [it.shards for it in session.read(topic.shards_for("alice")) if it.data != b"b"] == [first.shards] * 2
    assert (second.key, second.headers, second.data, second.shards[0]) == (None, {}, b"b", 0)
    assert abs(first.time - datetime.now(timezone.utc)) < timedelta(minutes=5)
    assert client.shard_name(topic.shard(2)) == f"{topic.name}/2"
    assert topic.name in [it.name for it in client.topics()]


def test_mistakes_change_nothing(client, topic, shard):
    session = client.session()
    with pytest.raises(sennit.UnknownTopic):
        client.topic("never-created")
    with pytest.raises(sennit.TopicError, match="exists, with 4 shards") as error:
        client.create_topic(topic.name, 5)
    assert not error.value.retryable
    for mistake in [
        lambda: client.create_topic(".7up", 1),
        lambda: client.create_topic("empty", 0),
        lambda: session.append(shard, "x", key="meant as an idempotency key"),
        lambda: session.append(topic, "x", headers={str(number): "" for number in range(65)}),
        lambda: session.read(topic, start="end", last=1),
    ]:
        with pytest.raises(ValueError):
            mistake()
    assert list(session.read([topic, shard])) == []


def test_a_read_starts_at_a_stamp_a_time_or_the_last_entries(session, topic):
    stamps = []
    for number in range(6):
        stamps.append(session.append(topic, str(number)))
        time.sleep(0.003)
    entries = list(session.read(topic))
    assert data(session.read(topic, start=stamps[2])) == list("2345")
    assert data(session.read(topic, start=entries[3].time)) == list("345")
    assert data(session.read(topic, last=2)) == list("45")


def test_a_follower_knows_when_it_has_caught_up(session, topic):
    session.append(topic, "old")
    with session.read(topic) as reader:
        assert data(reader) == ["old"]
        reader.resume(follow=True)
        session.append(topic, "new")
        assert data(reader.batch(timeout=30)) == ["new"]


def test_bookmarks_split_and_join(session, topic):
    left, right = topic.shards[:2], topic.shards[2:]
    start = session.read(topic).bookmark
    session.append(left[0], "left")
    session.append(right[0], "right")
    reader = session.read(right, start=sennit.split_bookmark(start, right))
    assert data(reader) == ["right"]
    joined = sennit.join_bookmarks([sennit.split_bookmark(start, left), reader.bookmark])
    assert data(session.read(topic, start=joined)) == ["left"]


def test_a_writer_reads_and_an_append_counts_without_being_awaited(client, topic):
    writer = client.writer(topic.name)
    writer.append(1, topic, "one", key="k")
    assert data(writer.read(topic)) == ["one"]
    session = client.session()
    before, deadline = session.context, time.monotonic() + 30
    session.submit(topic, "dropped")
    while session.context == before:
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_asyncio_has_the_same_calls(cluster, shard):
    async def main():
        client = await sennit.aio.connect(cluster.file)
        topic, session = await client.create_topic(f"async-{shard}", 2), client.session()
        for _ in range(2):
            await session.append(topic, "once", key="k", idempotency_key=f"undated:async-{shard}")
        return [entry.key async for entry in await session.read(await client.topic(topic.name), last=5)]

    assert asyncio.run(main()) == [b"k"]


def test_a_deleted_topic_takes_no_appends_and_its_name_is_free(cluster, shard):
    client, name = cluster.connect(), f"mistyped-{shard}"
    session, old = client.session(), client.create_topic(name, 2)
    session.append(old, "old")
    assert client.topic_size(old) == sennit.TopicSize(entries=1, bytes=3, appended=1, entries_per_s=1 / 60)
    client.delete_topic(name)
    with pytest.raises(sennit.UnknownTopic):
        client.topic(name)
    new = client.create_topic(name, 3)
    with pytest.raises(sennit.Refused, match="deleted"):
        session.append(old, "late")
    assert list(session.read(new)) == []


def test_a_resized_topic_spreads_its_keys_for_a_client_that_had_the_old_count(cluster, shard):
    client, name = cluster.connect(), f"grown-{shard}"
    session, topic = client.session(), client.create_topic(name, 1)
    session.append(topic, "before", key="alice")
    assert cluster.connect().resize_topic(name, 12).shard_count == 12
    session.append(topic, "after", key="alice")
    assert [entry.data for entry in session.read(topic.key("alice"))] == [b"before", b"after"]
    assert [entry.data for entry in session.read(client.topic(name).shard(9))] == [b"after"]
