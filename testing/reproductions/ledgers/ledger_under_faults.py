"""Batches, transfers and reads by key over HTTP, and from Go and Java if $SENNIT_CLIENTS is set, while nodes fail, regions are
cut, the topic is raised and lanes split. Every answer is then checked against the log. $SEED picks the faults.
"""

import os
import random
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from rig import SMALL_FILES, Cluster, background, expect, faults, main, started
from script import say

REGIONS, SEED = ["east", "far"], int(os.environ.get("SEED", "1"))
KEYS = [f"k{n}" for n in range(10)] + ["é ü&=,+", "long" * 20, "long" * 20 + "x", "x" * 23, "x" * 24]
stop = threading.Event()
# By an entry's id, which begins its data.
named: dict[str, list[str]] = {}
acknowledged: dict[str, str] = {}
refused: set[str] = set()
counts: Counter[str] = Counter()
# A region, a key, the id that was acknowledged before the read began, and the id that it gave.
latests: list[tuple[str, str, str, str | None]] = []
followed: list[tuple[str, list[str], list[str]]] = []


def ids(entries: list[dict[str, Any]]) -> list[str]:
    return [it["data"].split()[0] for it in entries]


def send(cluster: Cluster, region: str, key: str, batch: list[dict[str, Any]], is_repeat: bool = False) -> str | None:
    """Repeats a batch at any node, sometimes hanging up early. It gives the context if all were appended."""
    in_doubt = set(ids(batch)) if is_repeat else set()
    for _ in range(300):
        status, answer = cluster.http(region, "/v1/append/batch", batch, key, random.choice([0.02, 1, 20]), topic="ledger")
        counts[f"batch {status} {answer.get('error', '') if status else ''}"] += 1
        own = {it.get("entry"): it for it in answer.get("errors", [])}
        for index, (name, stamp) in enumerate(zip(ids(batch), answer.get("stamps") or [None] * len(batch), strict=True)):
            if stamp:
                expect(acknowledged.setdefault(name, stamp) == stamp, f"{name} got {stamp} and {acknowledged[name]}")
            elif own.get(index, answer).get("attempt") != "refused":
                in_doubt.add(name)
        if status == 200:
            return answer["context"]
        if not answer["retryable"]:
            expect(status == 409, f"a batch failed for good: {str(answer)[:600]}")
            break
    refused.update(set(ids(batch)) - in_doubt - acknowledged.keys())
    return None


def write(cluster: Cluster, region: str, writer: str, is_numbered: bool) -> None:
    sent, root = [], ""
    while not stop.is_set():
        number, batch = len(sent), []
        if number % 30 == 0 or not is_numbered:
            root = cluster.ask(region, "/v1/keys", "")[1]["key"]
        for index in range(random.choice([1, 5, 60])):
            name = f"{writer}/{number}/{index}"
            keys = named[name] = random.sample(KEYS, random.choice([1] * 10 + [2, 3]))
            batch.append({"key": keys[0], "data": f"{name} {os.urandom(150).hex()}"} | ({"keys": keys[1:]} if keys[1:] else {}))
        sent.append((f"{root}+{number}" if is_numbered else root, batch))
        context = send(cluster, region, *sent[-1])
        if number % 3 == 0:
            send(cluster, region, *random.choice(sent), is_repeat=True)
        if context and number % 4 == 0:
            name, where = ids(batch)[-1], random.choice([region] * 3 + REGIONS)
            key, context = named[name][-1], context if where != region or number % 8 else None
            status, page = cluster.http(where, "/v1/read", topic="ledger", keys=key, last=1, context=context)
            expect(status == 200 or page["retryable"], f"the last of {key} in {where} gave {page}")
            if status == 200 and (page["entries"] or page["at_end"]):
                latests.append((where, key, name, next(iter(ids(page["entries"])), None)))
        time.sleep(0.1)


def teller(cluster: Cluster, region: str, writer: str) -> None:
    """Each transfer states its accounts' versions, so a guard that fails to hold shows as a version that is used twice."""
    accounts, number = [f"{region}-account-{n}" for n in range(6)], 0
    versions, bookmark = Counter[str](), None
    while not stop.is_set():
        entries, bookmark = cluster.pages(region, bookmark, topic="ledger", keys=accounts, only="true")
        versions.update(account for name in ids(entries) for account in named[name])
        batch = []
        for _ in range(3):
            name, number = f"{writer}/{number}", number + 1
            pair = named[name] = random.sample(accounts, random.choice([1, 2, 2]))
            data = " ".join([name, *(str(versions[it]) for it in pair)])
            batch.append({"key": pair[0], "keys": pair[1:], "tag_keys": True, "unless_changed": bookmark, "data": data})
        send(cluster, region, cluster.ask(region, "/v1/keys", "")[1]["key"] + "+0", batch)
        time.sleep(0.1)


