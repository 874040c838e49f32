"""What can go wrong. An argument of the wrong type or form raises TypeError or ValueError instead."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._native import Stamp


class SennitError(Exception):
    """The base of all of these. Catching it around an append loses the difference that matters.

    `retryable` says whether it is both safe and useful to make the same call again.
    """

    def __init__(self, message: str, retryable: bool = False) -> None:
        super().__init__(message)
        self.retryable = retryable


class Refused(SennitError):
    """The append is not in the log, and never will be. An append with an idempotency key never raises this."""


class Fenced(Refused):
    """The writer's name has been opened again elsewhere, so this writer may no longer append."""


class Conflict(Refused):
    """A guard failed. `conflict` is the stamp of the entry in the way: read on past it, and check again."""

    def __init__(self, message: str, conflict: Stamp | None = None) -> None:
        super().__init__(message)
        self.conflict = conflict


class NotOwner(Refused):
    """A state machine's update belongs to another region, which is its home or owns one of its keys. `region` names that."""

    def __init__(self, message: str, region: str = "") -> None:
        super().__init__(message)
        self.region = region


class OutcomeUnknown(SennitError):
    """The append may be in the log, now or later. Repeat it only under its key or its writer's number.

    `retryable` is true if the append had a key and the cause passes, so that a repeat may succeed.
    `conflict` is set if the append had a key and a guard failed. Check again, and repeat it under that key.
    """

    def __init__(self, message: str, retryable: bool = False, conflict: Stamp | None = None) -> None:
        super().__init__(message, retryable)
        self.conflict = conflict


class KeyReused(SennitError):
    """The key stands for an entry that is in the log, and that has other shards or other data."""


class ConnectError(SennitError):
    """The cluster file is missing or mistaken, or no node of the region accepted the client."""


class ContextError(SennitError):
    """The context is another cluster's, is forged, or has not reached this region in time."""


class ReadError(SennitError):
    """The read cannot begin or go on. What it gave before is good, and so is its bookmark.

    If it is `retryable`, the reader has not ended, and its next call goes on from the same place.
    """


class Trimmed(ReadError):
    """Retention or a trim has dropped entries that the reader had yet to get."""


class TrimError(SennitError):
    """The trim did not finish. If it is `retryable`, some shards may be trimmed already. Otherwise none is."""


class WriterError(SennitError):
    """The named writer could not be opened."""


class TopicError(SennitError):
    """The topic could not be created or looked up."""


class UnknownTopic(TopicError):
    """This region has no topic of that name. Another may have created it, and not yet been heard."""


class GroupError(SennitError):
    """The consumer group could not be joined or described, or its member was used wrongly."""


class Replaced(GroupError):
    """The member has lost shards, so nothing since its last commit was stored. Discard that work, and read on."""


class SnapshotError(SennitError):
    """The snapshot could not be saved, loaded or trimmed behind. If it is `retryable`, begin again."""


class Superseded(SnapshotError):
    """A newer snapshot was saved while this one was being saved or loaded."""
