"""All that never waits, and so is the same with and without asyncio."""

import json
import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import KW_ONLY, dataclass
from datetime import datetime, timedelta, timezone
from typing import Generic, Literal, TypeAlias, TypeVar

from . import _native
from ._native import Snapshot, Topic
from .errors import SnapshotError

Shard: TypeAlias = int | _native.TopicKey
Shards: TypeAlias = Shard | _native.Topic | Iterable[Shard | _native.Topic]
Data: TypeAlias = bytes | bytearray | memoryview | str
Tags: TypeAlias = str | tuple[Shard, str] | Iterable[str | tuple[Shard, str]]
Guards: TypeAlias = Tags
Headers: TypeAlias = Mapping[str, str]
Start: TypeAlias = str | _native.Stamp | datetime
Retain: TypeAlias = str | timedelta
Path: TypeAlias = str | os.PathLike[str]

State = TypeVar("State")
_Reader = TypeVar("_Reader", bound="Reader")


def connect(
    cluster: Path | None, region: str | None, token: str | None, timeout: float, connect_timeout: float
) -> _native.Task[_native.Client]:
    if cluster is None:
        cluster = os.environ.get("SENNIT_CLUSTER") or ".sennit/cluster.toml"
    if token is None:
        token = os.environ.get("SENNIT_TOKEN") or None
    return _native.connect(cluster, region, token, timeout, connect_timeout)


def pairs(headers: Headers | None) -> list[tuple[str, str]] | None:
    return None if headers is None else list(dict(headers).items())


def retain_text(retain: Retain | None) -> str:
    if isinstance(retain, timedelta):
        return f"{retain // timedelta(milliseconds=1)}ms"
    return "default" if retain is None else retain


def topic_list(topics: Topic | Iterable[Topic]) -> list[Topic]:
    return [topics] if isinstance(topics, Topic) else list(topics)


def start_text(start: Start | None) -> str | None:
    if isinstance(start, datetime):
        return start.astimezone(timezone.utc).isoformat()
    return str(start) if isinstance(start, _native.Stamp) else start


def key_list(keys: Data | Iterable[Data]) -> list[Data]:
    return [keys] if isinstance(keys, (bytes, bytearray, memoryview, str)) else list(keys)


def to_json(state: object) -> Data:
    """Refuses a state that JSON would change, since a restored replica could then differ from the rest."""
    text = json.dumps(state, separators=(",", ":"))
    if not _is_plain(state) or json.loads(text) != state:
        raise TypeError(
            "the state does not come back from JSON unchanged; use plain dicts with str keys and plain lists, "
            "each in one place only, or give encode and decode"
        )
    return text


def _is_plain(state: object) -> bool:
    """A subclass such as `Counter` equals what JSON makes of it, and so does a list that is in two places. Neither acts like it."""
    unvisited, seen = [state], set[int]()
    while unvisited:
        value = unvisited.pop()
        if value is None or type(value) in (str, int, float, bool):
            continue
        if id(value) in seen:
            return False
        seen.add(id(value))
        if type(value) is dict:
            unvisited += [*value, *value.values()]
        elif type(value) is list:
            unvisited += value
        else:
            return False
    return True


@dataclass(eq=False, repr=False)
class Client:
    _native: _native.Client

    @property
    def region(self) -> str:
        """The region that this client appends and reads in."""
        return self._native.region()

    @property
    def shards(self) -> range:
        """Every numbered shard of the cluster."""
        return range(self._native.shards())

    def shard_name(self, shard: int) -> str:
        """Such as "3" or "orders/2". A topic that this client has never looked up goes by its id."""
        return self._native.shard_name(shard)

    def new_key(self) -> str:
        """An idempotency key for one append. Store it before appending, and a restarted program can safely try again.

        It is remembered for ten minutes. A repeat that comes later, in another region or with another token raises
        OutcomeUnknown, and appends nothing. So may a first attempt, if it is over ten minutes after this call.

        The first call after the process has been frozen blocks for a round trip, to date the key, and for 5 s at most.
        """
        return self._native.new_key()


@dataclass(eq=False, repr=False)
class Session:
    _native: _native.Session

    @property
    def context(self) -> str:
        """All that the session has read or had acknowledged, for any other session to `follow`."""
        return self._native.context()


@dataclass(eq=False, repr=False)
class Writer:
    _native: _native.Writer

    @property
    def next_number(self) -> int:
        """One more than the highest number committed before this opening. There may be holes below it.

        It counts only this token's appends in this region since any restore, and a takeover's.
        """
        return self._native.next_number()

    def was_committed(self, number: int, shards: Shards) -> bool:
        """Whether the append that was last given this number and these shards was committed before this opening.

        Raises WriterError if that cannot be known: another token or region owns the name, the cluster has been
        restored, or the number is too old.
        """
        return self._native.was_committed(number, shards)

    @property
    def context(self) -> str:
        """What this opening has read or had acknowledged."""
        return self._native.context()


