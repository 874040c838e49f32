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


def test_nothing_that_is_asked_of_a_key_is_dropped(client, shard):
    """BUG-4100 to BUG-4103."""
    session, bank = client.session(), client.create_topic(f"strict-{shard}", 8)
    ann, bob = bank.key("ann"), bank.key("bob")
    with pytest.raises(ValueError, match="reserved"):
        session.append(bank, "x", headers={"sennit.update": "@ann"})
    with pytest.raises(sennit.Refused, match="does not belong"):
        session.append(bob, "x", key="ann")
    with pytest.raises(sennit.ReadError, match="keys and no shard"):
        session.read([ann, bank.shard(0)], last=1)

    reader = session.read(bank)
    assert list(reader) == []
    fence = {"key": "ann", "guard": (bob, "bob"), "unless_changed": reader.bookmark}
    session.append([ann, bob], "fenced", **fence)
    session.append(bank, "mine", key="bob", tag="bob")
    with pytest.raises(sennit.Conflict):
        session.append([ann, bob], "late", **fence)


def test_only_the_folder_of_dev_has_a_default_region(cluster, tmp_path):
    """BUG-4105."""
    copy = tmp_path / "cluster.toml"
    copy.write_text(cluster.file.read_text())
    with pytest.raises(sennit.ConnectError, match="name the one to use: east, far"):
        sennit.connect(copy)
    assert [sennit.connect(copy, region="far").region, cluster.connect().region] == ["far", "east"]


def test_a_read_of_only_a_key_has_its_transfers_and_no_other_keys_entries(client, shard):
    session, bank = client.session(), client.create_topic(f"only-{shard}", 1)
    ann, bob = bank.key("ann"), bank.key("bob")
    session.append(bank, "ann opens", key="ann")
    session.append([bob, ann], "bob pays ann", key="bob")
    session.append(bob, "bob leaves")
    assert [entry.data for entry in session.read(ann, only=True)] == [b"ann opens", b"bob pays ann"]
    assert session.latest(ann).data == b"bob pays ann"
    assert session.latest(bank.key("cy")) is None
