"""Writing down what clients send and get back, and reading it in again.

Each process has a file of JSON lines. A request is written before it is made and an answer after it came, one
`write` to a line, so a client that is killed has never done more than its file says. All share the monotonic clock.
"""

import json
import os
import time
import zlib
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain
from math import inf

# An HTTP reader asks for this many entries in half of its requests, so that bookmarks are used often.
SMALL_PAGE = 20


class SmallPage(list):
    """The answer to such a request."""


class Recorder:
    def __init__(self, folder, process):
        self.process = process
        self.file = os.open(folder / f"{process}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def note(self, event, **fields):
        os.write(self.file, json.dumps({"event": event, "at": time.monotonic(), **fields}).encode() + b"\n")

    def send(self, name, session, adapter, shards, data, **traits):
        self.note("send", name=name, session=session, process=self.process, adapter=adapter.name, region=adapter.region,
                  shards=sorted(shards), digest=zlib.crc32(data), **traits)

    def answer(self, name, outcome):
        self.note("answer", name=name, outcome=outcome[0], stamp=outcome[1])

    @staticmethod
    def summaries(entries):
        return [(data.split(b" ")[0].decode(errors="replace"), stamp, origin, shards, zlib.crc32(data))
                for data, stamp, origin, shards in entries]

    def deliver(self, reader, entries):
        self.note("deliver", reader=reader, entries=self.summaries(entries), is_small=isinstance(entries, SmallPage))

    def read(self, adapter, client_state, reader, shards, follow_s=None, **traits):
        """One leg of a reader: it goes on from the bookmark that the reader's last leg left in the client's state."""
        self.note("read", reader=reader, adapter=adapter.name, region=adapter.region, shards=shards, **traits)
        reached_end = adapter.read(client_state, shards, lambda entries: self.deliver(reader, entries), follow_s)
        self.note("stop", reader=reader, reached_end=reached_end)
        return reached_end

    def replay(self, adapter, reader, shard, start):
        """Reads one shard to its end through the Python adapter, with no context and no bookmark."""
        self.note("read", reader=reader, adapter=adapter.name, region=adapter.region, shards=[shard], start=start)
        ending = adapter.replay(shard, start, lambda entries: self.deliver(reader, entries))
        self.note("stop", reader=reader, reached_end=ending == "end", trimmed=ending == "trimmed")
        return ending


@dataclass(slots=True)
class Attempt:
    at: float
    adapter: str
    ended: float = inf
    outcome: str = "unknown"
    stamp: str | None = None


@dataclass(slots=True)
class Append:
    name: str
    session: str
    process: str
    region: str
    shards: list
    digest: int
    pipelined: bool = False
    travels: bool = False
    writer: list | None = None  # The writer's name, which opening of it, and the append's number.
    guard: list | None = None  # The tag that it carries and guards, and the last entry with that tag that its writer had read.
    attempts: list = field(default_factory=list)

    @property
    def sent(self):
        return self.attempts[0].at

    @property
    def acknowledged(self):
        return next((attempt.ended for attempt in self.attempts if attempt.stamp), inf)


@dataclass(slots=True)
class Delivery:
    at: float
    name: str
    stamp: str
    origin: str
    shards: list
    digest: int


@dataclass(slots=True)
class Leg:
    at: float
    reader: str
    adapter: str
    region: str
    shards: list
    session: str | None = None
    travels: bool = False
    from_end: bool = False
    opened: float = inf
    ended: float = inf
    reached_end: bool = False
    deliveries: list = field(default_factory=list)
    # When each batch came, and whether it was a small page that came full. Over HTTP, each is the answer to one request.
    pages: list = field(default_factory=list)
    # A replay is a reader of one leg. It starts at "beginning", at "oldest", at a stamp, or with the last so many.
    start: str | int | None = None
    trimmed: bool = False


class Record:
    """Every append by name, every reader's legs in order, and the other events (`marks`) by kind."""

    def __init__(self, folder):
        self.appends, self.readers, self.marks = {}, defaultdict(list), defaultdict(list)
        for path in sorted(folder.glob("*.jsonl")):
            # What follows the last newline is empty, or was being written when its process was killed.
            for line in path.read_bytes().split(b"\n")[:-1]:
                self.add(**json.loads(line))
        self.replays = [self.readers.pop(reader)[0] for reader, legs in list(self.readers.items()) if legs[0].start]
        self.retain_age_s = min((mark["age_s"] for mark in self.marks["retention"]), default=inf)

    def add(self, event, at, **fields):
        if event == "send":
            attempt = Attempt(at, fields.pop("adapter"))
            self.appends.setdefault(fields["name"], Append(**fields)).attempts.append(attempt)
        elif event == "answer":
            attempt = self.appends[fields["name"]].attempts[-1]
            attempt.ended, attempt.outcome, attempt.stamp = at, fields["outcome"], fields["stamp"]
        elif event == "read":
            self.readers[fields["reader"]].append(Leg(at, **fields))
        elif event == "opened":
            self.readers[fields["reader"]][-1].opened = at
        elif event == "deliver":
            leg = self.readers[fields["reader"]][-1]
            leg.deliveries += [Delivery(at, *entry) for entry in fields["entries"]]
            leg.pages.append((at, fields["is_small"] and len(fields["entries"]) == SMALL_PAGE))
        elif event == "stop":
            leg = self.readers[fields["reader"]][-1]
            leg.ended, leg.reached_end = at, fields["reached_end"]
            leg.trimmed = fields.get("trimmed", False)
        else:
            self.marks[event].append({"at": at, **fields})

    @property
    def legs(self):
        return chain(*self.readers.values(), self.replays)

    @cached_property
    def order(self):
        """Each region's order, as its last replay of every shard gave it, or with retention its witness. Stamps play no part."""
        last = (legs for reader, legs in self.readers.items() if reader.startswith("last-"))
        return {legs[0].region: [got.name for leg in legs for got in leg.deliveries if got.name in self.appends] for legs in last}

    @cached_property
    def place(self):
        return {region: {name: place for place, name in enumerate(order)} for region, order in self.order.items()}

    @cached_property
    def known(self):
        """When each entry was first acknowledged or delivered in each region."""
        known = {region: {} for region in self.order}
        for append in self.appends.values():
            if append.acknowledged < inf:
                known[append.region][append.name] = append.acknowledged
        for leg in self.legs:
            times = known[leg.region]
            for each in leg.deliveries:
                if each.at < times.get(each.name, inf):
                    times[each.name] = each.at
        return known

    @cached_property
    def on_shard(self):
        """The order of each (region, shard)."""
        orders = defaultdict(list)
        for region, order in self.order.items():
            for name in order:
                for shard in self.appends[name].shards:
                    orders[region, shard].append(name)
        return orders
