"""One object that several tasks, threads or signal handlers use."""

import asyncio
import signal
import sys
import threading
import time
from contextlib import contextmanager

import pytest

import sennit
import sennit.aio


@pytest.fixture
def orders(cluster, session, shard):
    orders = cluster.connect().create_topic(f"orders-{shard}", 1)
    for order in "abc":
        session.append(orders, order)
    return orders


@contextmanager
def alarm(handler):
    """The handler runs once, while the block waits."""
    earlier = signal.signal(signal.SIGALRM, lambda *_: handler())
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, earlier)


def test_appends_that_wait_for_room_keep_the_order_of_their_calls(cluster, session, shard):
    async def main():
        appender = (await sennit.aio.connect(cluster.file)).session()
        await asyncio.gather(*(appender.append(shard, b"%03d" % number + bytes(100_000)) for number in range(300)))

    asyncio.run(main())
    assert [int(entry.data[:3]) for entry in session.read(shard)] == list(range(300))


def test_nobody_else_can_read_or_commit_while_a_handler_runs(session, orders, shard):
    member = session.join_group(f"billing-{shard}", orders, follow=False)

    def bill(order):
        for call in [lambda: member.process(lambda _: None), member.batch, member.commit]:
            with pytest.raises(RuntimeError, match="a member of its own"):
                call()
        return sennit.Output(shard, order.data)

    member.process(bill)
    assert [entry.data for entry in session.read(shard)] == [b"a", b"b", b"c"]
    assert member.batch() == []


def test_a_second_task_cannot_process_with_the_same_member(cluster, session, orders, shard):
    async def main():
        member = await (await sennit.aio.connect(cluster.file)).session().join_group(f"billing-{shard}", orders, follow=False)

        async def bill(order):
            with pytest.raises(RuntimeError, match="a member of its own"):
                await asyncio.create_task(member.process(lambda _: asyncio.sleep(0)))
            return sennit.Output(shard, order.data)

        await member.process(bill)

    asyncio.run(main())
    assert [entry.data for entry in session.read(shard)] == [b"a", b"b", b"c"]


def test_a_read_that_timed_out_does_not_put_back_a_later_one(session, shard):
    """These are the steps of two threads' calls of `batch`, with a switch just after the timeout."""
    reader = session.read(shard, follow=True)
    first = reader._native.take(True)
    with pytest.raises(TimeoutError):
        first.wait(0)
    session.append(shard, "a")
    assert next(reader).data == b"a"
    reader._native.put_back(first)
    session.append(shard, "b")
    assert next(reader).data == b"b"


def test_a_closed_reader_cannot_be_resumed(session, orders):
    with session.read(orders) as reader:
        assert len(list(reader)) == 3
    with pytest.raises(ValueError, match="closed"):
        reader.resume()


def test_a_signal_handler_can_call_the_state_machine_that_its_thread_waits_on(session, orders, shard):
    machine = session.state_machine(f"state-{shard}", orders, [], lambda state, entry: state.append(entry.data.decode()))
    saved = []

    def save():
        # The native call takes a timeout, so that a deadlock fails the test.
        saved.append(machine._native.save_snapshot().wait(30))
        session.append(orders, "d")

    with alarm(save):
        assert machine.follow(60) == list("abcd")
    assert saved


def stop_during_a_read(source, session, orders, save):
    """A handler appends an order, waits for another reader to get it, calls `save` and exits."""

    def stop():
        session.append(orders, "d")
        for _ in range(20):
            assert len(list(session.read(orders))) == 4
        save()
        sys.exit()

    assert [next(source).data for _ in "abc"] == [b"a", b"b", b"c"]
    with alarm(stop), pytest.raises(SystemExit):
        source.batch(timeout=60)


def test_a_signal_handlers_bookmark_covers_only_what_its_thread_was_given(session, orders):
    reader, places = session.read(orders, follow=True), []
    stop_during_a_read(reader, session, orders, lambda: places.append(reader.bookmark))
    assert [entry.data for entry in session.read(orders, start=places[0])] == [b"d"]


def test_a_signal_handler_cannot_commit_what_its_thread_is_waiting_for(session, orders, shard):
    member = session.join_group(f"billing-{shard}", orders)

    def commit():
        with pytest.raises(RuntimeError, match="waiting on this object"):
            member.commit()

    stop_during_a_read(member, session, orders, commit)
    member.commit()
    member.leave()
    assert [entry.data for entry in session.join_group(f"billing-{shard}", orders, follow=False)] == [b"d"]


def test_other_threads_run_while_a_key_is_made(cluster):
    """After a freeze `new_key` blocks. With so long a switch interval, the other thread runs only if that call lets it."""
    client, may_run, has_run = cluster.connect(), threading.Event(), threading.Event()
    interval, deadline = sys.getswitchinterval(), time.monotonic() + 10
    sys.setswitchinterval(1000)
    try:
        threading.Thread(target=lambda: may_run.wait() and has_run.set()).start()
        may_run.set()
        while not has_run.is_set() and time.monotonic() < deadline:
            client.new_key()
        assert has_run.is_set()
    finally:
        sys.setswitchinterval(interval)
