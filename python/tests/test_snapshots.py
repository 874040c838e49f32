"""Snapshots, and the state machine."""

import asyncio
import contextlib
import hashlib
import os
import pickle
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import sennit
import sennit.aio


@pytest.fixture
def client(cluster):
    return cluster.connect()


@pytest.fixture
def name(shard):
    return f"state-{shard}"


@pytest.fixture
def topic(client, name):
    return client.create_topic(name, 2, retain="forever")


def end(session, shards):
    reader = session.read(shards)
    list(reader)
    return reader.bookmark


def add(balances, entry):
    balances[entry.key.decode()] = balances.get(entry.key.decode(), 0) + int(entry.data)


def test_a_large_snapshot_comes_back_in_another_region_with_its_bookmark(cluster, client, name, shard):
    session, far, data = client.session(), cluster.connect(region="far").session(), os.urandom(3 << 20)
    assert (session.load_snapshot(name), session.describe_snapshot(name), session.trim_behind_snapshot(name, shard)) == (None,) * 3
    session.append(shard, "before")
    saved = session.save_snapshot(name, end(session, shard), data)
    session.append(shard, "after")
    assert (saved.origin, saved.bytes, saved.sha256) == ("east", len(data), hashlib.sha256(data).hexdigest())
    far.follow(session.context)
    assert far.trim_behind_snapshot(name, shard).stamp == saved.stamp and name in client.snapshots()
    loading = far.load_snapshot(name)
    assert loading.read_to_end() == data
    assert [entry.data for entry in far.read(shard, start=loading.snapshot.bookmark)] == [b"after"]


def test_a_snapshot_that_is_unfinished_overtaken_or_mistaken_is_never_found(session, name, shard):
    early = end(session, shard)
    slow = session.begin_snapshot(name, early)
    slow.write(bytes(1 << 20))
    assert session.describe_snapshot(name) is None
    session.append(shard, "entry")
    session.save_snapshot(name, end(session, shard), "newest")
    with pytest.raises(sennit.Superseded):
        slow.finish()
    with pytest.raises(sennit.SnapshotError, match="read on"):
        session.save_snapshot(name, early, "old")
    for mistake in [(".7up", early), (name, "b1.damaged")]:
        with pytest.raises(ValueError):
            session.save_snapshot(*mistake, "")
    assert list(session.load_snapshot(name)) == [b"newest"]


def test_racing_replicas_never_overdraw_and_a_new_one_starts_from_a_snapshot(client, name, topic):
    def replica():
        return client.session().state_machine(name, topic, {}, add, home="east", snapshot_every=5, trim=True)

    def withdraw(machine):
        return sum(machine.update("ann", lambda state: "-7" if state["ann"] >= 7 else None) is not None for _ in range(20))

    replica().update("ann", lambda _: "300")
    with ThreadPoolExecutor() as pool:
        assert sum(pool.map(withdraw, [replica() for _ in range(4)])) == 42
    assert client.session().describe_snapshot(name) and replica().state == {"ann": 6}


def test_two_regions_never_sell_one_seat_twice(cluster, name, topic):
    """BUG-4121."""

    def sell(region, seat="a", **declaration):
        session = cluster.connect(region=region).session()
        machine = session.state_machine(name, topic, {}, add, **declaration)
        return machine.update(seat, lambda sold: None if seat in sold else "1")

    assert sell("east", "first", home="east")
    with cluster.split():
        for region in "east", "far":
            with pytest.raises(sennit.Refused, match="declare a home") as refusal:
                sell(region)
            assert not refusal.value.retryable
        for declaration in {"home": "east"}, {"home": "far"}, {"owner": lambda _, key: "east"}:
            with pytest.raises(sennit.NotOwner) as refusal:
                sell("far", **declaration)
            assert refusal.value.region == "east"
        assert sell("east", home="east") and not sell("east", home="east")


