"""The client of Sennit, a causal shared log that spans regions.

Begin with `sennit.connect`, or with `sennit.aio.connect` under asyncio.
"""

from ._base import GroupStatus, TopicSize
from ._native import Entry, Snapshot, Stamp, Topic, TopicKey, join_bookmarks, split_bookmark
from .blocking import Client, Member, Pending, Reader, Session, SnapshotReader, SnapshotWriter, StateMachine, Writer, connect
from .errors import (
    Conflict,
    ConnectError,
    ContextError,
    Fenced,
    GroupError,
    KeyReused,
    OutcomeUnknown,
    ReadError,
    Refused,
    Replaced,
    SennitError,
    SnapshotError,
    Superseded,
    TopicError,
    TrimError,
    Trimmed,
    UnknownTopic,
    WriterError,
)

__all__ = [
    "Client",
    "Conflict",
    "ConnectError",
    "ContextError",
    "Entry",
    "Fenced",
    "GroupError",
    "GroupStatus",
    "KeyReused",
    "Member",
    "OutcomeUnknown",
    "Pending",
    "ReadError",
    "Reader",
    "Refused",
    "Replaced",
    "SennitError",
    "Session",
    "Snapshot",
    "SnapshotError",
    "SnapshotReader",
    "SnapshotWriter",
    "Stamp",
    "StateMachine",
    "Superseded",
    "Topic",
    "TopicKey",
    "TopicError",
    "TopicSize",
    "TrimError",
    "Trimmed",
    "UnknownTopic",
    "Writer",
    "WriterError",
    "connect",
    "join_bookmarks",
    "split_bookmark",
]
