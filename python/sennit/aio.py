"""The asyncio client: the calls of `sennit.blocking`, awaited.

Cancelling a read loses no entry, and cancelling `submit` submits nothing. Cancelling `append` leaves its
outcome unknown, whereas a `Pending` can be awaited again.
"""

from __future__ import annotations

import asyncio
import json
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Generator, Iterable
from typing import Any, Literal, TypeVar
from weakref import WeakKeyDictionary

from . import _base
from ._base import Data, GroupStatus, Guards, Headers, Output, Path, Shards, Start, State, Tags, TopicSize
from ._native import Bell, Entry, Snapshot, Stamp, Task, Topic, TopicKey
from .errors import SennitError

__all__ = [
    "Client",
    "Member",
    "Pending",
    "Reader",
    "Session",
    "SnapshotReader",
    "SnapshotWriter",
    "StateMachine",
    "Writer",
    "connect",
]

_T = TypeVar("_T")


async def connect(
    cluster: Path | None = None,
    *,
    region: str | None = None,
    token: str | None = None,
    timeout: float = 30,
    connect_timeout: float = 5,
) -> Client:
    """Connects to one region, as `sennit.connect` does."""
    return Client(await _finish(_base.connect(cluster, region, token, timeout, connect_timeout)))


class Client(_base.Client):
    """Connections to one region. They close once it, and all that was made from it, are gone."""

    def session(self) -> Session:
        """A session that has seen nothing yet. It is cheap: make one for each user or request."""
        return Session(self._native.session())

    async def create_topic(self, name: str, shards: int, retain: _base.Retain | None = None) -> Topic:
        """Creates a topic, unless it exists with this many shards and this retention. Raises TopicError.

        `retain` is an age such as "30d", or "forever", which means until it is trimmed. Without it the cluster's applies.
        """
        return await _finish(self._native.create_topic(name, shards, _base.retain_text(retain)))

    async def set_retention(self, name: str, retain: _base.Retain) -> Topic:
        """Changes how long a topic keeps entries, in every region. "default" is the cluster's retention.

        A longer one takes effect here at once, but raises TopicError until every other region has heard of it.
        """
        return await _finish(self._native.set_retention(name, _base.retain_text(retain)))

    async def describe_topic(self, name: str) -> Topic:
        """Like `topic`, but it never answers from memory, and so has the present retention."""
        return await _finish(self._native.describe_topic(name))

    async def topic(self, name: str) -> Topic:
        """Looks a topic up, or raises UnknownTopic."""
        return await _finish(self._native.topic(name))

    async def topics(self) -> list[Topic]:
        """Every topic that this region knows of, by name."""
        return await _finish(self._native.topics())

    async def resize_topic(self, name: str, shards: int) -> Topic:
        """Raises a topic's count of shards to a multiple, in every region. Each key keeps its order and its guards."""
        return await _finish(self._native.resize_topic(name, shards))

    async def delete_topic(self, name: str, *, force: bool = False) -> None:
        """Deletes a topic and all of its entries, in every region. Its name is free once they have all heard.

        It fails unless every region answers first. With `force`, all that a silent one appends to the topic until it hears is lost.
        """
        await _finish(self._native.delete_topic(name, force))

    async def topic_size(self, topic: Topic) -> TopicSize:
        """How large and how busy a topic is in this region."""
        return TopicSize(*await _finish(self._native.topic_size(topic)))

    async def groups(self) -> list[str]:
        """The name of every consumer group that this region knows of."""
        return await _finish(self._native.groups())

    async def describe_group(self, name: str) -> GroupStatus:
        """A group's members and lag in this region. Raises GroupError."""
        return GroupStatus(**await _finish(self._native.describe_group(name)))

    async def move_group(self, name: str, *, force: bool = False, every_region: bool = False) -> None:
        """Makes this region the one that a group works in, or lets it run in every region. Raises GroupError.

        With `force` it does not wait for the old region, so entries may be done twice.
        """
        await _finish(self._native.move_group(name, force, every_region))

    async def reset_group(self, name: str, to: Start) -> None:
        """Moves all of a group's places to where a read from `to` would start. This must be its home region."""
        await _finish(self._native.reset_group(name, _base.start_text(to)))

    async def skip_entry(self, name: str, stamp: Stamp | str) -> bool:
        """Has a group pass over one entry. Returns False if it has committed the entry already."""
        return await _finish(self._native.skip_entry(name, str(stamp)))

    async def delete_group(self, name: str) -> None:
        """Forgets the places of a group that has no live member. The next to join creates it anew, at its `start`."""
        await _finish(self._native.delete_group(name))

    async def snapshots(self) -> list[str]:
        """Every name that a snapshot has been begun under, as far as this region knows."""
        return await _finish(self._native.snapshots())

    async def writer(self, name: str) -> Writer:
        """Opens a named writer, and fences all who opened that name in this region before."""
        return Writer(await _finish(self._native.writer(name, None)))

    async def take_over_writer(self, name: str, committed_through: int) -> Writer:
        """Like `writer`, and makes this token in this region the name's owner for good.

        Call it once, after a restore or to move a writer to another token or region. You vouch that the earlier owner
        has stopped, and that it committed all numbers up to `committed_through` and no others. It is not fenced.
        """
        return Writer(await _finish(self._native.writer(name, committed_through)))


