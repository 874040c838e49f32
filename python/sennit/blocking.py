"""The blocking client. Threads may share a client or a session, and Ctrl-C interrupts any wait."""

from __future__ import annotations

import json
from collections.abc import Callable, Iterable, Iterator
from typing import Literal

from . import _base
from ._base import Data, GroupStatus, Guards, Headers, Output, Path, Shards, Start, State, Tags, TopicSize
from ._native import Entry, Snapshot, Stamp, Topic, TopicKey
from .errors import SennitError


def connect(
    cluster: Path | None = None,
    *,
    region: str | None = None,
    token: str | None = None,
    timeout: float = 30,
    connect_timeout: float = 5,
) -> Client:
    """Connects to one region: by default that of the URL's first node. If a cluster file has several, name one,
    unless it is that of `sennit dev`.

    `cluster` is a URL such as "sennit://10.0.1.1:7400?authority=authority.pem", or a cluster file. It is by
    default $SENNIT_CLUSTER, else .sennit/cluster.toml. `token` is by default $SENNIT_TOKEN. `timeout` is how
    many seconds an append, or any other request, may take.
    """
    return Client(_base.connect(cluster, region, token, timeout, connect_timeout).wait())


class Client(_base.Client):
    """Connections to one region. They close once it, and all that was made from it, are gone."""

    def session(self) -> Session:
        """A session that has seen nothing yet. It is cheap: make one for each user or request."""
        return Session(self._native.session())

    def create_topic(self, name: str, shards: int, retain: _base.Retain | None = None) -> Topic:
        """Creates a topic, unless it exists with this many shards and this retention. Raises TopicError.

        `retain` is an age such as "30d", or "forever", which means until it is trimmed. Without it the cluster's applies.
        """
        return self._native.create_topic(name, shards, _base.retain_text(retain)).wait()

    def set_retention(self, name: str, retain: _base.Retain) -> Topic:
        """Changes how long a topic keeps entries, in every region. "default" is the cluster's retention.

        A longer one takes effect here at once, but raises TopicError until every other region has heard of it.
        """
        return self._native.set_retention(name, _base.retain_text(retain)).wait()

    def describe_topic(self, name: str) -> Topic:
        """Like `topic`, but it never answers from memory, and so has the present retention."""
        return self._native.describe_topic(name).wait()

    def topic(self, name: str) -> Topic:
        """Looks a topic up, or raises UnknownTopic."""
        return self._native.topic(name).wait()

    def topics(self) -> list[Topic]:
        """Every topic that this region knows of, by name."""
        return self._native.topics().wait()

    def resize_topic(self, name: str, shards: int) -> Topic:
        """Raises a topic's count of shards to a multiple, in every region. Each key keeps its order and its guards."""
        return self._native.resize_topic(name, shards).wait()

    def delete_topic(self, name: str, *, force: bool = False) -> None:
        """Deletes a topic and all of its entries, in every region. Its name is free once they have all heard.

        It fails unless every region answers first. With `force`, all that a silent one appends to the topic until it hears is lost.
        """
        self._native.delete_topic(name, force).wait()

    def topic_size(self, topic: Topic) -> TopicSize:
        """How large and how busy a topic is in this region."""
        return TopicSize(*self._native.topic_size(topic).wait())

    def groups(self) -> list[str]:
        """The name of every consumer group that this region knows of."""
        return self._native.groups().wait()

    def describe_group(self, name: str) -> GroupStatus:
        """A group's members and lag in this region. Raises GroupError."""
        return GroupStatus(**self._native.describe_group(name).wait())

    def move_group(self, name: str, *, force: bool = False, every_region: bool = False) -> None:
        """Makes this region the one that a group works in, or lets it run in every region. Raises GroupError.

        With `force` it does not wait for the old region, so entries may be done twice.
        """
        self._native.move_group(name, force, every_region).wait()

    def reset_group(self, name: str, to: Start) -> None:
        """Moves all of a group's places to where a read from `to` would start. This must be its home region."""
        self._native.reset_group(name, _base.start_text(to)).wait()

    def skip_entry(self, name: str, stamp: Stamp | str) -> bool:
        """Has a group pass over one entry. Returns False if it has committed the entry already."""
        return self._native.skip_entry(name, str(stamp)).wait()

    def delete_group(self, name: str) -> None:
        """Forgets the places of a group that has no live member. The next to join creates it anew, at its `start`."""
        self._native.delete_group(name).wait()

    def snapshots(self) -> list[str]:
        """Every name that a snapshot has been begun under, as far as this region knows."""
        return self._native.snapshots().wait()

    def writer(self, name: str) -> Writer:
        """Opens a named writer, and fences all who opened that name in this region before."""
        return Writer(self._native.writer(name, None).wait())

    def take_over_writer(self, name: str, committed_through: int) -> Writer:
        """Like `writer`, and makes this token in this region the name's owner for good.

        Call it once, after a restore or to move a writer to another token or region. You vouch that the earlier owner
        has stopped, and that it committed all numbers up to `committed_through` and no others. It is not fenced.
        """
        return Writer(self._native.writer(name, committed_through).wait())


