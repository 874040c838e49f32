"""The promises that hold however slow the machine is.

A check yields once for each chance that it had to find a fault: a complaint, or something false if all is well.
The last replay of each region is the yardstick. Every other reader must agree with it, and it must agree with what
writers were told.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, chain, repeat
from math import inf

from adapters import TIMEOUT_S


def nothing_is_lost(record):
    """1, 3: What was acknowledged or delivered anywhere is in every region in the end."""
    for name in set().union(*record.known.values()):
        for region, place in record.place.items():
            yield name not in place and f"{name} is not in {region}"


def nothing_is_altered(record):
    """1, 3, 6: An entry is what was sent, on all of its shards, under one stamp that is its alone."""
    stamps, names = {}, {}

    def stamped(name, stamp):
        if stamps.setdefault(name, stamp) != stamp:
            return f"{name} has the stamps {stamps[name]} and {stamp}"
        return names.setdefault(stamp, name) != name and f"{name} and {names[stamp]} share the stamp {stamp}"

    for append in record.appends.values():
        yield from (stamped(append.name, attempt.stamp) for attempt in append.attempts if attempt.stamp)
    for leg in record.legs:
        for got in leg.deliveries:
            sent = record.appends.get(got.name)
            same = sent and (got.origin, got.shards, got.digest) == (sent.region, sent.shards, sent.digest)
            yield stamped(got.name, got.stamp) if same else f"{leg.reader} got {got}, but {sent} was sent"


def nothing_is_doubled(record):
    """3, 6: No retry, key or writer's number gives two entries."""
    for region, order in record.order.items():
        writers = (record.appends[name].writer for name in order)
        for what, count in (Counter(order) + Counter((each[0], each[2]) for each in writers if each)).items():
            yield count > 1 and f"{what} is in {region} {count} times"


def refused_means_absent(record):
    """6: An append whose every attempt was refused is nowhere."""
    for append in record.appends.values():
        if all(attempt.outcome == "refused" for attempt in append.attempts):
            yield any(append.name in place for place in record.place.values()) and f"{append} is in the log"


class Progress:
    """What a reader has had over all of its legs, and so what is due next in any region."""

    def __init__(self, record, first):
        self.record, self.shards = record, [shard for shard in first.shards if record.on_shard[first.region, shard]]
        self.had, self.cursors, self.merged = set(), Counter(), {}

    def next_on(self, region, shard):
        return self.first_new((region, shard), self.record.on_shard[region, shard])

    def next_in(self, region):
        if region not in self.merged:
            names = {name for shard in self.shards for name in self.record.on_shard[region, shard]}
            self.merged[region] = sorted(names, key=self.record.place[region].get)
        return self.first_new(region, self.merged[region])

    def first_new(self, cursor, order):
        at = self.cursors[cursor]
        while at < len(order) and order[at] in self.had:
            at += 1
        self.cursors[cursor] = at
        return order[at] if at < len(order) else None

    def skip_to(self, region, name):
        while self.next_in(region) not in (name, None):
            self.had.add(self.next_in(region))


def readers_agree(record):
    """2, 3: A reader always gets the first entry in its region's order that it has not had, bookmarks included."""
    for reader, legs in record.readers.items():
        progress = Progress(record, legs[0])
        if legs[0].from_end and legs[0].deliveries:
            progress.skip_to(legs[0].region, legs[0].deliveries[0].name)
        for leg, got in ((leg, got) for leg in legs for got in leg.deliveries):
            due = progress.next_in(leg.region)
            if got.name != due:
                again = " again" if got.name in progress.had else ""
                yield f"{reader} got {got.name}{again} by {leg.adapter} in {leg.region} at {got.at:.3f}, when {due} was due"
                break
            progress.had.add(due)
            yield None


def regions_agree_on_each_origin(record):
    """2, 3: One region's entries are in one order everywhere."""
    for origin, home in record.place.items():
        for region, order in record.order.items():
            names = [name for name in order if record.appends[name].region == origin and name in home]
            for a, b in zip(names, names[1:]):
                yield home[a] > home[b] and f"{a} is before {b} in {region}, but not in {origin}"


def time_is_respected(record):
    """2: An append acknowledged before another began in its region precedes it on the shards that they share."""
    for (region, shard), order in record.on_shard.items():
        latest = None
        for append in (record.appends[name] for name in order if record.appends[name].region == region):
            if latest:
                yield append.acknowledged < latest.sent and f"on shard {shard}, {latest} is before {append}"
            if not latest or append.sent > latest.sent:
                latest = append


