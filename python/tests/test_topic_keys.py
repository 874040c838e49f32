"""A key of a topic stands in for a shard, and is never taken for a number."""

import json

import pytest

import sennit


@pytest.fixture
def client(cluster):
    return cluster.connect()


def test_a_key_does_for_appends_reads_tags_and_bookmarks(client, shard):
    session, bank = client.session(), client.create_topic(f"bank-{shard}", 1)
    ann, bob = bank.shard_for("ann"), bank.key("bob")
    session.append(ann, "100", tag=(ann, "ann"))
    reader = session.read([*bank.shards_for("ann"), bob])
    assert [entry.data for entry in reader] == [b"100"]

    transfer = {"tag": [(ann, "ann"), (bob, "bob")], "unless_changed": reader.bookmark}
    session.append([ann, bob], "20", **transfer)
    with pytest.raises(sennit.Conflict):
        session.append([ann, bob], "30", **transfer)
    with pytest.raises(sennit.SennitError, match="a key cannot be trimmed"):
        session.trim(ann, before=reader.bookmark)
    rest = session.read(bank.shards_for("ann"), start=sennit.split_bookmark(reader.bookmark, ann))
    assert [entry.data for entry in rest] == [b"20"]


def test_every_use_of_a_key_as_a_number_fails(client, shard):
    bank = client.create_topic(f"bank-{shard}", 4)
    key = bank.shard_for("ann")
    for use in [
        lambda: key == bank.shard(0),
        lambda: bank.shard(0) != key,
        lambda: key == bank.shard_for("bob"),
        lambda: key in bank.shards,
        lambda: bank.shard(0) in bank.shards_for("ann"),
        lambda: bank.shards_for("ann") == bank.shards[:1],
        lambda: key < 3,
        lambda: {key},
        lambda: int(key),
        lambda: key % 4,
        lambda: [0][key],
        lambda: f"{key:d}",
        lambda: json.dumps(key),
        lambda: client.shard_name(key),
    ]:
        with pytest.raises(TypeError, match="TopicKey"):
            use()
    assert repr(key) == f"TopicKey('{bank.name}', b'ann')"
