"""The client of Sennit, a causal shared log that spans regions.

Begin with `sennit.connect`, or with `sennit.aio.connect` under asyncio.
"""

from ._native import Entry, Stamp, Topic, join_bookmarks, split_bookmark
from .blocking import Client, Pending, Reader, Session, Writer, connect
from .errors import (
    Conflict,
    ConnectError,
    ContextError,
    Fenced,
    KeyReused,
    OutcomeUnknown,
    ReadError,
    Refused,
    SennitError,
    TopicError,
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
    "KeyReused",
    "OutcomeUnknown",
    "Pending",
    "ReadError",
    "Reader",
    "Refused",
    "SennitError",
    "Session",
    "Stamp",
    "Topic",
    "TopicError",
    "Trimmed",
    "UnknownTopic",
    "Writer",
    "WriterError",
    "connect",
    "join_bookmarks",
    "split_bookmark",
]
