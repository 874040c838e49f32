"""Consumer groups."""

import asyncio

import pytest

import sennit
import sennit.aio


@pytest.fixture
def client(cluster):
    return cluster.connect()


@pytest.fixture
def orders(client, shard):
    orders = client.create_topic(f"orders-{shard}", 1)
    for order in "abc":
        client.session().append(orders, order)
    return orders


def test_a_group_goes_on_from_its_last_commit(client, orders, shard):
    session, name = client.session(), f"billing-{shard}"
    with session.join_group(name, orders) as member:
        member.commit_with(shard, next(member).data.upper())
        assert (next(member).data, member.shards) == (b"b", orders.shards)
        assert client.describe_group(name).members == {member.id: [0]}
    described = client.describe_group(name)
    assert (described.topic, described.lag_entries, described.shards, described.members) == (orders.name, 2, [2], {})
    with session.join_group(name, orders, follow=False) as member:
        assert [entry.data for entry in member] == [b"b", b"c"]
        member.rewind()
        assert [(entry.data, entry.starts_anew) for entry in member.batch(limit=1)] == [(b"b", True)]
        member.commit()
    assert [entry.data for entry in session.read(shard)] == [b"A"]
    assert name in client.groups() and client.describe_group(name).lag_entries == 1
    client.delete_group(name)
    assert name not in client.groups()
    with session.join_group(name, orders) as member:
        assert next(member).data == b"a"


@pytest.mark.parametrize("failure", [KeyError("b"), KeyboardInterrupt(), "not an output", sennit.Output(None, "B")])
def test_no_commit_covers_an_entry_whose_handler_failed(client, orders, shard, failure):
    """BUG-4122."""
    session, failures = client.session(), [failure]

    def handle(order):
        if order.data != b"b" or not failures:
            return sennit.Output(shard, order.data.upper())
        if isinstance(failures.pop(), BaseException):
            raise failure
        return failure

    with session.join_group(f"billing-{shard}", orders, follow=False) as member:
        with pytest.raises(type(failure) if isinstance(failure, BaseException) else TypeError):
            member.process(handle)
        with pytest.raises(sennit.Replaced):
            member.commit()
        member.process(handle)
    assert [entry.data for entry in session.read(shard)] == [b"A", b"B", b"C"]
    assert client.describe_group(f"billing-{shard}").lag_entries == 0


def test_a_cancelled_handler_gets_its_batch_again(cluster, orders, shard):
    async def main():
        session, begun, got = (await sennit.aio.connect(cluster.file)).session(), asyncio.Event(), []

        async def hang(_):
            begun.set()
            await asyncio.Event().wait()

        async def keep(batch):
            got.extend(entry.data for entry in batch)

        async with await session.join_group(f"billing-{shard}", orders, follow=False) as member:
            task = asyncio.create_task(member.process(hang))
            await begun.wait()
            task.cancel()
            await asyncio.wait([task])
            await member.process_batches(keep, limit=2)
        return got

    assert asyncio.run(main()) == [b"a", b"b", b"c"]
    assert cluster.connect().describe_group(f"billing-{shard}").lag_entries == 0


def test_a_group_reads_several_topics_in_causal_order(client, orders, shard):
    session, name, payments = client.session(), f"both-{shard}", client.create_topic(f"payments-{shard}", 2)
    for topic, data in [(payments, "d"), (orders, "e"), (payments, "f")]:
        session.append(topic, data)
    with session.join_group(name, [payments, orders], follow=False) as member:
        assert b"".join(entry.data for entry in member if entry.data >= b"d") == b"def"
    described = client.describe_group(name)
    assert (described.topic, described.lag_entries, len(described.shards)) == (f"{orders.name},{payments.name}", 6, 3)
    with pytest.raises(sennit.GroupError, match="1 to 32 topics"):
        session.join_group(name, [])


def test_an_operator_skips_an_entry_and_resets_the_group(client, orders, shard):
    name = f"steered-{shard}"
    with client.session().join_group(name, orders, follow=False) as member:
        stamps = [str(entry.stamp) for entry in member]
        described = client.describe_group(name)
        assert described.next == {f"{orders.name}/0": stamps[:1]} and "pid" in described.hosts[member.id]
    assert client.skip_entry(name, stamps[1])
    with client.session().join_group(name, orders, follow=False) as member:
        assert [entry.data for entry in member] == [b"a", b"c"]
        member.commit()
    assert not client.skip_entry(name, stamps[1])
    client.reset_group(name, stamps[1])
    assert [entry.data for entry in client.session().read(orders, start=client.describe_group(name).bookmark)] == [b"b", b"c"]


def test_a_replaced_member_commits_nothing(client, orders, shard):
    session, name = client.session(), f"billing-{shard}"
    with session.join_group(name, orders, max_idle=0.1) as stuck:
        next(stuck)
        with session.join_group(name, orders) as heir:
            assert heir.batch(timeout=30)[0].data == b"a"
            with pytest.raises(sennit.Replaced) as raised:
                stuck.commit_with(shard, "stale")
    assert raised.value.retryable and list(session.read(shard)) == []


def test_mistakes_are_named(client, orders, shard):
    session = client.session()
    with pytest.raises(ValueError, match="does not begin with a dot"):
        session.join_group(".7up", orders)
    with pytest.raises(sennit.GroupError, match="no group called"):
        client.describe_group("nobody")
    with session.join_group(f"billing-{shard}", orders) as member, pytest.raises(sennit.GroupError, match="needs an entry"):
        member.commit_with(shard, "early")


def test_asyncio_has_the_same_calls(cluster, orders, shard):
    async def main():
        client = await sennit.aio.connect(cluster.file)
        async with await client.session().join_group(f"billing-{shard}", orders, follow=False) as member:
            async for order in member:
                await member.commit_with(shard, order.data.upper())
        assert (await client.describe_group(f"billing-{shard}")).lag_entries == 0
        assert [entry.data async for entry in await client.session().read(shard)] == [b"A", b"B", b"C"]

    asyncio.run(main())


def test_a_group_keeps_its_order_and_its_region(client, orders, shard):
    session, name = client.session(), f"billing-{shard}"
    with session.join_group(name, orders) as first, session.join_group(name, orders) as second:
        assert (first.standing_by, second.standing_by) == (None, "every shard is with another member")
        with pytest.raises(sennit.GroupError, match="keeps the order `causal`"):
            session.join_group(name, orders, order="per-key")
    with pytest.raises(ValueError, match="per-key"):
        session.join_group(name, orders, order="any")
    group = client.describe_group(name)
    assert (group.order, group.home, group.repeated) == ("causal", group.region, [])
    client.move_group(name, every_region=True)
    assert client.describe_group(name).home is None

    with session.join_group(f"shared-{shard}", orders, order="per-key"), session.join_group(f"shared-{shard}", orders):
        assert client.describe_group(f"shared-{shard}").order == "per-key"


def test_each_call_of_process_goes_on_to_the_present_end(cluster, session, shard):
    orders, handled = cluster.connect().create_topic(f"rounds-{shard}", 2), []
    with session.join_group(f"rounds-{shard}", orders, follow=False) as member:
        for order in [b"a", b"b", b"c"]:
            session.append(orders, order)
            member.process(lambda entry: handled.append(entry.data))
            assert handled.pop() == order and not handled
