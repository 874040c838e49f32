"""Explicit trims, and topics with a retention of their own."""

from datetime import timedelta

import pytest

import sennit


def test_a_trim_takes_what_the_bookmark_has_passed(cluster, shard):
    client = cluster.connect()
    session, topic = client.session(), client.create_topic(f"trimmed-{shard}", 2, retain="forever")
    session.append(topic, "old")
    with session.read(topic) as reader:
        assert [entry.data for entry in reader] == [b"old"]
        before = reader.bookmark
    session.append(topic, "new")

    with pytest.raises(sennit.TrimError, match="not for all of those shards") as mistake:
        session.trim([topic, shard], before)
    assert not mistake.value.retryable
    session.trim(topic, before)
    with pytest.raises(sennit.Trimmed):
        list(session.read(topic))
    for start in ["oldest", before]:
        assert [entry.data for entry in session.read(topic, start=start)] == [b"new"]


def test_a_retention_is_text_or_a_timedelta(cluster, shard):
    client, name = cluster.connect(), f"retained-{shard}"
    assert client.create_topic(name, 1, timedelta(days=30)).retain == "30d"
    assert client.set_retention(name, "forever").retain == client.describe_topic(name).retain == "forever"
    with pytest.raises(sennit.TopicError, match="its retention is forever"):
        client.create_topic(name, 1, "1h")
    with pytest.raises(ValueError, match="a second or more"):
        client.set_retention(name, timedelta())
