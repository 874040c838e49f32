"""Appending and reading without asyncio."""

import os
import pickle
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import sennit


def contents(entries):
    return [entry.data for entry in entries]


def test_an_entry_comes_back_as_it_was_appended(session, shard, other):
    stamp = session.append([other, shard], "café")
    (entry,) = session.read([shard, other])
    assert (entry.stamp, entry.origin, entry.shards, entry.data) == (stamp, "east", (shard, other), "café".encode())
    assert {sennit.Stamp(str(stamp)), pickle.loads(pickle.dumps(stamp))} == {stamp}
    assert "origin='east'" in repr(entry)


def test_every_kind_of_data_is_taken(session, shard):
    for data in (b"", b"\xff", bytearray(b"array"), memoryview(b"view")):
        session.append(shard, data)
    assert contents(session.read(shard)) == [b"", b"\xff", b"array", b"view"]


def test_pipelined_appends_keep_their_order_through_backpressure_and_a_failover(cluster, session, shard):
    sent = [b"%01000d" % number for number in range(20_000)]
    pending = [session.submit(shard, data) for data in sent[:10_000]]
    cluster.run("fault", "restart", "east-1")
    pending += [session.submit(shard, data) for data in sent[10_000:]]
    stamps = [each.result() for each in pending]
    assert [(entry.stamp, entry.data) for entry in session.read(shard)] == list(zip(stamps, sent))
    cluster.run("status", "--wait", "60")


def test_threads_share_a_session(session, shard):
    with ThreadPoolExecutor(8) as pool:
        stamps = sorted(pool.map(lambda number: session.append(shard, str(number)), range(200)))
    assert [entry.stamp for entry in session.read(shard)] == stamps


def test_a_key_appends_once_across_clients(cluster, shard):
    for key in (cluster.connect().new_key(), "undated:order 17"):
        assert len({cluster.connect().session().append(shard, key, idempotency_key=key) for _ in range(2)}) == 1
    assert len(list(cluster.connect().session().read(shard))) == 2


def test_keyed_appends_pipeline_and_a_key_stands_for_one_entry(session, shard, other):
    keys = [f"undated:invoice {number}" for number in range(100)]
    first, again = ([session.submit(shard, key, idempotency_key=key) for key in keys] for _ in range(2))
    assert [each.result() for each in first] == [each.result() for each in again]
    for shards, data in (shard, "other data"), (other, keys[0]):
        with pytest.raises(sennit.KeyReused, match=str(first[0].result())):
            session.append(shards, data, idempotency_key=keys[0])
    with pytest.raises(sennit.OutcomeUnknown, match="no shard") as failure:
        session.append(99_999, keys[0], idempotency_key=keys[0])
    assert not failure.value.retryable
    assert len(list(session.read([shard, other]))) == 100


def test_a_reopened_writer_learns_where_it_stood_and_fences_the_old_one(cluster, session, shard, other):
    old = cluster.connect().writer("ledger")
    old.append(1, shard, "one")
    old.append(2, [shard, other], "two")
    new = cluster.connect().writer("ledger")
    assert (new.next_number, new.was_committed(2, [shard, other]), new.was_committed(3, shard)) == (3, True, False)
    with pytest.raises(sennit.Fenced):
        old.append(3, shard, "from a zombie")
    new.append(3, shard, "three")
    session.follow(new.context)
    assert contents(session.read(shard)) == [b"one", b"two", b"three"]


def test_a_context_waits_for_a_split_to_heal(cluster, session, shard):
    impatient, far = cluster.connect(region="far", timeout=0.5).session(), cluster.connect(region="far").session()
    with cluster.split():
        session.append(shard, "during the split")
        with pytest.raises(sennit.ContextError):
            impatient.follow(session.context)
    far.follow(session.context)
    assert contents(far.read(shard)) == [b"during the split"]


def test_an_unanswered_append_is_unknown_and_its_key_settles_it(cluster, session, shard):
    client = cluster.connect(timeout=1)
    key = client.new_key()
    with cluster.frozen():
        pending = session.submit(shard, "patient")
        with pytest.raises(sennit.OutcomeUnknown) as raised:
            client.session().append(shard, "impatient", idempotency_key=key)
        assert not isinstance(raised.value, sennit.Refused)
        with pytest.raises(TimeoutError):
            pending.result(timeout=0.01)
        assert not pending.done()
    pending.result()
    session.append(shard, "impatient", idempotency_key=key)
    assert sorted(contents(session.read(shard))) == [b"impatient", b"patient"]


def test_ctrl_c_and_a_timeout_interrupt_a_reader_and_lose_nothing(session, shard):
    # A job that a shell has put in the background starts with this signal ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    reader = session.read(shard, follow=True)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.1, os.kill, [os.getpid(), signal.SIGINT]).start()
        next(reader)
    with pytest.raises(TimeoutError):
        reader.batch(timeout=0.01)
    session.append(shard, "after")
    assert contents(reader.batch()) == [b"after"]


def test_closing_a_reader_frees_the_thread_that_waits_on_it(session, shard):
    with ThreadPoolExecutor(1) as pool:
        with session.read(shard, follow=True) as reader:
            rest = pool.submit(list, reader)
        assert rest.result() == []
    assert contents(session.read(shard, start=reader.bookmark)) == []


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_is_told_to_connect_again_and_can(cluster, session, shard):
    if (child := os.fork()) == 0:
        try:
            with pytest.raises(RuntimeError, match="connect again"):
                session.append(shard, "inherited")
            cluster.connect().session().append(shard, "from the child")
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    assert contents(session.read(shard)) == [b"from the child"]