class Session(_base.Session):
    """What it appends comes, in every region, after all that it has read or had acknowledged."""

    async def append(
        self,
        shards: Shards,
        data: Data,
        *,
        key: Data | None = None,
        headers: Headers | None = None,
        idempotency_key: str | None = None,
        tag: Tags | None = None,
        guard: Guards | None = None,
        unless_changed: str | None = None,
    ) -> Stamp:
        """Appends to one shard, or atomically to up to 16.

        Without an `idempotency_key` it raises Refused or OutcomeUnknown, and with one KeyReused or OutcomeUnknown.
        For `tag`, `guard` and `unless_changed`, see `sennit.Session.append`.
        """
        pending = await self.submit(
            shards,
            data,
            key=key,
            headers=headers,
            idempotency_key=idempotency_key,
            tag=tag,
            guard=guard,
            unless_changed=unless_changed,
        )
        return await pending

    async def submit(
        self,
        shards: Shards,
        data: Data,
        *,
        key: Data | None = None,
        headers: Headers | None = None,
        idempotency_key: str | None = None,
        tag: Tags | None = None,
        guard: Guards | None = None,
        unless_changed: str | None = None,
    ) -> Pending:
        """Begins an append, waiting only for room.

        Single-shard entries keep the order in which their calls began, without tags or idempotency keys.
        """
        task = self._native.submit(shards, data, key, _base.pairs(headers), idempotency_key, tag, guard, unless_changed)
        # Most submits, and most outcomes in a pipeline, need no wait. Skipping `_finish` saves much of their cost.
        return Pending(ready[0] if (ready := task.peek()) else await _finish(task))

    async def read(
        self,
        shards: Shards,
        *,
        start: Start | None = None,
        last: int | None = None,
        follow: bool = False,
        only: bool = False,
    ) -> Reader:
        """Replays shards and topics, to their end or for ever. For `start` and `last`, see `sennit.Session.read`."""
        return Reader(await _finish(self._native.read(shards, _base.start_text(start), last, follow, only)))

    async def latest(self, key: TopicKey) -> Entry | None:
        """The last entry that named this key, or None if there has never been one. See `sennit.Session.latest`."""
        with await self.read(key, last=1, only=True) as reader:
            return await anext(reader, None)

    async def join_group(
        self,
        name: str,
        topic: Topic | Iterable[Topic],
        *,
        start: Start | None = None,
        follow: bool = True,
        max_idle: float = 300,
        order: Literal["causal", "per-key"] | None = None,
    ) -> Member:
        """Joins a consumer group. See `sennit.Session.join_group`."""
        joining = self._native.join_group(name, _base.topic_list(topic), _base.start_text(start), follow, max_idle, order)
        return Member(await _finish(joining))

    async def trim(self, shards: Shards, before: str) -> None:
        """Lets go of all that the bookmark's reader had of these shards, in this region only. Raises TrimError."""
        await _finish(self._native.trim(shards, before))

    async def save_snapshot(self, name: str, bookmark: str, data: Data) -> Snapshot:
        """Stores `data` as the state that a reader had built at `bookmark`, which must cover that of the newest."""
        writer = await self.begin_snapshot(name, bookmark)
        await writer.write(data)
        return await writer.finish()

    async def begin_snapshot(self, name: str, bookmark: str) -> SnapshotWriter:
        """Like `save_snapshot`, for data that comes a piece at a time."""
        return SnapshotWriter(await _finish(self._native.begin_snapshot(name, bookmark)))

    async def describe_snapshot(self, name: str) -> Snapshot | None:
        """This region's newest snapshot of this name, if it has one."""
        return await _finish(self._native.describe_snapshot(name))

    async def load_snapshot(self, name: str) -> SnapshotReader | None:
        """Begins to read the newest snapshot, if there is one."""
        reader = await _finish(self._native.load_snapshot(name))
        return None if reader is None else SnapshotReader(reader)

    async def trim_behind_snapshot(self, name: str, shards: Shards) -> Snapshot | None:
        """In this region, trims these shards behind the newest snapshot, but not past their groups. Returns that snapshot.

        Its `left_for` names the groups that the trim stopped at. If it cannot tell what they need, it raises SnapshotError.
        """
        return await _finish(self._native.trim_behind_snapshot(name, shards))

    async def state_machine(
        self,
        name: str,
        topic: Topic,
        initial: State,
        apply: Callable[[State, Entry], None],
        *,
        home: str | None = None,
        commutes: bool = False,
        owner: Callable[[State, bytes], str] | None = None,
        snapshot_every: int | None = 10_000,
        trim: bool = False,
        encode: Callable[[State], Data] = _base.to_json,
        decode: Callable[[bytes], State] = json.loads,
    ) -> StateMachine[State]:
        """Restores some state, and applies the rest of the topic. See `sennit.Session.state_machine`."""
        application, declaration = (initial, apply, encode, decode), (home, commutes, owner)
        return StateMachine(await _finish(self._native.state_machine(name, topic, application, snapshot_every, trim, declaration)))

    async def follow(self, context: str) -> None:
        """Takes on a context from any session in any region, waiting until this region has all of it."""
        await _finish(self._native.follow(context))


