"""What the members of Kafka groups were told, and the promises that such a record must keep."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from wire import FAR


class Event(NamedTuple):
    """A member was `assigned` a partition, `got` a record, or heard that it had `committed` an offset.

    A record's time is that at which its poll began, and any other is taken afterwards. So a slow client looks no worse.
    """

    kind: str
    member: str
    topic: str
    partition: int
    offset: int
    ms: int
    value: str = ""

    @property
    def group(self) -> str:
        return self.member.split(".")[0]

    def in_east(self) -> "Event":
        """The same with east's offset, if only east has written the topic. Each group's member 2 is in far."""
        return self._replace(offset=self.offset - FAR) if self.member.endswith(".2") else self


def broken_promises(events: Iterable[Event]) -> Iterator[str]:
    """Only one region may have written the topics, and all offsets must be that region's."""
    owners: dict[tuple[str, str, int], str] = {}
    commits: dict[tuple[str, str, int], int] = {}
    values: dict[tuple[str, int, int], str] = {}
    for it in sorted(in_members_order(events), key=lambda it: it.ms):
        partition = (it.group, it.topic, it.partition)
        if it.kind == "assigned":
            owners[partition] = it.member
        elif it.kind == "committed":
            commits[partition] = max(it.offset, commits.get(partition, 0))
        elif owners.get(partition) != it.member:
            yield f"{it}, though {owners.get(partition)} had been given the partition"
        elif it.offset < commits.get(partition, 0):
            yield f"{it}, though {commits[partition]} had been committed"
        elif values.setdefault((it.topic, it.partition, it.offset), it.value) != it.value:
            yield f"{it}, though that offset had another record"


def in_members_order(events: Iterable[Event]) -> Iterator[Event]:
    """One poll can bring an assignment, and then records."""
    latest: dict[str, int] = {}
    for it in events:
        latest[it.member] = max(it.ms, latest.get(it.member, 0))
        yield it._replace(ms=latest[it.member])