@dataclass(eq=False, repr=False, slots=True)
class Pending:
    _native: _native.Pending

    def done(self) -> bool:
        """Whether the append has its outcome."""
        return self._native.done()


@dataclass(eq=False, repr=False)
class Reader:
    _native: _native.Reader
    _is_reading = False

    @property
    def bookmark(self) -> str:
        """The place just after the last entry that was returned. It resumes in any region."""
        return self._native.bookmark(self._is_reading)

    def resume(self, *, follow: bool = False) -> None:
        """Goes on from the bookmark, to the present end or for ever, whether or not it had ended. Raises ValueError if it is closed.

        To know when a follower has caught up, read to the end, and then call this with `follow`.
        """
        self._native.resume(follow)

    def close(self) -> None:
        """Ends the reader, even for another thread or task that is waiting on it."""
        self._native.close()

    def __enter__(self: _Reader) -> _Reader:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


@dataclass(frozen=True)
class Output:
    """A handler's result, which is appended with the commit. It has the arguments of `Member.commit_with`."""

    shards: Shards
    data: Data
    _: KW_ONLY
    key: Data | None = None
    headers: Headers | None = None


def output_fields(returned: object) -> tuple[object, ...] | None:
    if isinstance(returned, Output):
        return returned.shards, returned.data, returned.key, pairs(returned.headers)
    if returned is not None:
        raise TypeError(f"a handler must return a sennit.Output or None, and not {type(returned).__name__}")
    return None


@dataclass(eq=False, repr=False)
class Member:
    _native: _native.Member

    @property
    def id(self) -> str:
        """As `describe_group` shows it. It changes after a commit whose outcome was unknown."""
        return self._native.id()

    @property
    def shards(self) -> tuple[int, ...]:
        """The shards that it owns, as far as it has heard."""
        return tuple(self._native.shards())

    @property
    def standing_by(self) -> str | None:
        """Why it gets no entries for now, such as "the group works in east". None if it has shards."""
        return self._native.standing_by()

    def rewind(self) -> None:
        """Goes back to the stored place, so that the entries since the last commit come again."""
        self._native.rewind()


@dataclass(eq=False, repr=False)
class SnapshotWriter:
    _native: _native.SnapshotWriter
    _is_broken: bool = False

    def _check_whole(self) -> None:
        """A write that raises may have added its data or not, and the checksum would pass either way."""
        if self._is_broken:
            raise SnapshotError("an earlier write of this snapshot failed or was interrupted; begin it again", True)


@dataclass(eq=False, repr=False)
class SnapshotReader:
    _native: _native.SnapshotReader
    _is_broken: bool = False

    @property
    def snapshot(self) -> Snapshot:
        """What is being loaded. Its bookmark is the place to read on from."""
        return self._native.snapshot()

    @contextmanager
    def _breaks_on_error(self) -> Iterator[None]:
        """A call that fails may have dropped pieces, and the rest alone would still pass the checksum."""
        if self._is_broken:
            raise SnapshotError("an earlier read of this snapshot failed or was interrupted; load it again", True)
        try:
            yield
        except BaseException as error:
            self._is_broken |= not isinstance(error, GeneratorExit)
            raise


@dataclass(eq=False, repr=False)
class StateMachine(Generic[State]):
    _native: _native.StateMachine

    @property
    def state(self) -> State:
        """The state as of the last call. Only `apply` may change it. A restore replaces it with another object."""
        state: State = self._native.state()
        return state


@dataclass(frozen=True)
class TopicSize:
    """A topic's size and rate in one region."""

    entries: int
    """How many are left."""
    bytes: int
    """Their size, as estimated from a sample."""
    appended: int
    """How many it has ever had."""
    entries_per_s: float
    """Over the last minute."""


@dataclass(frozen=True)
class GroupStatus:
    """A consumer group as one region sees it."""

    name: str
    topic: str
    """The names of its topics, with commas between."""
    region: str
    order: Literal["causal", "per-key"]
    home: str | None
    """The region that it works in, or `is_moving` to. None if it runs in every region."""
    is_moving: bool
    repeated: list[str]
    """Names the entries that two regions may both have processed."""
    members: dict[str, list[int]]
    """Each member's shards, by its id, in this region's last plan. They are indexes into `shards`."""
    active_in: str | None
    """The region of the last heartbeat or commit, which was `idle_seconds` ago."""
    idle_seconds: float | None
    lag_entries: int
    """How many entries follow the stored places. It is a lower bound unless `lag_is_exact`."""
    lag_is_exact: bool
    lag_seconds: float
    """The age of the oldest of them."""
    shards: list[int]
    """Each shard's lag in entries, by the name of its topic and then by its number."""
    hosts: dict[str, str | None]
    """Where each member runs, by its id."""
    places: dict[str, list[str]]
    """For each shard, such as "orders/2", the stamp through which each region's entries are committed."""
    next: dict[str, list[str]]
    """For each shard, the stamp of the next entry from each region that has one."""
    skipped: list[str]
    """The stamps of the entries that it is to skip."""
    bookmark: str
    """A read of its topics from here gives its backlog."""
