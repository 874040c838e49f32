"""Records what Kafka's clients send and get, for `sennit check`. docs/reference/formats.md has the format.

A record follows all that its region had acknowledged or delivered, to anyone. So each region is one session, which has
all of its readers. Each partition of a producer is a session too, and exchanges contexts with its region's.

Kafka's clients see offsets and not stamps. So a record's id stands for its stamp, and offsets are checked here.
"""

import itertools
import json
import threading
import time
import zlib


def value_of(id, origin, partition):
    return b"%d %d %d " % (id, origin, partition) + b"x" * (id * 7919 % 300)


class History:
    """Threads may share it. A region is named by its index, which is also the number of its session."""

    def __init__(self, regions):
        self.regions, self.lines, self.lock = regions, [], threading.RLock()
        self.new_number = itertools.count(len(regions)).__next__
        self.begun, self.acknowledged = 0, [0] * len(regions)
        self.offsets = {}

    def note(self, kind, **fields):
        with self.lock:
            self.lines.append({"at": time.monotonic_ns(), "event": {kind: fields} if fields else kind})

    def pass_context(self, giver, taker):
        context = self.new_number()
        self.note("context_exported", session=giver, context=context)
        self.note("context_imported", session=taker, context=context)

    def begin_append(self, region, session, partition):
        """Returns the value to send."""
        id = self.new_number()
        value = value_of(id, region, partition)
        with self.lock:
            self.begun += 1
            self.pass_context(region, session)
            who = {"session": session, "client": session, "region": region}
            self.note("append_begun", id=id, **who, shards=[partition], digest=zlib.crc32(value))
        return value

    def acknowledge(self, session, value, place):
        id, region, _ = map(int, value.split()[:3])
        with self.lock:
            self.acknowledged[region] += 1
            self.note("append_ended", id=id, session=session, outcome={"acknowledged": f"{id:x}"})
            self.pass_context(session, region)
            self.check_offset(region, id, place)

    def check_offset(self, region, id, place):
        """A place is a topic, a partition and an offset. All clients of a region must be told the same."""
        known = self.offsets.setdefault((region, place[0], id), place)
        assert known == place, f"record {id} was at both {known} and {place} in {self.regions[region]}"

    def write(self, path, **header):
        lines = [{"header": {"regions": self.regions} | header}, *self.lines]
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))


class Reader:
    """One partition, as one consumer gets it. That of a merged topic has many shards."""

    def __init__(self, history, region, shards, offset=0, start="beginning", until="forever"):
        self.history, self.region, self.shards, self.offset = history, region, shards, offset
        self.number, self.deliveries = history.new_number(), 0
        who = {"reader": self.number, "session": region, "client": self.number, "region": region}
        history.note("read_begun", **who, shards=shards, start=start, until=until)

    def deliver(self, value, place):
        id, origin, partition = map(int, value.split()[:3])
        entry = {"id": id, "digest": zlib.crc32(value), "origin": origin, "shards": [partition], "stamp": f"{id:x}"}
        self.history.note("delivered", reader=self.number, **entry)
        self.history.check_offset(self.region, id, place)
        assert place[2] == self.offset, f"{place} came where offset {self.offset} was due"
        self.offset += 1
        self.deliveries += 1

    def end(self, ending):
        self.history.note("read_ended", reader=self.number, ending=ending)

    def successor(self):
        self.end("abandoned")
        bookmark = {"reader": self.number, "deliveries": self.deliveries}
        return Reader(self.history, self.region, self.shards, self.offset, {"bookmark": bookmark})
