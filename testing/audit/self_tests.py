"""Proof that the checks can fail: each function here spoils a true record in the way that its namesake must catch."""

import json
import tempfile
from math import inf
from pathlib import Path

from disputes import timely_retries_succeed
from record import SMALL_PAGE, Record
from timing import longest_wait


def find(record, wanted):
    return next(append for append in record.appends.values() if wanted(append))


def replay(record, region):
    return record.readers[f"last-{region}"][0].deliveries


def move_to_the_front(record, region, name):
    replay(record, region).sort(key=lambda got: got.name != name)


def last_acknowledged(record, role):
    return [each for each in record.appends.values() if role in each.session and each.acknowledged < inf][-1]


def delay_deliveries(record, began, seconds):
    for leg in record.legs:
        for got in leg.deliveries:
            got.at += seconds if got.at > began else 0


def delay_an_answer(record, began, seconds):
    find(record, lambda each: each.process == "east-a" and each.sent > began).attempts[0].ended += seconds


def split(record, cuts, failing_over=False):
    return next(each for each in record.marks["split"] if (len(each["cuts"]), each["failing_over"]) == (cuts, failing_over))


def nothing_is_lost(record):
    del replay(record, "far")[100]


def nothing_is_altered(record):
    replay(record, "east")[100].digest ^= 1


def nothing_is_doubled(record):
    replay(record, "east").append(replay(record, "east")[100])


def refused_means_absent(record):
    last_acknowledged(record, "pipeline").attempts[0].outcome = "refused"


def readers_agree(record):
    legs = [leg for leg in record.legs if "roam" in leg.reader and leg.deliveries]
    del legs[2].deliveries[0]


def regions_agree_on_each_origin(record):
    move_to_the_front(record, "central", last_acknowledged(record, "east-a").name)


def time_is_respected(record):
    move_to_the_front(record, "east", last_acknowledged(record, "east-a").name)


def pipelines_keep_order(record):
    move_to_the_front(record, "far", [each for each in replay(record, "far") if record.appends[each.name].pipelined
                                      and each.name.startswith("east-a")][-1].name)


def causes_come_first(record):
    """A trader's append moves to just before a remote entry that it had read, in the third region only."""
    leg = next(leg for leg in record.readers["east-c-trade0"] if any(got.origin == "central" for got in leg.deliveries))
    cause = next(got.name for got in leg.deliveries if got.origin == "central")
    effect = find(record, lambda each: each.session == leg.session and each.sent > leg.ended and each.acknowledged < inf)
    names = [got.name for got in replay(record, "far")]
    replay(record, "far").insert(names.index(cause), replay(record, "far").pop(names.index(effect.name)))


def contexts_are_honoured(record):
    legs = (leg for leg in record.legs if leg.travels and leg.session and leg.reached_end)
    next(leg for leg in legs if any(got.name.startswith(leg.session) for got in leg.deliveries)).deliveries.clear()


def ends_are_fresh(record):
    """A read that took place is said to have begun a second later."""
    next(leg for leg in record.legs if "reread" in leg.reader and leg.reached_end and leg.deliveries).at += 1


def tails_start_at_the_end(record):
    next(leg for leg in record.legs if leg.from_end and leg.deliveries).at += 1


def fences_hold(record):
    answer = next(each for each in record.marks["writer"][-1]["told"] if each[1] is not None)
    answer[1] = not answer[1]


def replays_are_whole(record):
    del next(leg for leg in record.replays if leg.start == "oldest" and len(leg.deliveries) > 1).deliveries[0]


def guards_hold(record):
    last_acknowledged(record, "tell").guard[1] = None


def topics_are_one(record):
    record.marks["catalogue"][-1]["entries"].clear()


def starts_are_exact(record):
    legs = (leg for leg in record.replays if isinstance(leg.start, int) and leg.reached_end)
    del next(leg for leg in legs if len(leg.deliveries) > 1).deliveries[0]


def clients_meet_no_surprise(record):
    record.marks["surprise"].append({"what": "a panic"})


def trims_take_what_they_cover(record):
    next(each for each in record.marks["left"] if each["is_last"] and each["region"] == "east")["names"].pop()