def pipelines_keep_order(record):
    """2: Single-shard appends that a session pipelines to one shard keep their order."""
    for (region, shard), order in record.on_shard.items():
        last = {}
        for append in (record.appends[name] for name in order if record.appends[name].pipelined):
            before = last.get(append.session, append)
            yield before.sent > append.sent and f"{before.name} overtook {append.name} in {region}"
            last[append.session] = append


def sessions(record):
    """Each session's story, in order: (time, "saw" or "sent", an append) and (time, "read", a leg)."""
    stories = defaultdict(list)
    for append in record.appends.values():
        stories[append.session].append((append.sent, "sent", append))
        if append.acknowledged < inf:
            stories[append.session].append((append.acknowledged, "saw", append))
    for leg in record.legs:
        if leg.session:
            stories[leg.session].append((leg.at, "read", leg))
            stories[leg.session] += [(got.at, "saw", record.appends[got.name]) for got in leg.deliveries
                                     if got.name in record.appends]
    return (sorted(story, key=lambda step: step[0]) for story in stories.values())


def causes_come_first(record):
    """4: In every region, an entry follows all that its session had seen. The order is total, so this is transitive."""
    for story in sessions(record):
        for region, place in record.place.items():
            newest = -1
            for _, step, append in story:
                if step == "saw":
                    newest = max(newest, place.get(append.name, -1))
                elif step == "sent" and newest >= 0 and append.name in place:
                    cause = record.order[region][newest]
                    yield place[append.name] < newest and f"{append.name} is before its cause {cause} in {region}"


def contexts_are_honoured(record):
    """4: A read to the end includes what its context had seen on those shards, in whatever region."""
    for story in sessions(record):
        had, owed = set(), []
        for _, step, what in story:
            if step == "saw":
                owed.append(what)
            elif step == "read":
                had.update(got.name for got in what.deliveries)
                if what.reached_end:
                    for append in owed:
                        if set(append.shards) & set(what.shards):
                            yield append.name not in had and f"{what.reader} lacks {append.name} in {what.region}"
                    owed = []


def ends_are_fresh(record):
    """5: A read to the end includes all that was acknowledged or delivered in its region before it began."""
    # For each entry of a shard, the earliest that it or anything after it was known.
    earliest = {}
    for (region, shard), order in record.on_shard.items():
        times = (record.known[region].get(name, inf) for name in reversed(order))
        earliest[region, shard] = dict(zip(reversed(order), accumulate(times, min)))
    for legs in record.readers.values():
        progress = Progress(record, legs[0])
        for leg in legs:
            progress.had.update(got.name for got in leg.deliveries)
            for shard in progress.shards if leg.reached_end else []:
                lacked = progress.next_on(leg.region, shard)
                yield lacked and earliest[leg.region, shard][lacked] < leg.at and (
                    f"{leg.reader} began at {leg.at:.3f} by {leg.adapter} in {leg.region}, and ended without {lacked}")


def tails_start_at_the_end(record):
    """5: A reader from the end gets nothing that its region already had, and skips nothing sent after it opened."""
    for leg in record.legs:
        if leg.from_end and leg.deliveries:
            first, place = leg.deliveries[0].name, record.place[leg.region]
            old = [got.name for got in leg.deliveries if record.known[leg.region][got.name] < leg.at]
            yield old and f"{leg.reader} got {old[0]}, which was there before it began"
            for shard in leg.shards if first in place else []:
                order = record.on_shard[leg.region, shard]
                skipped = order[:bisect_left(order, place[first], key=place.get)]
                missed = [name for name in skipped if record.appends[name].sent > leg.opened]
                yield missed and f"{leg.reader} skipped {missed[0]}, which was sent after it opened"


def fences_hold(record):
    """7: A fenced writer changes nothing, and its successor is told truly what had been committed."""
    for opened in record.marks["writer"]:
        earlier = [append for append in record.appends.values()
                   if append.writer and append.writer[0] == opened["ledger"] and append.writer[1] < opened["opening"]
                   and append.name in record.place[append.region]]
        committed, who = {append.writer[2] for append in earlier}, f"opening {opened['opening']} of {opened['ledger']}"
        late = [append for append in earlier if append.sent > opened["at"]]
        yield late and f"{late[0]} was sent after {who}, and is in the log"
        yield opened["next"] != max(committed, default=0) + 1 and f"{who} was wrongly told to go on from {opened['next']}"
        for number, told in opened["told"]:
            if told is not None:
                yield told != (number in committed) and f"{who} was wrongly told {told} of number {number}"