class Session(_base.Session):
    """What it appends comes, in every region, after all that it has read or had acknowledged."""

    def append(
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
        """Appends to one shard, or atomically to up to 16, and returns once that is durable.

        Without an `idempotency_key` it raises Refused or OutcomeUnknown. With one from `Client.new_key`, the entry is
        appended once however often this is repeated, and it raises KeyReused or OutcomeUnknown. After Ctrl-C the outcome is unknown.

        In a Topic, `key` picks the shard. Only an entry of a topic can have a key or `headers`.

        `tag` is one or several names for what the entry changes. With a bookmark as `unless_changed`, it raises
        Conflict if an entry of this region with one of those tags, or one in `guard`, follows the bookmark.
        A name is on all of the entry's shards, and `(shard, name)` on one. The bookmark must have those shards.
        """
        pending = self.submit(
            shards,
            data,
            key=key,
            headers=headers,
            idempotency_key=idempotency_key,
            tag=tag,
            guard=guard,
            unless_changed=unless_changed,
        )
        return pending.result()

    def submit(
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
        return Pending(task.wait())

    def read(
        self,
        shards: Shards,
        *,
        start: Start | None = None,
        last: int | None = None,
        follow: bool = False,
        only: bool = False,
    ) -> Reader:
        """Replays shards, merged in the region's order, to their present end or with `follow` for ever.

        `start` is "beginning", "oldest", "end", the Stamp of the first entry, a datetime, or the bookmark of an
        earlier reader of the same shards. In its place, `last` starts with the last so many entries.
        "beginning", the default, raises Trimmed if retention has dropped any entries; "oldest" takes what is left.
        It raises Trimmed too if that has holes, as it may in a region that was added or restored; "remains" does not.

        A key stands for its shards, with all of their entries. With `only` or `last`, a read of keys gives just the
        entries that named one of them, atomic ones included.
        """
        return Reader(self._native.read(shards, _base.start_text(start), last, follow, only).wait())

    def latest(self, key: TopicKey) -> Entry | None:
        """The last entry that named this key, or None if there has never been one.

        It searches back from the end, and raises ReadError if it comes to what is trimmed, or has gone too far.
        """
        with self.read(key, last=1, only=True) as reader:
            return next(reader, None)

    def join_group(
        self,
        name: str,
        topic: Topic | Iterable[Topic],
        *,
        start: Start | None = None,
        follow: bool = True,
        max_idle: float = 300,
        order: Literal["causal", "per-key"] | None = None,
    ) -> Member:
        """Joins the consumer group of this name, and creates it if there is none. It reads one topic, or several.

        `start` is as for `read`, and counts only if the group has no stored place. Without `follow`, the member's
        entries end with those of its shards. If it is not used for `max_idle` seconds, others take its shards.

        In order "causal", which a new group has by default, one member works and the others stand by. In order
        "per-key" they share the shards. Without `order`, a member takes its group's.
        """
        joining = self._native.join_group(name, _base.topic_list(topic), _base.start_text(start), follow, max_idle, order)
        return Member(joining.wait())

    def trim(self, shards: Shards, before: str) -> None:
        """Lets go of all that the bookmark's reader had of these shards, in this region only. Raises TrimError."""
        self._native.trim(shards, before).wait()

    def save_snapshot(self, name: str, bookmark: str, data: Data) -> Snapshot:
        """Stores `data` as the state that a reader had built at `bookmark`, which must cover that of the newest."""
        writer = self.begin_snapshot(name, bookmark)
        writer.write(data)
        return writer.finish()

    def begin_snapshot(self, name: str, bookmark: str) -> SnapshotWriter:
        """Like `save_snapshot`, for data that comes a piece at a time."""
        return SnapshotWriter(self._native.begin_snapshot(name, bookmark).wait())

    def describe_snapshot(self, name: str) -> Snapshot | None:
        """This region's newest snapshot of this name, if it has one."""
        return self._native.describe_snapshot(name).wait()

    def load_snapshot(self, name: str) -> SnapshotReader | None:
        """Begins to read the newest snapshot, if there is one."""
        reader = self._native.load_snapshot(name).wait()
        return None if reader is None else SnapshotReader(reader)

    def trim_behind_snapshot(self, name: str, shards: Shards) -> Snapshot | None:
        """In this region, trims these shards behind the newest snapshot, but not past their groups. Returns that snapshot.

        Its `left_for` names the groups that the trim stopped at. If it cannot tell what they need, it raises SnapshotError.
        """
        return self._native.trim_behind_snapshot(name, shards).wait()

    def state_machine(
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
        """Restores the newest snapshot called `name`, or else a copy of `initial`, and applies the rest of the topic.

        `apply` changes the state in place. If it raises, so does the call, and the next call restores again.
        A snapshot is saved in the background after `snapshot_every` entries or more, and with None never.
        With `trim`, the topic is trimmed in this region behind older snapshots, for all of its readers.

        In a cluster of several regions, updates are refused unless every replica that makes them declares one of these:
        `home`, the only region that makes any; `owner`, which names the only region for a key, given the state and the
        key; or `commutes`, if concurrent updates give the same state in any order, and rely on nothing that another changes.
        """
        application, declaration = (initial, apply, encode, decode), (home, commutes, owner)
        return StateMachine(self._native.state_machine(name, topic, application, snapshot_every, trim, declaration).wait())

    def follow(self, context: str) -> None:
        """Takes on a context from any session in any region, waiting until this region has all of it."""
        self._native.follow(context).wait()


class Writer(_base.Writer):
    """The one live holder of a name. The application numbers its appends, rising from 1.

    After one append fails, all later ones do. Open the name again, and repeat in order, under the same
    numbers and shards, those that `was_committed` denies.
    """

    def append(
        self, number: int, shards: Shards, data: Data, *, key: Data | None = None, headers: Headers | None = None
    ) -> Stamp:
        """Appends to one shard, or atomically to several. Raises Fenced, Refused or OutcomeUnknown."""
        return self.submit(number, shards, data, key=key, headers=headers).result()

    def submit(
        self, number: int, shards: Shards, data: Data, *, key: Data | None = None, headers: Headers | None = None
    ) -> Pending:
        """Begins an append, waiting only for room."""
        return Pending(self._native.submit(number, shards, data, key, _base.pairs(headers)).wait())

    def read(
        self,
        shards: Shards,
        *,
        start: Start | None = None,
        last: int | None = None,
        follow: bool = False,
        only: bool = False,
    ) -> Reader:
        """Reads as a session does. The writer's later appends come after what it gets."""
        return self.session().read(shards, start=start, last=last, follow=follow, only=only)

    def session(self) -> Session:
        """The session that shares this writer's context. Its own appends are not numbered or fenced."""
        return Session(self._native.session())


class Pending(_base.Pending):
    """An append under way. It goes ahead whether or not this is kept, for as long as the process lives."""

    __slots__ = ()

    def result(self, timeout: float | None = None) -> Stamp:
        """Waits for the stamp, or raises Refused or OutcomeUnknown. After TimeoutError, ask again."""
        return self._native.outcome().wait(timeout)


# Ctrl-C can be raised after a native read has taken its entries, so each read puts them back (src/handout.rs).
# No helper may do that for it, since Ctrl-C can be raised as the helper returns too.
# A signal's handler can run at that point as well, so until a read has returned, nothing may count its entries as given.
class Reader(_base.Reader):
    """An iterator of entries. It fetches only a bounded way ahead, and ends at an error that is not retryable."""

    def __iter__(self) -> Reader:
        return self

    def __next__(self) -> Entry:
        task = self._native.take(False)
        self._is_reading = True
        try:
            for entry in task.wait():
                return entry
        except SennitError:
            raise
        except BaseException:
            self._native.put_back(task)
            raise
        finally:
            self._is_reading = False
        raise StopIteration

    def batch(self, timeout: float | None = None) -> list[Entry]:
        """Waits for an entry, and returns all that are ready: none at the end. TimeoutError loses nothing."""
        task = self._native.take(True)
        self._is_reading = True
        try:
            return task.wait(timeout)
        except SennitError:
            raise
        except BaseException:
            self._native.put_back(task)
            raise
        finally:
            self._is_reading = False


class Member(_base.Member):
    """A member of a consumer group, and an iterator of its shards' entries.

    `process` handles failures for you. If you iterate instead, then after an error that is `retryable`, such as
    Replaced, discard all work since the last commit, and read on.
    The next commit covers every entry that it has returned, so call `rewind` if you drop work for any other reason.
    """

    _is_reading = False

    def _check_not_reading(self) -> None:
        if self._is_reading:
            raise RuntimeError("another thread or task is waiting on this object")

    def process(self, handler: Callable[[Entry], Output | None]) -> None:
        """Gives each entry to `handler`, and then commits it, with the Output that the handler returns if there is one.

        It begins at the stored place, and ends when the member's entries do. If the handler raises, this rewinds and raises
        that, so the entry comes again. After the member's own retryable errors it goes on by itself, and the handler
        may get an entry again. Only one of its outputs is stored.

        Until it ends, any other read, commit or `process` of this member raises RuntimeError.
        """
        self.process_batches(lambda entries: handler(entries[0]), limit=1)

    def process_batches(self, handler: Callable[[list[Entry]], Output | None], *, limit: int = 1000) -> None:
        """Like `process`, with one call and one commit for up to `limit` entries."""
        with self._native.processing():
            try:
                while entries := self._native.begin_work(limit).wait():
                    self._native.finish_work(_base.output_fields(handler(entries))).wait()
            except BaseException:
                self.rewind()
                raise

    def __iter__(self) -> Member:
        return self

    def __next__(self) -> Entry:
        task = self._native.take(1)
        self._is_reading = True
        try:
            for entry in task.wait():
                return entry
        except SennitError:
            raise
        except BaseException:
            self._native.put_back(task)
            raise
        finally:
            self._is_reading = False
        raise StopIteration

    def batch(self, timeout: float | None = None, *, limit: int = 1000) -> list[Entry]:
        """Waits for an entry, and returns up to `limit` that are ready: none at the end."""
        task = self._native.take(limit)
        self._is_reading = True
        try:
            return task.wait(timeout)
        except SennitError:
            raise
        except BaseException:
            self._native.put_back(task)
            raise
        finally:
            self._is_reading = False

    def commit(self) -> None:
        """Stores the place after every entry that it has returned. If this fails, they come again."""
        self._check_not_reading()
        self._native.commit().wait()

    def commit_with(
        self, shards: Shards, data: Data, *, key: Data | None = None, headers: Headers | None = None
    ) -> Stamp:
        """Appends a result and commits, in one atomic append. So each entry counts in exactly one result."""
        self._check_not_reading()
        self._native.expect_result()
        try:
            return self._native.commit_with(shards, data, key, _base.pairs(headers)).wait()
        except Exception:
            self.rewind()
            raise

    def leave(self) -> None:
        """Hands its shards to the other members at once. It commits nothing."""
        self._native.leave().wait()

    def __enter__(self) -> Member:
        return self

    def __exit__(self, *exception: object) -> None:
        self.leave()


class SnapshotWriter(_base.SnapshotWriter):
    """A snapshot that is being saved. It is never found unless `finish` is called."""

    def write(self, data: Data) -> None:
        """Adds data, waiting only for room. Once this has raised anything, the snapshot cannot be finished."""
        self._check_whole()
        self._is_broken = True
        self._native.write(data).wait()
        self._is_broken = False

    def finish(self) -> Snapshot:
        """Makes it visible, once all of it is durable. Raises Superseded if this region has saved another meanwhile."""
        self._check_whole()
        return self._native.finish().wait()


class SnapshotReader(_base.SnapshotReader):
    """An iterator of a snapshot's pieces. The last comes only if the whole has its checksum.

    It raises Superseded if the snapshot is trimmed meanwhile.
    """

    def __iter__(self) -> Iterator[bytes]:
        with self._breaks_on_error():
            while (piece := self._native.take().wait()) is not None:
                yield piece

    def read_to_end(self) -> bytes:
        with self._breaks_on_error():
            return b"".join(self)


class StateMachine(_base.StateMachine[State]):
    """One replica of some state, which changes only during calls. Threads' updates of different keys run together."""

    def catch_up(self) -> State:
        """Applies all that was acknowledged in the region before this call."""
        self._native.catch_up().wait()
        return self.state

    def follow(self, timeout: float | None = None) -> State:
        """Waits for more entries, and applies them. TimeoutError loses none."""
        self._native.follow().wait(timeout)
        return self.state

    def update(self, keys: Data | Iterable[Data], decide: Callable[[State], Data | None]) -> Stamp | None:
        """Catches up, asks `decide` for an entry, and appends that unless one of `keys` has changed meanwhile.

        If one has, it catches up and asks again. `decide` must not change the state. To append nothing, it returns
        None, and so does this, or it raises. `keys` must name all that it relies on. It raises NotOwner if another
        region must decide. At most one entry is appended. After OutcomeUnknown, Ctrl-C or an exception from `apply` or
        `decode`, that one may have been.
        """
        return self._native.update(_base.key_list(keys), decide).wait()

    def save_snapshot(self) -> Snapshot:
        """Catches up, and saves a snapshot now. With `trim`, it also trims behind that one."""
        return self._native.save_snapshot().wait()