def counter(cluster: Cluster, region: str, writer: str) -> None:
    """Like a teller, but it takes the version and the bookmark from the account's last entry."""
    number = 0
    while not stop.is_set():
        name, number = f"{writer}/{number}", number + 1
        [account] = named[name] = [f"{region}-counter-{random.randrange(3)}"]
        status, page = cluster.http(region, "/v1/read", topic="ledger", keys=account, last=1)
        if status == 200 and (page["entries"] or page["at_end"]):
            version = sum(int(it["data"].split()[1]) + 1 for it in page["entries"])
            entry = {"key": account, "tag_keys": True, "unless_changed": page["bookmark"], "data": f"{name} {version}"}
            send(cluster, region, cluster.ask(region, "/v1/keys", "")[1]["key"] + "+0", [entry])


def follow(cluster: Cluster, keys: list[str], regions: list[str]) -> None:
    seen, bookmark, is_last = [], None, False
    while not is_last:
        is_last = stop.is_set() and counts["settled"] > 0
        entries, bookmark = cluster.pages(random.choice(regions), bookmark, topic="ledger", keys=keys, only="true", limit=100)
        seen += ids(entries)
        time.sleep(0.5)
    followed.append((regions[0] if len(regions) == 1 else "", keys, seen))


def thin_client(cluster: Cluster, region: str, language: str, tails: list[Any]) -> None:
    sys.path.append(str(Path(__file__).resolve().parents[3] / "clients/tests"))
    from drivers import Driver, Failed, record, texts

    client, tail, number = Driver(language), Driver(language), 0
    for it in [client, tail]:
        it.ask("connect", nodes=cluster.urls(region), timeoutMs=8000)
    tail.tell("tail", topics=["ledger"], keys=KEYS[9:12], only=True)
    tails.append((region, tail, texts))
    while not stop.is_set():
        names, number = [f"{language}/{number}/{index}" for index in range(20)], number + 1
        named.update({name: random.sample(KEYS, random.choice([1] * 10 + [2, 3])) for name in names})
        for name, outcome in zip(names, client.append(*(record("ledger", it, *named[it]) for it in names)), strict=True):
            counts[f"{language} {outcome.get('outcome', 'ok')} {outcome.get('error', '')}"] += 1
            if "stamp" in outcome:
                acknowledged[name] = outcome["stamp"]
            elif outcome["outcome"] == "refused":
                refused.add(name)
        try:
            found = texts(client.ask("latest", topic="ledger", key=named[names[-1]][-1])["entries"])
            if names[-1] in acknowledged:
                latests.append((region, named[names[-1]][-1], names[-1], found[0].split()[0] if found else None))
        except Failed as failure:
            expect(failure.answer.get("retryable"), f"{language}'s latest gave {failure}")
        time.sleep(0.3)
    client.kill()


def of_keys(log: list[str], keys: list[str]) -> list[str]:
    return [name for name in log if set(keys) & set(named[name])]


def same(what: str, got: list[str], wanted: list[str]) -> None:
    extra, missing = list((Counter(got) - Counter(wanted)).elements()), list((Counter(wanted) - Counter(got)).elements())
    expect(got == wanted, f"{what}: {len(got)} for {len(wanted)}, with extra {extra[:5]} and missing {missing[:5]}")


def check_log(region: str, entries: list[dict[str, Any]]) -> None:
    log, stamps = ids(entries), dict(zip(ids(entries), (it["stamp"] for it in entries), strict=True))
    same(f"{region}'s entries, once each", sorted(log), sorted(stamps))
    expect(not (wrong := [it for it, stamp in acknowledged.items() if stamps.get(it) != stamp]), f"{region} lacks {wrong[:9]}")
    expect(not refused & stamps.keys(), f"{region} has refused entries: {list(refused & stamps.keys())[:9]}")
    versions, last = Counter[str](), {}
    for name, entry in zip(log, entries, strict=True):
        expect(entry["key"] == named[name][0], f"{name} has the key {entry['key']}")
        if name.startswith("teller"):
            expect(entry["data"].split()[1:] == [str(versions[it]) for it in named[name]], f"{entry} passed its guard")
            versions.update(named[name])
        elif len(named[name]) == 1 and name in acknowledged:
            writer, *place = name.split("/")
            chain, place = (writer, entry["key"]), list(map(int, place))
            expect(last.get(chain, []) < place, f"{name} follows {last.get(chain)} in {region}")
            last[chain] = place
    places = {name: index for index, name in enumerate(log)}
    for _, key, before, got in (it for it in latests if it[0] == region):
        expect(got and key in named[got] and places[got] >= places[before], f"after {before}, {key}'s last in {region} was {got}")
    for where, keys, seen in followed:
        if where == region:
            same(f"a follower of {keys} in {region}", seen, of_keys(log, keys))
        elif not where:
            same(f"a roaming follower of {keys}", sorted(seen), sorted(of_keys(log, keys)))