class Writer(_base.Writer):
    """The one live holder of a name. See `sennit.Writer`."""

    async def append(
        self, number: int, shards: Shards, data: Data, *, key: Data | None = None, headers: Headers | None = None
    ) -> Stamp:
        """Appends to one shard, or atomically to several. Raises Fenced, Refused or OutcomeUnknown."""
        return await (await self.submit(number, shards, data, key=key, headers=headers))

    async def submit(
        self, number: int, shards: Shards, data: Data, *, key: Data | None = None, headers: Headers | None = None
    ) -> Pending:
        """Begins an append, waiting only for room."""
        return Pending(await _finish(self._native.submit(number, shards, data, key, _base.pairs(headers))))

    async def read(
        self,
        shards: Shards,
        *,
        start: Start | None = None,
        last: int | None = None,
        follow: bool = False,
        only: bool = False,
    ) -> Reader:
        """Reads as a session does. The writer's later appends come after what it gets."""
        return await self.session().read(shards, start=start, last=last, follow=follow, only=only)

    def session(self) -> Session:
        """The session that shares this writer's context. Its own appends are not numbered or fenced."""
        return Session(self._native.session())


class Pending(_base.Pending):
    """An append under way. Awaiting it gives the stamp, or raises Refused or OutcomeUnknown."""

    __slots__ = ()

    def __await__(self) -> Generator[Any, None, Stamp]:
        task = self._native.outcome()
        return ready[0] if (ready := task.peek()) else (yield from _finish(task).__await__())


# Each read puts back what Ctrl-C keeps it from returning, as in `sennit.blocking`.
class Reader(_base.Reader):
    """An asynchronous iterator of entries. It ends at an error that is not retryable."""

    def __aiter__(self) -> Reader:
        return self

    async def __anext__(self) -> Entry:
        task = self._native.take(False)
        try:
            for entry in await _finish(task):
                return entry
        except SennitError:
            raise
        except BaseException:
            self._native.put_back(task)
            raise
        raise StopAsyncIteration

    async def batch(self) -> list[Entry]:
        """Waits for an entry, and returns all that are ready: none at the end."""
        task = self._native.take(True)
        try:
            return await _finish(task)
        except SennitError:
            raise
        except BaseException:
            self._native.put_back(task)
            raise


