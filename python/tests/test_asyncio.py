"""Appending and reading under asyncio, and what cancelling does."""

import asyncio

import pytest

import sennit
import sennit.aio


@pytest.fixture
def client(cluster):
    # Each test then uses it on another event loop.
    return asyncio.run(sennit.aio.connect(cluster.file))


async def begun(awaitable):
    """A task that has run up to its first wait."""
    task = asyncio.ensure_future(awaitable)
    await asyncio.sleep(0)
    return task


async def cancel(task):
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


def test_concurrent_appends_reach_another_region(cluster, client, shard, other):
    async def scenario():
        session, writer = client.session(), await client.writer("asynchronous")
        appends = [session.append([shard, other][: 1 + number % 2], str(number)) for number in range(500)]
        stamps = await asyncio.gather(*appends, session.append(shard, "", idempotency_key="undated:k"), writer.append(1, other, ""))
        far = (await sennit.aio.connect(cluster.file, region="far")).session()
        await far.follow(session.context)
        await far.follow(writer.context)
        assert [entry.stamp async for entry in await far.read([shard, other])] == sorted(stamps)
        with pytest.raises(sennit.Refused):
            await session.append(400, "nowhere")

    asyncio.run(scenario())


def test_a_cancelled_read_loses_nothing(client, shard):
    async def scenario():
        session = client.session()
        reader = await session.read(shard, follow=True)
        for _ in range(20):
            waiting = await begun(anext(reader))
            waiting.cancel()
            stamp = await session.append(shard, "tick")
            # A cancellation takes effect when the loop next runs, and an append that is quickly answered never yields.
            await asyncio.wait([waiting])
            assert waiting.cancelled()
            assert [entry.stamp for entry in await reader.batch()] == [stamp]

    asyncio.run(scenario())


def test_a_reader_has_one_waiter_and_closing_it_frees_that_one(client, shard):
    async def scenario():
        with await client.session().read(shard, follow=True) as reader:
            waiting = await begun(reader.batch())
            with pytest.raises(RuntimeError, match="another thread or task"):
                await reader.batch()
        assert await waiting == []

    asyncio.run(scenario())


def test_a_cancelled_submit_appends_nothing_and_a_pending_outlives_its_waiters(cluster, client, shard):
    async def scenario():
        session, accepted = client.session(), []
        with cluster.frozen():
            while (submitting := await begun(session.submit(shard, bytes(1 << 20)))).done():
                accepted.append(submitting.result())
            await cancel(submitting)
            first, second, third = [await begun(accepted[0]) for _ in range(3)]
            await cancel(third)
        assert await first == await second
        stamps = [await pending for pending in accepted] + [await session.append(shard, "last")]
        assert [entry.stamp async for entry in await session.read(shard)] == stamps

    asyncio.run(scenario())