def replays_are_whole(record):
    """10: A replay skips nothing after its start, and lacks or is told "trimmed" of only what retention may have dropped."""
    for leg in record.replays:
        order, known = record.on_shard[leg.region, leg.shards[0]], record.known[leg.region]
        got = [each.name for each in leg.deliveries]
        had, who = set(got), f"{leg.reader}, from {leg.start} on shard {leg.shards[0]} in {leg.region} at {leg.at:.3f},"
        expired = lambda name: record.appends[name].sent + record.retain_age_s < leg.ended
        if leg.start == "oldest":
            # Each origin's chain is trimmed apart, so it may begin anywhere that retention allows.
            begun, due = set(), []
            for name in order:
                origin = record.appends[name].region
                if origin in begun or name in had or not expired(name):
                    begun.add(origin)
                    due.append(name)
        else:
            due = order if leg.start == "beginning" else order[order.index(got[0]):] if got and got[0] in order else []
        wrong = next(((a, b) for a, b in zip(got, chain(due, repeat(None))) if a != b), None)
        yield wrong and f"{who} got {wrong[0]} when {wrong[1]} was due"
        rest = due[len(got):]
        if leg.reached_end:
            lacked = next((name for name in rest if known.get(name, inf) < leg.at), None)
            yield lacked and f"{who} ended without {lacked}"
        if leg.trimmed:
            ahead = rest if due else order
            yield not any(map(expired, ahead)) and f"{who} was told trimmed, though nothing ahead of it had expired"


def starts_are_exact(record):
    """13: A read from one of the region's own stamps begins with that entry, and a read of the last N gives N."""
    for leg in record.replays:
        if leg.reached_end and isinstance(leg.start, int):
            is_all = [got.name for got in leg.deliveries[:1]] == record.on_shard[leg.region, leg.shards[0]][:1]
            count = len(leg.deliveries)
            yield count != leg.start and not (count < leg.start and is_all) and f"{leg.reader} got {count} of the last {leg.start}"
        elif (leg.reached_end or leg.deliveries) and isinstance(leg.start, str) and leg.start[0].isdigit():
            first = [got.stamp for got in leg.deliveries[:1]]
            yield first != [leg.start] and f"{leg.reader} began with {first}, not {leg.start}"


def guards_hold(record):
    """11: A guarded entry directly follows the last with its tag that its writer had read, and a conflict names a later one."""
    for region, order in record.order.items():
        newest = {}
        for append in (record.appends[name] for name in order if record.appends[name].guard):
            tag, since = append.guard
            before = newest.get((append.region, tag))
            yield before != since and f"{append.name} was guarded from {since}, but follows {before} in {region}"
            newest[append.region, tag] = append.name
    names = {got.stamp: got.name for leg in record.legs if leg.reader.startswith("last-") for got in leg.deliveries}
    for conflict in record.marks["conflict"]:
        append, rival = record.appends[conflict["name"]], record.appends.get(names.get(conflict["stamp"]))
        place = record.place[append.region]
        is_fair = rival and rival.guard and rival.region == append.region and place[rival.name] > place.get(append.guard[1], -1)
        yield not is_fair and f"{append} was refused for {conflict['stamp']}, which is {rival}"


def topics_are_one(record):
    """12: In the end every region has every topic that was created, with one count of shards, and all of its entries."""
    for catalogue in record.marks["catalogue"]:
        counts, entries, region = catalogue["counts"], catalogue["entries"], catalogue["region"]
        yield counts != record.marks["catalogue"][0]["counts"] and f"{region} has other topics than the first region"
        asked = {(each["topic"], each["count"]) for each in record.marks["topic_asked"]}
        yield from (each not in asked and f"{region} has {each}, which no one asked for" for each in counts.items())
        for created in record.marks["topic_created"]:
            yield counts.get(created["topic"], 0) < created["count"] and f"{region} has lost or shrunk {created}"
        for append in record.marks["topic_append"]:
            copies = entries.get(append["topic"], []).count(append["name"])
            is_owed = append["outcome"] == "acknowledged" and append["at"] - TIMEOUT_S + record.retain_age_s > catalogue["at"]
            yield not is_owed <= copies <= (append["outcome"] != "refused") and f"{region} has {copies} of {append}"


def clients_meet_no_surprise(record):
    """6: Every error, status code and exit code is one of those documented, and fits what was printed."""
    yield None
    yield from (surprise["what"] for surprise in record.marks["surprise"])


CHECKS = [
    nothing_is_lost, nothing_is_altered, nothing_is_doubled, refused_means_absent, readers_agree,
    regions_agree_on_each_origin, time_is_respected, pipelines_keep_order, causes_come_first, contexts_are_honoured,
    ends_are_fresh, tails_start_at_the_end, fences_hold, replays_are_whole, guards_hold, topics_are_one, starts_are_exact,
    clients_meet_no_surprise,
]
