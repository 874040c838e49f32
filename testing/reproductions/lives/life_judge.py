"""Judges the record of life.py. It prints `VERDICT promises name chances` for each check. Usage: life_judge.py RECORD"""
import json
import sys
from collections import Counter, defaultdict
from math import inf
from pathlib import Path

from sennit import Stamp

AGES = {"brief": 20, "aged": 30}


def judge(folder):  # noqa: C901
    events = defaultdict(list)
    lines = [json.loads(line.replace(b'"region-3"', b'"south"')) for path in Path(folder).glob("*.jsonl") for line in path.read_bytes().split(b"\n")[:-1]]
    for line in sorted(lines, key=lambda it: it["t"]):
        events[line["e"]].append(line)
    zero, chances, broken = min(it["t"] for it in lines), Counter(), defaultdict(list)

    def check(name, holds, *what):
        chances[name] += 1
        if not holds:
            broken[name].append(" ".join(map(str, what))[:900])
        return holds

    def at(seconds):
        return f"@{seconds - zero:.1f}"

    misnamed = [path.stem for path in Path(folder).glob("*.jsonl") if b'"region-3"' in path.read_bytes()]
    check("19 origins_have_their_names", not misnamed, "these processes got the origin region-3 for south:", misnamed)
    firsts = {it["name"]: it["first"] for it in events["topic"]}

    def topic_of(shard):
        return next(name for name, first in firsts.items() if 0 <= shard - first < 1024)

    sends, answers, acked = {}, defaultdict(list), {}
    attempts = Counter(it["id"] for it in events["send"])
    for it in events["send"]:
        sends.setdefault(it["id"], it)
    for it in events["answer"]:
        answers[it["id"]].append(it)
        if it["stamp"]:
            check("7,35,39 repeats_get_one_stamp", acked.setdefault(it["id"], it)["stamp"] == it["stamp"], it)
        elif sends[it["id"]]["kind"] == "keyed":
            check("37 keyed_is_never_refused", it["error"] == "OutcomeUnknown", it)
    finals = defaultdict(dict)
    for it in events["final"]:
        finals[it["what"]][(it.get("region"), it["name"]) if "name" in it else it.get("region")] = it
    living, retired = list(finals["orders"]), [it["region"] for it in events["retired"]]
    check("62 no_panic", not finals["panics"][None]["panics"], finals["panics"])
    for it in events["crash"]:
        check("0 harness", False, it["text"][-500:])
    check("52,53 healthy_in_the_end", "CRITICAL" not in (text := events["status"][0]["text"]) and (not events["status"][0]["code"] or "group" in text), text[-800:])

    for it in events["retired"]:
        if it.get("is_lost"):
            # What a destroyed region had not sent is lost, and so is all that rests on it.
            survived = {each[0] for event in [*events["witness"], *finals["orders"].values()] if event["region"] != it["region"] for each in event["entries"]}
            survived |= {name for event in events["restored"] if event["region"] != it["region"] for name in event["ids"]}
            survived |= {name for event in events["batch"] if event["region"] != it["region"] for name in event["ids"]}
            lost = {name for name, send in sends.items() if send["region"] == it["region"]} - survived
            lost |= {each["id"] for each in events["batch"] if each["region"] == it["region"]} - survived
            acked = {name: answer for name, answer in acked.items() if name not in lost}
            for event in [*events["witness"], *events["leg"]]:
                event["entries"] = [each for each in event["entries"] if each[0] not in lost]
            for kind in "commit", "asked":
                events[kind] = [each for each in events[kind] if each["id"] not in lost]
            events["order"] = [{**each, "ok": False, "answer": None} if each["region"] == it["region"] else each for each in events["order"]]
    truth, order, seen_at = {}, defaultdict(dict), defaultdict(dict)
    batches = {it["id"]: it for it in events["batch"]}
    for it in [*events["witness"], *events["leg"], *finals["orders"].values(), *finals["cut"].values()]:
        for name, stamp, origin, shards in it["entries"]:
            if name not in batches:
                check("7,19,33 one_identity", truth.setdefault(name, (stamp, origin, shards)) == (stamp, origin, shards), name, stamp, truth[name])
                seen_at[it["region"]][name] = min(it["t"], seen_at[it["region"]].get(name, inf))
    stamps = {name: Stamp(it[0]) for name, it in truth.items()}
    has_restarted = {it["region"] for it in events["witness_trimmed"]}
    for it in events["witness"]:
        for name, *_ in it["entries"]:
            check("20,24 tail_has_no_repeat", name not in order[it["region"]] or it["region"] in has_restarted, it["region"], name)
            order[it["region"]].setdefault(name, len(order[it["region"]]))
    for name, it in acked.items():
        if sends[name]["kind"] != "update":
            check("1,2,132,176 acknowledged_is_kept", truth.get(name, [0])[0] == it["stamp"], name, it, truth.get(name))
    for name, its in answers.items():
        if len(its) == attempts[name] and all(it.get("error") in ("Refused", "Conflict", "Fenced") for it in its):
            check("34,66 refused_is_absent", name not in truth, name, its)
    topics_of = {name: {topic_of(shard) for shard in it[2]} for name, it in truth.items()}
    for name in truth:
        check("4 atomic_is_whole", topics_of[name] == {topic for topic, _ in sends[name]["to"]}, name)
    for it in events["retired"]:
        late = [name for name in acked if sends[name]["region"] == it["region"] and sends[name]["t"] > it["t"] and attempts[name] == 1]
        check("258 retired_acknowledges_nothing", not late, late[:3])
    kept = {name for name in truth if topics_of[name] & {"orders", "pay"}}
    for region, places in order.items():
        last = {}
        for name in places:
            origin = truth[name][1]
            if region not in has_restarted:
                check("25 stamp_order", origin not in last or last[origin] < stamps[name], region, name)
                for cause in sends[name]["after"]:
                    if cause in places and attempts[name] in (1, 3):
                        check("6,13,26,136 causes_first", places[cause] < places[name], region, cause, name)
            last[origin] = stamps[name]
        if region in living:
            replay = [it[0] for it in finals["orders"][region]["entries"] if it[0] not in batches]
            check("13,82,94,121 every_region_has_all", set(replay) == kept and len(replay) == len(kept), region, list(kept - set(replay))[:5])
            if region not in has_restarted:
                check("3,5,20,23 tail_equals_replay", replay == [it for it in places if it in kept], region)
            if region != "south" and region not in has_restarted:
                check("85,91 tail_gets_all", not (lacks := [it for it in truth if it not in places]), region, lacks[:5])
    for region in order:
        last = None
        for name in sorted((it for it in truth if sends[it]["kind"] == "guarded" and truth[it][1] == region), key=stamps.get):
            check("63,70,138 guards", sends[name]["read"] == last, name, sends[name], last)
            last = name
    for it in events["asked"]:
        before = [send for send in events["send"] if send["id"] == it["id"] and send["t"] > it["t"]]
        if it["answer"]:
            check("41,42 was_committed", it["id"] in truth, it)
        else:
            check("41,42 was_committed", it["id"] not in truth or before, it)
    for region in order:
        numbers = sorted(int(it.split(".")[1]) for it in truth if it.startswith(f"w-{region}."))
        check("42 numbers_have_no_holes", numbers == list(range(1, len(numbers) + 1)), region)
    for it in events["order"]:
        if it["what"] == "raise" and it["ok"]:
            for region in living:
                check("135 raises_last", finals["counts"][region]["counts"][it["topic"]] >= it["count"], region, it)

    for region, it in finals["temps"].items():
        first, changes = finals["temps"][living[0]], [each for each in events["order"] if "life" in each]
        check("71,73,96 regions_agree_on_topics", (it["temps"], it["retains"]) == (first["temps"], first["retains"]), region, it["temps"], first["temps"], set(it["retains"].items()) ^ set(first["retains"].items()))
        lives = {life: entries for life, _, entries in it["temps"].values()}
        for life, entries in lives.items():
            check("139 nothing_of_an_earlier_life", all(each[1] == life for each in entries), region, entries)
        for each in (each for each in changes if each["ok"]):
            if each["what"] == "drop":
                check("139 deletions_last", each["life"] not in lives, region, each)
            elif not any(other["what"] == "drop" and other["life"] == each["life"] for other in changes):
                check("71,210 topics_are_kept", [each["stamp"], each["life"]] in lives.get(each["life"], []), region, each)

    def is_covered(name, region, by, kind="trim"):
        origin = truth[name][1]
        return any(it["region"] == region and it["t"] < by and origin in it["through"] and stamps[name] <= Stamp(it["through"][origin]) for it in events[kind])

    heard_at = {}

    cuts = [(it, mended["t"]) for it, mended in zip(events["fault"], events["mended"], strict=True) if it["kind"] in ("isolate", "all")]

    def readable_since(name, region):
        """A lower bound. A region that joins may never get what its origin had dropped, so only later entries count there."""
        sent, origin = sends[name]["t"], sends[name]["region"]
        if origin != region and (region != "south" or sent > events["founded"][0]["t"]):
            for cut, healed in cuts:
                if cut["t"] + 0.5 < sent < healed and (cut["kind"] == "all" or cut["region"] in (origin, region)):
                    return max(sent, healed - 0.5)
        return sent

    def may_be_gone(name, topic, region, by):
        if topic == "cut":
            return is_covered(name, region, by) or region == "south" and all(is_covered(name, it, by) for it in ("east", "central", "far") if it not in retired)
        changes = [it for it in events["order"] if it["what"] == "retain" and it.get("topic") == topic]
        since = readable_since(name, region)
        if topic == "shorter":
            return by - max(since, min((it["began"] for it in changes), default=inf)) > 25
        if topic == "longer":
            # A region has heard of a change once it has an entry that was appended after it.
            heard = [it["t"] for it in changes if it["ok"] and it["region"] == region]
            for it in [it for it in changes if it["ok"]] if region != "south" else []:
                if (region, it["t"]) not in heard_at:
                    later = (t for each, t in seen_at[region].items() if sends[each]["region"] == it["region"] and sends[each]["t"] > it["t"] and attempts[each] == 1)
                    heard_at[region, it["t"]] = min(later, default=inf)
                heard.append(heard_at[region, it["t"]])
            if region == "south":
                return any(may_be_gone(name, topic, it, by) for it in ("east", "central", "far"))
            return min([by, *heard]) - since > AGES["brief"]
        return topic in AGES and by - since > AGES[topic]

    for region, it in finals["cut"].items():
        left = {each[0] for each in it["entries"]}
        for name in (name for name in truth if "cut" in topics_of[name]):
            if name in left:
                check("90 trims_last", not is_covered(name, region, inf, "trimmed"), region, name)
            else:
                check("166,167 new_region_gets_untrimmed" if region == "south" else "88,89,93 trims_take_no_more", may_be_gone(name, "cut", region, inf), region, name, truth[name])

    for region, it in finals["longer"].items():
        left = {each[0] for each in it["entries"]}
        for name in (name for name in truth if "longer" in topics_of[name]):
            check("86,94,96 a_longer_retention_keeps", name in left or may_be_gone(name, "longer", region, it["t"]), region, name, truth[name], at(sends[name]["t"]))

    readers, legs = {it["id"]: it for it in events["reader"]}, defaultdict(list)
    for it in events["leg"]:
        legs[it["id"]].append(it)
    by_scope = defaultdict(list)
    for name in sorted(truth, key=stamps.get):
        for topic, key in sends[name]["to"]:
            by_scope[topic, key].append(name)
        for topic in topics_of[name]:
            by_scope[topic, None].append(name)
    for reader, its in legs.items():
        spec, got, reached = readers[reader], set(), {}
        scope, start, wanted = [tuple(it) for it in spec["scope"]], spec["start"], defaultdict(set)
        for part in scope:
            for name in by_scope[part]:
                wanted[name].add(part[0])
        what, begun = f"{reader} {scope} from {start} {spec['detail']}", {}
        if start == "stamp" and not spec["detail"]:
            continue

        opening = its[0]

        def is_due(name):
            """Whether the start is surely before it."""
            origin = truth[name][1]  # noqa: B023
            if start == "beginning" or start == "oldest" and wanted[name] & {"orders", "pay"} and all(it in ("orders", "pay") for it, _ in scope):  # noqa: B023
                return True
            if start == "time" and sends[name]["t"] > spec["detail"] + 0.05:  # noqa: B023
                return True
            if start == "stamp" and origin == spec["detail"][0]:  # noqa: B023
                return stamps[name] >= Stamp(spec["detail"][1])  # noqa: B023
            if start == "oldest":  # noqa: B023
                if not all(may_be_gone(name, topic, opening["region"], opening["t"]) for topic in wanted[name]):  # noqa: B023
                    return True
                return any((shard, origin) in begun and begun[shard, origin] < stamps[name] for shard in truth[name][2] if (topic_of(shard), None) in scope)  # noqa: B023
            return sends[name]["t"] > its[0]["t"] or origin in begun and begun[origin] < stamps[name]  # noqa: B023

        for number, leg in enumerate(its):
            region, last = leg["region"], -1
            where = f"{what}, leg {number} of {[it['region'] for it in its]} {at(leg['began'])}"
            for name, _, origin, shards in leg["entries"]:
                check("30,79,80,137 bookmarks_repeat_nothing", name not in got, where, name, truth[name], "joined" * leg["joined"])
                got.add(name)
                reached[origin] = stamps[name]
                own = [shard for shard in shards if topic_of(shard) in dict(scope)]
                for key in [origin, *((shard, origin) for shard in own if len(own) == 1)]:
                    begun.setdefault(key, stamps[name])
                if name in order[region] and region not in has_restarted:
                    check("3,23 readers_agree", order[region][name] > last, where, name)
                    last = order[region][name]
                if start == "end":
                    check("78 end_is_the_end", seen_at[its[0]["region"]].get(name, inf) > its[0]["began"], where, name)
                for cause in sends[name]["after"]:
                    if cause in wanted and attempts[name] in (1, 3) and start == "beginning":
                        check("6,26 readers_get_causes_first", cause in got, where, name, cause)
            missing = [name for name in wanted if name not in got]
            skipped = [name for name in missing if truth[name][1] in reached and stamps[name] < reached[truth[name][1]] and is_due(name)]
            label = "83,85,87,88,95 oldest_skips_nothing" if start == "oldest" else "30,74,76,78,87,133,137 readers_skip_nothing"
            if not check(label, not skipped, where, len(skipped), [(it, truth[it], sends[it]["to"], at(sends[it]["t"])) for it in skipped[:2]]):
                break
            if leg["ending"] == "end":
                known = [name for name in missing if is_due(name) and (seen_at[region].get(name, inf) < leg["began"] or sends[name]["region"] == region and name in acked and acked[name]["t"] < leg["began"])]
                if not check("12,29,87 ends_are_fresh", not known, where, len(known), [(it, truth[it], sends[it]["to"], at(sends[it]["t"])) for it in known[:2]]):
                    break
                if start == "last" and number == 0 and all(it in (("orders", None), ("pay", None)) for it in scope):
                    check("77 last_n", len(leg["entries"]) == spec["detail"] or len(leg["entries"]) < spec["detail"] and all(seen_at[region].get(it, inf) > leg["began"] for it in missing), where, len(leg["entries"]))
            elif leg.get("error") == "Trimmed":
                def may_want(name):
                    # A bookmark has no time, so after the first leg it also wants what its region had yet to get.
                    if start == "time" and number and seen_at[its[0]["region"]].get(name, inf) > its[0]["began"]:  # noqa: B023
                        return True
                    if start == "time":  # noqa: B023
                        return acked.get(name, {"t": inf})["t"] > spec["detail"] - 0.05  # noqa: B023
                    if start == "end":  # noqa: B023
                        return seen_at[its[0]["region"]].get(name, inf) > its[0]["began"]  # noqa: B023
                    return truth[name][1] not in reached or stamps[name] > reached[truth[name][1]]  # noqa: B023
                gone = any(may_be_gone(name, topic, region, leg["t"]) for topic, _ in scope for name in by_scope[topic, None] if name not in got and may_want(name))
                check("83,88,94,95 trimmed_is_true", gone, where, at(its[0]["began"]), leg["text"])
            elif leg["ending"] == "error":
                check("30,31 errors_are_retryable", leg["retryable"] or region in retired or leg["error"] == "ConnectError", where, leg["error"], leg["text"])

    began = {it["run"]: it["t"] for it in events["restoring"]}
    bank = {name for name in acked if sends[name]["kind"] == "update"}
    for it in events["restored"]:
        lacks = [name for name in bank - set(it["ids"]) if sends[name]["region"] == it["region"] and acked[name]["t"] < began[it["run"]]]
        check("106,107,110 restores_are_whole", not lacks and len(set(it["ids"])) == len(it["ids"]), it["run"], at(it["t"]), lacks[:3], [k for k, n in Counter(it["ids"]).items() if n > 1][:3])
        last = defaultdict(lambda: -1)
        mine = defaultdict(list)
        for name in bank:
            mine[sends[name]["region"]].append(name)
        for names in mine.values():
            flags = [name in set_ for set_ in [set(it["ids"])] for name in sorted(names, key=lambda name: Stamp(acked[name]["stamp"]))]
            check("106,107,110 restores_are_whole", flags == sorted(flags, reverse=True), it["run"], at(it["t"]), "has a hole")
    for it in events["error"]:
        if it["role"] == "machine":
            check("107 replicas_can_restore", it["error"] != "Trimmed" or it["region"] == "south", it, at(it["t"]))

    results = [it for it in finals["orders"][living[0]]["entries"] if it[0] in batches]
    http_stamps = {}
    stored = Counter(it[0] for it in results)
    for it in events["commit"]:
        holds = stored[it["id"]] == 1 if it["stamp"] else stored[it["id"]] <= (it["error"] == "OutcomeUnknown")
        if it.get("http"):
            check("104 http_commits_tell_the_truth", holds and (not it["stamp"] or http_stamps.setdefault(it["id"], it["stamp"]) == it["stamp"]), it)
            continue
        check("98,222 commits_tell_the_truth", holds, it)
    for region in living:
        had = set()
        for name, *_ in finals["orders"][region]["entries"]:
            had.add(name)
            if name in batches:
                check("103 results_follow_entries", all(it in had for it in batches[name]["ids"] if it in kept), region, name)
    for spec in events["group"]:
        group, kind = spec["name"], spec["kind"]
        failures = [it for it in events["member_failed"] if it["group"] == group]
        done = defaultdict(list)
        for name, *_ in results:
            if batches[name]["group"] == group:
                for place, each in enumerate(batches[name]["ids"]):
                    done[each].append({**batches[name], "place": place})
        due = bank if group == "bank" else {name for name in truth if topics_of[name] & set(spec["topics"])}
        if spec["start"] == "end":
            joined = min((it["t"] for it in events["joined"] if it["group"] == group), default=inf)
            due = {name for name in due if sends[name]["t"] > joined}
        is_behind = False
        for it in failures:
            if it["error"] == "Trimmed":
                is_behind = True
                undone = [name for name in due if name in truth and not any(each["t"] < it["t"] - 1 for each in done.get(name, []))]
                holds = any(may_be_gone(name, topic, it["region"], it["t"]) for name in undone for topic in topics_of[name] & set(spec["topics"]))
                check("105,109 group_trimmed_is_true", holds, group, it["region"], at(it["t"]), it["text"])
            else:
                check("105 members_meet_no_surprise", it["retryable"] or it["region"] in retired or it["error"] == "ConnectError" or kind == "cycle" and "deleted" in it["text"], group, it["region"], at(it["t"]), it["error"], it["text"])
        if any("dropped its place" in it["text"] for it in failures) and "failed" in finals["group"][living[0], group]["said"]:
            # It has expired for good, which was judged above.
            continue
        orders = [it for it in events["order"] if it.get("group") == group or it["what"] == "skip" == group]
        if kind == "skip":
            due -= {it["id"] for it in orders if "id" in it and it.get("answer") is not False}
            for it in orders:
                if it.get("answer"):
                    late = [each for each in done.get(it["id"], []) if each["region"] == it["region"] and each["asked"] > it["t"] + 1.5]
                    check("142,228 skips_work", not late, it, [at(each["asked"]) for each in late])
        if kind == "jumps":
            due = {name for name in due if sends[name]["t"] > max((it["t"] for it in orders if it.get("how") == "end"), default=0)}
        since = max((it["began"] for it in orders if it["what"] in ("reset", "delete") and it["ok"]), default=0)
        for region in living if kind == "every" else [None]:
            missing = {name for name in due if not any(it["t"] > since and region in (None, it["region"]) for it in done.get(name, []))}
            if group == "everybrief" and region == "south":
                missing = {it for it in missing if sends[it]["t"] > min(each["t"] for each in events["joined"] if each["group"] == group and each["region"] == region)}
            if is_behind and kind == "every":
                continue
            if is_behind:
                # Only what precedes a finished entry of its key and origin.
                reached = {}
                for name in sorted(done.keys() & truth.keys(), key=stamps.get):
                    if len(sends[name]["to"]) == 1:
                        reached[truth[name][1], *sends[name]["to"][0]] = stamps[name]
                missing = {it for it in missing if it in truth and len(sends[it]["to"]) == 1 and (last := reached.get((truth[it][1], *sends[it]["to"][0]))) and stamps[it] < last}
            some = sorted(missing, key=lambda it: sends[it]["t"])
            lags = [finals["group"][it, group]["said"].get("lag_entries") for it in living]
            check("144 no_lag_is_left", is_behind or missing or lags == [0] * len(living), group, lags, finals["group"][living[0], group]["said"].get("failed"))
            label = {"every": "102,227", "reset": "141,228", "skip": "142", "cycle": "143"}.get(kind, "97,99,101,130,140,209,224,226")
            check(f"{label} groups_skip_nothing", not missing, group, region, len(missing), "of", len(due), "lags", lags, [(it, truth.get(it), at(sends[it]["t"])) for it in some[:2] + some[-1:]])
        twice = {name: its for name, its in done.items() if len(its) > 1}

        def shown(names):
            return len(names), [(it, truth.get(it), [(each["region"], at(each["t"])) for each in twice[it]]) for it in names[:2] + names[-1:]]  # noqa: B023

        if kind == "every":
            names = [name for name, its in twice.items() if len({it["region"] for it in its}) < len(its)]
            check("102 a_region_repeats_nothing", not names, group, shown(names))
        elif kind == "forced" or spec["rival"]:
            for region in living:
                said = finals["group"][region, group]["said"]
                ranges = [each for work in said.get("repeated", []) for each in work["entries"]]
                hidden = [name for name in twice if not any(it["origin"] == truth[name][1] and (not it["after"] or Stamp(it["after"]) < stamps[name]) and stamps[name] <= Stamp(it["through"]) for it in ranges)]
                check("131,225 repeats_are_named", not hidden or len(said.get("repeated", [])) >= 16, group, region, shown(hidden), ranges)
        elif kind in ("strict", "skip"):
            check("97,99,101,130 groups_repeat_nothing", not twice, group, shown(list(twice)))
            for name, (it, *_) in done.items():
                for cause in sends[name]["after"]:
                    is_ordered = spec["order"] == "causal" or len(sends[name]["to"]) == 1 == len(sends[cause]["to"]) and sends[name]["to"][0][1] == sends[cause]["to"][0][1]
                    if cause in done and is_ordered and attempts[name] in (1, 3):
                        check("129,140,219 groups_keep_order", (done[cause][0]["t"], done[cause][0]["place"]) < (it["t"], it["place"]), group, cause, name, at(it["t"]))
        elif kind == "reset":
            after = max((it["t"] for it in orders if it["what"] == "reset"), default=0)
            names = [name for name, its in twice.items() if sum(it["asked"] > after + 8 for it in its) > 1]
            check("141 a_reset_repeats_once", not names, group, shown(names))

    print(len(sends), "appends,", len(truth), "entries,", len(events["leg"]), "legs,", len(results), "results; witnesses trimmed:", has_restarted)
    print(Counter((it["role"], it["error"], it["text"][:70]) for it in events["error"] if not it["retryable"]).most_common(8))
    print(Counter((it["status"], it["text"][:90]) for it in events["http_ended"]).most_common(8))
    for name in sorted(chances, key=lambda it: int(it.split()[0].split(",")[0])):
        print("BROKEN" if name in broken else "kept  ", name, chances[name], "chances", *[f"({len(broken[name])} failed)"] if name in broken else [])
        for what in broken.get(name, [])[:4]:
            print("      ", what)
    return list(broken)


if __name__ == "__main__":
    sys.exit(bool(judge(sys.argv[1])))