def groups_process_once(record):
    results = record.marks["stock"][0]["results"]
    results.append(["another", *next(result for result in results if result[1] == "east")[1:]])


def causal_groups_keep_order(record):
    first, second, *_ = (result for result in record.marks["stock"][0]["results"] if result[1] == "causal")
    first[2], second[2] = second[2], first[2]


def snapshots_are_whole(record):
    load = record.marks["loaded"][-1]
    load["name"] = next(each["name"] for each in record.marks["saved"] if each["snapshot"] == load["snapshot"])


def updates_are_checked(record):
    record.marks["stock"][-1]["bank"][-1][2][0] -= 1


def restores_are_consistent(record):
    del record.marks["restored"][-1]["entries"][100]


def members_take_over(record):
    for batch in record.marks["batch"]:
        batch["at"] += 5 if batch["at"] > record.marks["member_death"][0]["at"] else 0


def dead_clients_appends_finish(record):
    delay_deliveries(record, 0, 3)
    # On a slow machine a victim dies before any of its own appends is acknowledged.
    death = record.marks["death"][0]
    orphan = max((each for each in record.appends.values() if each.sent < death["at"] and each.acknowledged < inf), key=lambda each: each.sent)
    orphan.process = death["process"]
    for attempt in orphan.attempts:
        attempt.stamp = None


def dead_clients_block_nobody(record):
    delay_an_answer(record, record.marks["death"][0]["at"], 2)


def split_regions_go_on(record):
    delay_an_answer(record, split(record, 2)["began"], 1)


def split_regions_fail_over(record):
    delay_an_answer(record, split(record, 2, failing_over=True)["began"], 3)


def appends_cross_no_link(record):
    for append in record.appends.values():
        append.attempts[0].ended += 0.075


def entries_go_round_a_cut(record):
    delay_deliveries(record, split(record, 1)["began"], 3)


def entries_flow_after_a_heal(record):
    delay_deliveries(record, split(record, 2)["healing"], 1)


def backlogs_drain(record):
    delay_deliveries(record, split(record, 2)["healing"], 5)


def record_of(events):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "made.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
        return Record(Path(folder))


def only_small_pages_are_timed_apart():
    """Needs no record. Each page is its seconds, its entries, and whether a small one was asked for."""
    def wait(*pages, adapter="http", reached_end=True):
        events = [dict(event="read", at=0, adapter=adapter, region="east", shards=[0])]
        for seconds, entries, is_small in pages:
            events.append(dict(event="deliver", at=events[-1]["at"] + seconds, entries=[["", "", "", [0], 0]] * entries, is_small=is_small))
        events.append(dict(event="stop", at=events[-1]["at"], reached_end=reached_end))
        return longest_wait(*record_of(event | {"reader": "reader"} for event in events).legs)

    small, last = (1, SMALL_PAGE, True), (1, 3, True)
    assert wait(*[small] * 8, last) == 1, "a chase"
    assert wait(small, (5, SMALL_PAGE, True), last) == 5, "a small page stalls"
    assert wait(small, (5, 3, True)) == wait(small, (5, SMALL_PAGE, True)) == 5, "the last page stalls"
    assert wait((1, 0, True), small, (1, 1, True), small, (1, 0, True), last) == 4, "pages come short"
    assert wait((1, 1000, False), small, (1, 1000, False), last) == 3, "large pages do not catch up"
    assert wait(*[(1, SMALL_PAGE, False)] * 3, last) == 4, "large pages come as short as small ones"
    assert wait(small, small, last, adapter="python") == 3, "the SDK's read has one end"
    assert wait(small, reached_end=False) == inf, "the read fails"


def unknown_retries_fail():
    """Needs no record. One key is tried in a pause between faults, and gets these stamps."""
    def fails(*stamps):
        attempts = [dict(event="retried", at=2, began=1, name="entry", is_home=True, age=1, stamp=stamp) for stamp in stamps]
        return any(timely_retries_succeed(record_of([*attempts, dict(event="no_fault", began=0, at=3)])))

    assert not fails("1", "1")
    assert fails("1", None) and fails(None, None) and fails("1", "1", None), "a retry is unknown"
    assert fails("1"), "nothing is retried"
