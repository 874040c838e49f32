"""The promises with a time limit. Each check yields (seconds taken, when it began, what was waited for).

Times are as a client saw them, so they include this harness's own delays.
"""

from itertools import pairwise, permutations
from math import inf
from statistics import median

# An entry acknowledged this long after a cut cannot have been on the wire before it.
MARGIN_S = 0.05


def limit(seconds):
    def mark(check):
        check.limit_s = seconds
        return check
    return mark


def longest_silence(leg, ended):
    """A witness follows a busy region for 3 s at a time, so it waits for entries and not for an end. To stop sooner is to fail."""
    if leg.ended < min(ended, leg.at + 2.9):
        return inf
    times = [leg.at, *(got.at for got in leg.deliveries), leg.ended]
    return max(later - earlier for earlier, later in pairwise(times) if earlier < ended)


def longest_wait(leg):
    """Each HTTP request has an end of its own, so a reader that asks for small pages chases the writers (BUG-306).

    A small page that came full is therefore a wait of its own. All the rest of the read is one wait.
    """
    if not leg.reached_end:
        return inf
    pages = [(leg.at, False), *leg.pages[:-1]] if leg.adapter == "http" else []
    small = [at - before for (before, _), (at, is_full) in pairwise(pages) if is_full]
    return max([leg.ended - leg.at - sum(small), *small])


def local_waits(record, began, ended, adapters=("python", "http", "cli")):
    """The appends and reads to the end that began between two times and owed nothing to another region."""
    conflicts = {conflict["name"] for conflict in record.marks["conflict"]}
    for append in record.appends.values():
        # A writer may be fenced, a victim dies, and a key's first attempt may be abandoned on purpose.
        if not append.travels and not append.writer and "-v" not in append.process:
            attempt = append.attempts[-1]
            if began < attempt.at < ended and attempt.adapter in adapters:
                # A guard may fail, but must say so in time.
                is_answered = attempt.stamp or append.name in conflicts
                yield (attempt.ended - attempt.at if is_answered else inf), attempt.at, f"the append {append.name}"
    for reader, legs in record.readers.items():
        if any(leg.reached_end for leg in legs):
            for leg in legs:
                if began < leg.at < ended and leg.adapter in adapters and not leg.travels:
                    if reader.startswith("last-") and leg is not legs[-1]:
                        yield longest_silence(leg, ended), leg.at, f"a delivery to {reader}"
                    else:
                        yield longest_wait(leg), leg.at, f"a read by {reader}"


def acknowledged_between(record, region, began, ended):
    return [each for each in record.appends.values() if each.region == region and began < each.acknowledged < ended]


def cut_off(split):
    """The (origin, region) pairs that no path joins. A link cut one way carries no connection either way."""
    cuts = [set(cut) for cut in split["cuts"]]
    return [pair for cut in cuts for pair in permutations(sorted(cut))] if len(cuts) > 1 else []


@limit(2)
def dead_clients_appends_finish(record):
    """7: Whatever a killed or frozen client's appends become, readers have it within 2 s of its death."""
    for death in record.marks["death"]:
        for append in record.appends.values():
            if append.process == death["process"] and append.acknowledged == inf:
                known = record.known[append.region].get(append.name)
                yield (known - death["at"] if known else 0), death["at"], f"the orphan {append.name}"


@limit(2)
def dead_clients_block_nobody(record):
    """7: Meanwhile, nobody else's append or read on the same shards waits longer than that."""
    for death in record.marks["death"][::6]:
        yield from local_waits(record, death["at"], death["at"] + 2)


@limit(1)
def split_regions_go_on(record):
    """8: During a split of three seconds or so, local appends and reads succeed without waiting for it to end."""
    for split in record.marks["split"]:
        if not split["failing_over"]:
            yield from local_waits(record, split["began"], split["healing"])


@limit(3)
def split_regions_fail_over(record):
    """8: A region that is cut off and loses a head goes on before the heal. HTTP is left out: it may pick that node."""
    for split in record.marks["split"]:
        if split["failing_over"]:
            yield from local_waits(record, split["began"], split["healing"], ("python", "cli"))


@limit(0.075)
def appends_cross_no_link(record):
    """8: The median append is quicker than one crossing of a link."""
    for region in record.order:
        waits = [each.acknowledged - each.sent for each in record.appends.values()
                 if each.region == region and each.pipelined and each.acknowledged < inf]
        yield median(waits), 0, f"the median append in {region}"


@limit(3)
def entries_go_round_a_cut(record):
    """8: With one link cut, entries cross through the third region, well before the heal."""
    for split in record.marks["split"]:
        if not cut_off(split):
            for origin, region in permutations(record.order, 2):
                for append in acknowledged_between(record, origin, split["began"], split["healing"] - 3):
                    arrived = record.known[region].get(append.name, inf)
                    yield arrived - append.acknowledged, append.acknowledged, f"{append.name} in {region}"


def backlogs(record):
    """For each heal and each pair that it joined, how long after it each held-up entry was read."""
    for split in record.marks["split"]:
        for origin, region in cut_off(split):
            held = acknowledged_between(record, origin, split["began"] + MARGIN_S, split["healing"])
            delays = [record.known[region].get(append.name, inf) - split["at"] for append in held]
            # What came before the heal went round a link that was cut only the other way.
            if delays := [delay for delay in delays if delay > split["healing"] - split["at"]]:
                yield delays, split["at"], f"{origin} to {region}"


@limit(1)
def entries_flow_after_a_heal(record):
    """9: A reader gets the first entry that the split held up within 1 s of the heal."""
    return ((min(delays), at, f"the first from {pair}") for delays, at, pair in backlogs(record))


@limit(5)
def backlogs_drain(record):
    """9: It gets the last within 5 s. (These backlogs are thousands of entries, not 30 million.)"""
    return ((max(delays), at, f"the last from {pair}") for delays, at, pair in backlogs(record))


@limit(5)
def entries_take_an_open_path(record):
    """8, 9: While a fast path joins two regions, entries cross within 5 s, whatever ails another link or one node's route."""
    for path in record.marks["open_path"]:
        for origin, region in path["pairs"]:
            for append in acknowledged_between(record, origin, path["since"], path["at"] - 5):
                # Other sessions read, and so may have to wait for what comes by the slow link.
                if append.pipelined:
                    began = max(append.acknowledged, path["opened"])
                    yield record.known[region].get(append.name, inf) - began, began, f"{append.name} in {region}"


PATH_CHECKS = [entries_take_an_open_path]
CHECKS = [
    dead_clients_appends_finish, dead_clients_block_nobody, split_regions_go_on, split_regions_fail_over,
    appends_cross_no_link, entries_go_round_a_cut, entries_flow_after_a_heal, backlogs_drain,
]