class Member(_base.Member):
    """A member of a consumer group, and an asynchronous iterator of its shards' entries.

    `process` handles failures for you. If you iterate instead, then after an error that is `retryable`, such as
    Replaced, discard all work since the last commit, and read on.
    The next commit covers every entry that it has returned, so call `rewind` if you drop work for any other reason.
    """

    async def process(self, handler: Callable[[Entry], Awaitable[Output | None]]) -> None:
        """Awaits `handler` for each entry, and commits it. See `sennit.Member.process`. Cancelling this rewinds too."""
        await self.process_batches(lambda entries: handler(entries[0]), limit=1)

    async def process_batches(self, handler: Callable[[list[Entry]], Awaitable[Output | None]], *, limit: int = 1000) -> None:
        """Like `process`, with one call and one commit for up to `limit` entries."""
        with self._native.processing():
            try:
                while entries := await _finish(self._native.begin_work(limit)):
                    await _finish(self._native.finish_work(_base.output_fields(await handler(entries))))
            except BaseException:
                self.rewind()
                raise

    def __aiter__(self) -> Member:
        return self

    async def __anext__(self) -> Entry:
        task = self._native.take(1)
        try:
            for entry in await _finish(task):
                return entry
        except SennitError:
            raise
        except BaseException:
            self._native.put_back(task)
            raise
        raise StopAsyncIteration

    async def batch(self, *, limit: int = 1000) -> list[Entry]:
        """Waits for an entry, and returns up to `limit` that are ready: none at the end."""
        task = self._native.take(limit)
        try:
            return await _finish(task)
        except SennitError:
            raise
        except BaseException:
            self._native.put_back(task)
            raise

    async def commit(self) -> None:
        """Stores the place after every entry that it has returned. If this fails, they come again."""
        await _finish(self._native.commit())

    def commit_with(
        self, shards: Shards, data: Data, *, key: Data | None = None, headers: Headers | None = None
    ) -> Coroutine[Any, Any, Stamp]:
        """Appends a result and commits, in one atomic append. So each entry counts in exactly one result."""

        async def commit() -> Stamp:
            try:
                return await _finish(self._native.commit_with(shards, data, key, _base.pairs(headers)))
            except Exception:
                self.rewind()
                raise

        # This is outside the coroutine, which may be cancelled before it begins.
        self._native.expect_result()
        return commit()

    async def leave(self) -> None:
        """Hands its shards to the other members at once. It commits nothing."""
        await _finish(self._native.leave())

    async def __aenter__(self) -> Member:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.leave()


class SnapshotWriter(_base.SnapshotWriter):
    """A snapshot that is being saved. It is never found unless `finish` is called."""

    async def write(self, data: Data) -> None:
        """Adds data, waiting only for room. Once this has raised anything, the snapshot cannot be finished."""
        self._check_whole()
        self._is_broken = True
        await _finish(self._native.write(data))
        self._is_broken = False

    async def finish(self) -> Snapshot:
        """Makes it visible, once all of it is durable. Raises Superseded if this region has saved another meanwhile."""
        self._check_whole()
        return await _finish(self._native.finish())


class SnapshotReader(_base.SnapshotReader):
    """An iterator of a snapshot's pieces. The last comes only if the whole has its checksum.

    It raises Superseded if the snapshot is trimmed meanwhile.
    """

    async def __aiter__(self) -> AsyncIterator[bytes]:
        with self._breaks_on_error():
            while (piece := await _finish(self._native.take())) is not None:
                yield piece

    async def read_to_end(self) -> bytes:
        with self._breaks_on_error():
            return b"".join([piece async for piece in self])


class StateMachine(_base.StateMachine[State]):
    """One replica of some state, which changes only during calls. Tasks' updates of different keys run together."""

    async def catch_up(self) -> State:
        """Applies all that was acknowledged in the region before this call."""
        await _finish(self._native.catch_up())
        return self.state

    async def follow(self) -> State:
        """Waits for more entries, and applies them. Cancelling it loses none."""
        await _finish(self._native.follow())
        return self.state

    async def update(self, keys: Data | Iterable[Data], decide: Callable[[State], Data | None]) -> Stamp | None:
        """Reads, checks and appends. See `sennit.StateMachine.update`. `decide` is a plain function."""
        return await _finish(self._native.update(_base.key_list(keys), decide))

    async def save_snapshot(self) -> Snapshot:
        """Catches up, and saves a snapshot now. With `trim`, it also trims behind that one."""
        return await _finish(self._native.save_snapshot())


class _Waiters:
    """The coroutines of one event loop that wait on native tasks, and the bell that wakes them."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.bell = Bell()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.bell.fileno(), self.wake)

    def wake(self) -> None:
        for number in self.bell.take_rung():
            future = self.futures.pop(number, None)
            if future is not None and not future.done():
                future.set_result(None)


_waiters: WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = WeakKeyDictionary()


async def _finish(task: Task[_T]) -> _T:
    loop, number = asyncio.get_running_loop(), id(task)
    waiters = _waiters.get(loop) or _waiters.setdefault(loop, _Waiters(loop))
    try:
        while (output := task.poll(waiters.bell, number)) is None:
            future = waiters.futures[number] = loop.create_future()
            await future
    except BaseException:
        task.cancel()
        waiters.futures.pop(number, None)
        raise
    return output[0]