def test_a_mistaken_declaration_appends_nothing(session, name, topic):
    with pytest.raises(ValueError, match="only one"):
        session.state_machine(name, topic, {}, add, home="east", commutes=True)
    for owner, error in (lambda *_: None, TypeError), (lambda state, key: state[key], KeyError):
        with pytest.raises(error):
            session.state_machine(name, topic, {}, add, owner=owner).update("a", lambda _: "1")
    assert list(session.read(topic)) == []


def test_exceptions_reach_the_caller_and_leave_the_state_whole(client, name, topic):
    failures = [KeyError("once")]

    def apply(state, entry):
        add(state, entry)
        if failures:
            raise failures.pop()

    session = client.session()
    machine = session.state_machine(name, topic, {}, apply, home="east")
    session.append(topic, "5", key="ann")
    with pytest.raises(KeyError, match="once"):
        machine.follow()
    with pytest.raises(ZeroDivisionError):
        machine.update("ann", lambda _: 1 / 0)
    with pytest.raises(ValueError, match="at least one key"):
        machine.update([], lambda _: "1")
    with pytest.raises(TimeoutError):
        machine.follow(timeout=0.05)
    assert machine.catch_up() == {"ann": 5}
    with pytest.raises(TypeError, match="in place"):
        session.state_machine(name, topic, 0, lambda count, _: count + 1)


def test_a_state_that_json_would_change_needs_an_encoding_of_its_own(session, name, topic):
    with pytest.raises(TypeError, match="JSON"):
        session.state_machine(name, topic, {1: 2}, add)
    options = {"encode": pickle.dumps, "decode": pickle.loads}
    session.state_machine(name, topic, {1: 2}, add, **options).save_snapshot()
    assert session.state_machine(name, topic, {}, add, **options).state == {1: 2}


def test_asyncio_has_the_same_calls(cluster, name, topic):
    async def main():
        session = (await sennit.aio.connect(cluster.file)).session()
        writer, follower = [await session.state_machine(name, topic, {}, add, home="east") for _ in range(2)]
        following = asyncio.create_task(follower.follow())
        await writer.update(["ann"], lambda _: "5")
        assert await following == writer.state == {"ann": 5}
        saved = await writer.save_snapshot()
        assert (await session.trim_behind_snapshot(name, topic)).stamp == saved.stamp
        assert await (await session.load_snapshot(name)).read_to_end() == b'{"ann":5}'

    asyncio.run(main())


def test_a_machine_that_cannot_trim_in_the_background_logs_why(cluster, name, topic, caplog):
    machine = cluster.connect(timeout=5).session().state_machine(name, topic, {}, add, commutes=True, snapshot_every=1, trim=True)
    deadline = time.monotonic() + 90
    with cluster.split():
        while not any(it.name == "sennit" and "far" in it.getMessage() for it in caplog.records):
            assert time.monotonic() < deadline
            try:
                machine.update("ann", lambda _: "1")
            except sennit.SennitError as error:
                assert error.retryable or isinstance(error, sennit.OutcomeUnknown)
            time.sleep(0.05)


def test_threads_share_one_replica_with_a_follower_and_lose_no_update(cluster, shard):
    client = cluster.connect()
    topic = client.create_topic(f"counts-{shard}", 4)
    machine = client.session().state_machine(
        topic.name, topic, {}, lambda counts, it: counts.update({it.key.decode(): int(it.data)}), home="east"
    )

    def follow():
        while machine.state.get("end") is None:
            with contextlib.suppress(TimeoutError):
                machine.follow(timeout=1)

    def count(key):
        return machine.update(key, lambda counts: str(counts.get(key, 0) + 1))

    with ThreadPoolExecutor(17) as pool:
        follower = pool.submit(follow)
        try:
            assert len(set(pool.map(count, "abcdefgh" * 10))) == 80
        finally:
            count("end")
        follower.result()
    assert machine.catch_up() == dict.fromkeys("abcdefgh", 10) | {"end": 1}
    with pytest.raises(RuntimeError, match="its own functions"):
        machine.update("a", lambda _: machine.catch_up())
