"""Ctrl-C at the worst moment: the native call has finished, and Python has yet to get what it returns."""

import asyncio
import sys
import time
from contextlib import contextmanager

import pytest

import sennit
import sennit.aio


class Interrupt(BaseException):
    """Stands in for KeyboardInterrupt, which would end the whole run if a test let it pass."""


@contextmanager
def interrupted(handler=lambda: None):
    def profile(frame, event, argument):
        is_blocking = event in ("c_return", "c_exception") and argument.__name__ == "wait"
        is_asyncio = event == "return" and frame.f_code.co_name == "_finish" and isinstance(argument, list)
        if is_blocking or is_asyncio:
            handler()
            raise Interrupt

    with pytest.raises(Interrupt):
        sys.setprofile(profile)
        try:
            yield
        finally:
            sys.setprofile(None)


@pytest.fixture
def orders(cluster, session, shard):
    orders = cluster.connect().create_topic(f"orders-{shard}", 1, retain="forever")
    for order in "abc":
        session.append(orders, order)
    return orders


def test_an_interrupted_read_keeps_its_entries_and_its_bookmark(session, orders):
    reader, rest = session.read(orders), [b"a", b"b", b"c"]
    while rest:
        for read in [reader.batch, reader.__next__]:
            with interrupted():
                read()
            assert [entry.data for entry in session.read(orders, start=reader.bookmark)] == rest
        reader.resume()
        assert next(reader).data == rest.pop(0)
        assert [entry.data for entry in session.read(orders, start=reader.bookmark)] == rest
    assert reader.batch() == []


def test_an_interrupted_read_keeps_its_error(session, orders):
    session.trim(orders, session.read(orders, start="end").bookmark)
    deadline = time.monotonic() + 60
    while list(session.read(orders, start="oldest")):
        assert time.monotonic() < deadline
    reader = session.read(orders)
    with interrupted():
        reader.batch()
    try:
        # A replica that has yet to hear of the trim still gives the entries.
        assert reader.batch(), "it seems to have reached the end"
    except sennit.Trimmed:
        pass


def test_an_interrupted_read_gives_nothing_that_is_trimmed_meanwhile(session, orders, shard):
    reader = session.read(orders)
    with session.join_group(f"mailer-{shard}", orders, follow=False) as member:
        for source in [reader, member]:
            with interrupted():
                source.batch()
        time.sleep(0.3)
        assert [next(reader).data, next(member).data] == [b"a", b"a"]
        session.trim(orders, session.read(orders, start="end").bookmark)
        with pytest.raises(sennit.Replaced):
            member.batch()
        for source in [reader, reader, member]:
            with pytest.raises(sennit.Trimmed):
                source.batch()
        with pytest.raises(sennit.Trimmed):
            list(session.read(orders, start=reader.bookmark))


def test_a_handler_that_runs_as_a_native_read_returns_covers_none_of_its_entries(session, orders, shard):
    reader, seen = session.read(orders), []
    with session.join_group(f"packer-{shard}", orders) as member:

        def commit():
            with pytest.raises(RuntimeError, match="waiting on this object"):
                member.commit()

        for source, handler in [(reader, lambda: seen.append(reader.bookmark)), (member, commit)]:
            assert next(source).data == b"a"
            with interrupted(handler):
                source.batch()
    assert [entry.data for entry in session.read(orders, start=seen[0])] == [b"b", b"c"]


def test_a_member_commits_nothing_that_an_interrupted_read_had_taken(session, orders, shard):
    with session.join_group(f"billing-{shard}", orders, follow=False) as member:
        with interrupted():
            member.batch()
        assert next(member).data == b"a"
        with interrupted():
            next(member)
        with pytest.raises(sennit.Replaced):
            member.commit()
        assert next(member).data == b"a"


def test_nor_does_asyncio_lose_an_interrupted_read(cluster, orders, shard):
    async def main():
        session = (await sennit.aio.connect(cluster.file)).session()
        for source in [await session.read(orders), await session.join_group(f"billing-{shard}", orders, follow=False)]:
            for read in [source.batch, source.__anext__]:
                with interrupted():
                    await read()
            assert [entry.data async for entry in source] == [b"a", b"b", b"c"]

    asyncio.run(main())


@pytest.mark.parametrize("mistake", [{"key": "k" * 1025}, {"key": 7}, {"headers": 7}])
def test_an_entry_comes_again_if_its_result_is_a_mistake(cluster, session, orders, shard, mistake):
    with session.join_group(f"billing-{shard}", orders, follow=False) as member:
        next(member)
        with pytest.raises((TypeError, ValueError)):
            member.commit_with(orders, "result", **mistake)
        assert next(member).data == b"a"

    async def main():
        session = (await sennit.aio.connect(cluster.file)).session()
        async with await session.join_group(f"billing-{shard}", orders, follow=False) as member:
            await anext(member)
            with pytest.raises((TypeError, ValueError)):
                await member.commit_with(orders, "result", **mistake)
            assert (await anext(member)).data == b"a"

    asyncio.run(main())


def test_an_interrupted_load_of_a_snapshot_does_not_go_on_without_a_piece(session, shard):
    name = f"state-{shard}"
    session.save_snapshot(name, session.read(shard).bookmark, bytes(1 << 20))
    for read in [next, lambda _: loading.read_to_end()]:
        loading = session.load_snapshot(name)
        with interrupted():
            read(iter(loading))
        with pytest.raises(sennit.SnapshotError, match="load it again"):
            loading.read_to_end()


def test_an_update_raises_what_apply_raises_for_its_own_entry(session, orders, shard):
    failures = []

    def apply(state, entry):
        state.append(entry.data.decode())
        if failures:
            raise failures.pop()

    machine = session.state_machine(f"state-{shard}", orders, [], apply, home="east")
    failures.append(Interrupt())
    with pytest.raises(Interrupt):
        machine.update("key", lambda _: "d")
    assert machine.catch_up() == machine.state == list("abcd")


def test_an_entry_comes_again_if_its_commit_is_cancelled_before_it_begins(cluster, orders, shard):
    async def main():
        session = (await sennit.aio.connect(cluster.file)).session()
        async with await session.join_group(f"billing-{shard}", orders, follow=False) as member:
            await anext(member)
            member.commit_with(shard, "result").close()
            with pytest.raises(sennit.Replaced):
                await anext(member)
            assert (await anext(member)).data == b"a"

    asyncio.run(main())


def test_a_read_that_was_put_back_does_not_hide_a_timeout_of_the_members_client(cluster, orders, shard):
    session, far = cluster.connect(timeout=5).session(), cluster.connect(region="far").session()
    with session.join_group(f"billing-{shard}", orders, follow=False) as member:
        assert next(member).data == b"a"
        with interrupted():
            next(member)
        with cluster.split():
            far.append(shard, "unheard")
            with pytest.raises(sennit.ContextError):
                session.follow(far.context)
        with pytest.raises(sennit.Replaced):
            next(member)
        assert next(member).data == b"a"


def test_a_snapshot_cannot_be_finished_after_an_interrupted_write(cluster, session, orders, shard):
    writer = session.begin_snapshot(f"state-{shard}", session.read(orders).bookmark)
    with interrupted():
        writer.write("piece")
    for call in [lambda: writer.write("piece"), writer.finish]:
        with pytest.raises(sennit.SnapshotError):
            call()