def check_keys(cluster: Cluster, region: str, log: list[str], **start: str) -> None:
    for keys in [KEYS[:2], *([it] for it in KEYS[9:]), ["east-account-0"], ["nobody"]]:
        wanted = of_keys(log, keys)
        same(f"{keys} in {region}", ids(cluster.pages(region, topic="ledger", keys=keys, only="true", **start)[0]), wanted)
        for last in (it for it in [1, 7, 300] if not start or it < len(wanted)):
            got = ids(cluster.pages(region, topic="ledger", keys=keys, last=last)[0])
            same(f"the last {last} of {keys} in {region}", got, wanted[-last:])


def case(folder: Path) -> None:
    dice, flags = random.Random(SEED), ["--tls"] * ("SENNIT_CLIENTS" not in os.environ)
    with started(folder, "--regions", "east,far", "--nodes", "3", *flags, config=SMALL_FILES + 'local_bytes = "4MiB"\n') as cluster:
        cluster.must("topic", "create", "ledger", "--shards", 2)
        cluster.insist("topic", "describe", "ledger", "--region", "far")
        tails: list[Any] = []
        writers = [background(write, cluster, it, f"{it}{n}", n > 0) for it in REGIONS for n in range(2)]
        writers += [background(teller, cluster, it, f"teller-{it}{n}") for it in REGIONS for n in range(2)]
        writers += [background(counter, cluster, it, f"teller-{it}{n}") for it in REGIONS for n in range(2, 4)]
        if "SENNIT_CLIENTS" in os.environ:
            writers += [background(thin_client, cluster, *it, tails) for it in zip(REGIONS, dice.sample(["go", "java"], 2), strict=True)]
        readers = [
            background(follow, cluster, dice.sample(KEYS, n), it) for n, it in [(1, ["east"]), (2, ["far"]), (1, REGIONS), (3, REGIONS)]
        ]
        for change in [
            "topic resize ledger --shards 4",
            "admin grow --lanes 4 --yes",
            "topic resize ledger --shards 12",
            "admin grow --lanes 6 --yes",
        ]:
            cluster.break_something(dice, REGIONS)
            fault = background(cluster.break_something, random.Random(dice.random()), REGIONS)
            time.sleep(0.3)
            say(change)
            cluster.insist(*change.split(), *(["--region", dice.choice(REGIONS)] * ("resize" in change)))
            fault.join()
            if "lanes 4" in change:
                early, bookmark = cluster.pages("east", topic="ledger")
        time.sleep(3)
        stop.set()
        for it in writers:
            it.join()
        cluster.healthy()
        time.sleep(3)
        counts["settled"] = 1
        for it in readers:
            it.join()
        say(dict(counts), len(acknowledged), "acknowledged,", len(refused), "refused,", len(latests), "latest")
        logs = {region: cluster.read("ledger", "--region", region) for region in REGIONS}
        for region, tail, texts in tails:
            wanted = of_keys(ids(logs[region]), KEYS[9:12])
            same(f"a thin client's tail in {region}", [it.split()[0] for it in texts(tail.take(len(wanted)))], wanted)
            tail.kill()
        for region, entries in logs.items():
            check_log(region, entries)
            check_keys(cluster, region, ids(entries))
        say("trimming, with", len(faults), "faults so far")
        (folder / "early").write_text(bookmark)
        for region, entries in logs.items():
            cluster.insist("trim", "--topic", "ledger", "--before", folder / "early", "--region", region)
            gone = set(ids(early))
            check_keys(cluster, region, [it for it in ids(entries) if it not in gone], start="oldest")
            status, page = cluster.ask(region, "/v1/read", topic="ledger", keys="nobody", last=1)
            expect(status == 410, f"a search passed a trim: {page}")


main(case)
