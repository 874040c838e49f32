"""Tags and guards."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

import sennit
import sennit.aio


def bookmark(session, shards):
    with session.read(shards, start="end") as reader:
        return reader.bookmark


def test_rivals_that_read_check_and_append_never_overdraw(session, shard, other):
    session.append([shard, other], "100", tag="ann")

    def withdraw(_):
        while True:
            reader = session.read([shard, other])
            if sum(int(entry.data) for entry in reader) < 30:
                return False
            try:
                return bool(session.append([shard, other], "-30", tag="ann", unless_changed=reader.bookmark))
            except sennit.Conflict:
                pass

    with ThreadPoolExecutor(8) as pool:
        assert sum(pool.map(withdraw, range(8))) == 3


def test_a_guard_fences_a_replaced_owner(session, shard, other):
    claimed = session.append(shard, "mine", tag="owner")
    with session.read(shard, start=claimed) as reader:
        next(reader)
        mine = reader.bookmark
    work = lambda: session.submit([shard, other], "result", guard=(shard, "owner"), unless_changed=mine)
    assert len({pending.result() for pending in [work() for _ in range(20)]}) == 20
    replaced = session.append([shard, other], "no, mine", tag=[(shard, "owner"), "other"])
    with pytest.raises(sennit.Conflict) as caught:
        work().result()
    assert caught.value.conflict == replaced


def test_a_keyed_append_that_meets_a_conflict_is_not_called_refused(cluster, session, shard):
    old = bookmark(session, shard)
    rival = session.append(shard, "deposit", tag=("ann", "bob"))

    async def pay(since):
        session = (await sennit.aio.connect(cluster.file)).session()
        return await session.append(shard, "pay", idempotency_key=f"undated:pay-{shard}", guard=["bob"], unless_changed=since)

    with pytest.raises(sennit.OutcomeUnknown) as caught:
        asyncio.run(pay(old))
    assert caught.value.conflict == rival
    assert asyncio.run(pay(bookmark(session, shard))) == asyncio.run(pay(old))


def test_bad_conditions_change_nothing(session, shard, other):
    mine = bookmark(session, shard)
    for conditions, error, complaint in [
        ({"tag": map(str, range(257))}, sennit.Refused, "256 tags"),
        ({"tag": [(shard, "ann"), (other, "bob")], "unless_changed": mine}, sennit.Refused, f"shard {other}"),
        ({"tag": "ann", "unless_changed": bookmark(session, other)}, sennit.Refused, "other shards"),
        ({"guard": "ann"}, sennit.Refused, "needs a bookmark"),
        ({"tag": "ann", "unless_changed": session.context}, ValueError, "not a bookmark"),
        ({"tag": b"ann"}, TypeError, "a tag must be"),
        ({"guard": b"ann"}, TypeError, "a guard must be"),
    ]:
        with pytest.raises(error, match=complaint):
            session.append(shard, "no", **conditions)
    for name in ("tag", "guard"):
        with pytest.raises(sennit.Refused, match=f"shard {other} is not in the bookmark"):
            session.append([shard, other], "no", unless_changed=mine, **{name: "ann"})
    assert list(session.read(shard)) == []
