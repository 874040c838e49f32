"""Loads in which regions disagree, and their checks: retries that come late or go elsewhere, and rival counts of shards."""

import http.client
import json
import time
from collections import Counter, defaultdict
from contextlib import suppress

import sennit
from adapters import ClientState, CommandLine, Http, Python, outcome_of
from applications import passing_trouble
from cluster import REGIONS, Cluster

KEY_WINDOW_S = 8
RETRIED = [20, 21, 22]
RESULTS, NEWS = 30, 31


class Stranger(Cluster):
    """The same cluster, with another token."""

    @property
    def token(self):
        return (self.folder / "other.token").read_text()


def call(adapter, address, path, query, body=None):
    """Posts to one node, where a member lives. Gives 0 for a lost connection."""
    pinned = Http(adapter.cluster, lambda _: [address], adapter.region, adapter.random)
    with suppress(OSError, http.client.HTTPException), pinned.request("POST", path, query, body, timeout=15) as connection:
        response = connection.getresponse()
        return response.status, json.load(response)
    return 0, {}


class Disputes:
    """Roles for clients.py."""

    def addresses(self, region):
        return json.loads((self.folder / "http.json").read_text())[region]

    def retry(self):
        """Repeats keys of every age, by any adapter, in any region and with either token. A first attempt may come late too."""
        ways = [(cluster is self.cluster and region == self.region, adapter)
                for cluster in (self.cluster, Stranger(self.cluster.folder)) for region in REGIONS
                for adapter in (Python(cluster, region), Http(cluster, self.addresses, region, self.random), CommandLine(cluster, region))]
        home, made = [way for way in ways if way[0]], []
        print("ready", flush=True)
        while self.running(0.03):
            if not made or self.random.random() < 0.3:
                python = home[0][1]
                python.read(ClientState(), [RETRIED[0] + 100], lambda entries: None)
                made.append((self.entry()[0], self.random.sample(RETRIED, self.random.choice([1, 1, 2])), python.client.new_key(), time.monotonic()))
            name, shards, key, born = self.random.choice(made[-self.random.choice([1, 1, 10, len(made)]):])
            is_home, adapter = self.random.choice(self.random.choice([home[:2], home[:2], home, ways]))
            began = time.monotonic()
            outcome, stamp = adapter.append(ClientState(), shards, name.encode(), key)
            self.recorder.note("retried", name=name, shards=shards, key=key, home=self.region, is_home=is_home, began=began,
                               age=time.monotonic() - born, outcome=outcome, stamp=stamp)

    def tally(self, name):
        """Counts its region's entries of each key, under a guard. It keeps its first lookup of the topic, or now and then begins anew."""
        client, topic = self.connect(name)
        counts, stamps, bookmark, conflict = Counter(), set(), "beginning", None
        while self.running(0.03):
            with passing_trouble():
                if "fresh" in self.recorder.process and self.random.random() < 0.03:
                    client, topic = self.connect(name)
                    counts, stamps, bookmark = Counter(), set(), "beginning"
                with client.session().read(topic, start=bookmark) as reader:
                    entries, bookmark = list(reader), reader.bookmark
                counts.update(entry.key.decode() for entry in entries if entry.key and entry.origin == self.region)
                stamps.update(entry.stamp for entry in entries)
                if conflict:
                    self.recorder.note("asked", what=f"whether a read to the end reached {conflict}", got=conflict in stamps, due=True)
                key, entry, conflict = f"key-{self.random.randrange(5)}", self.entry()[0], None
                try:
                    client.session().append(topic, f"{entry} {counts[key]}", key=key, tag=key, unless_changed=bookmark)
                    self.recorder.note("tallied", topic=name, name=entry)
                except sennit.Conflict as error:
                    conflict = error.conflict
                except sennit.OutcomeUnknown:
                    pass
                if self.random.random() < 0.2:
                    entry = self.entry()[0]
                    if outcome_of(lambda: client.session().append(self.random.sample(topic.shards, 2), entry))[1]:
                        self.recorder.note("tallied", topic=name, name=entry)

    def share(self, name, group):
        client, topic = self.connect(name)
        member = None
        while self.running(0.02):
            with passing_trouble(), suppress(sennit.OutcomeUnknown):
                member = member or client.session().join_group(group, topic, order="per-key")
                owned = member.shards
                batch = member.batch(0.5, limit=self.random.choice([3, 1000]))
                is_steady = owned == member.shards
                member.commit_with(RESULTS, json.dumps([name, group, self.entry()[0], [entry.data.decode().split()[0] for entry in batch]]))
                for entry in batch:
                    if is_steady and len(entry.shards) > 1:
                        home = min(entry.shards, key=lambda shard: int(client.shard_name(shard).rpartition("/")[2]))
                        self.recorder.note("asked", what=f"whether the member with {owned} owns {home}, the home of {entry.data}", got=home in owned, due=True)

    def share_by_http(self, name, group):
        """Drops some answers, and repeats some commits."""
        adapter, path = Http(self.cluster, self.addresses, self.region, self.random), None
        while self.running(0.03):
            if not path:
                address = self.random.choice(self.addresses(self.region))
                _, answer = call(adapter, address, f"/v1/groups/{group}/members", {"topic": name, "order": "per-key"})
                path = "member" in answer and f"/v1/groups/{group}/members/{answer['member']}"
                continue
            status, page = call(adapter, address, f"{path}/read", {"limit": 100})
            if status in (0, 404):
                path = None
            elif status == 200 and page["entries"] and self.random.random() < 0.8:
                result = json.dumps([name, group, self.entry()[0], [entry["data"].split()[0] for entry in page["entries"]]])
                first, second = (call(adapter, address, f"{path}/commit", {"batch": page["batch"], "shards": RESULTS}, result) for _ in range(2))
                if first[0] == 200 and second[0] not in (0, 404):
                    self.recorder.note("asked", what="the stamp of a repeated commit", got=second[1].get("stamp", second), due=first[1]["stamp"])

    def announce(self):
        client, = self.connect()
        while self.running(1):
            with passing_trouble():
                topic = client.create_topic(self.entry()[0], 1)
                outcome_of(lambda: client.session().append([NEWS, topic.shard(0)], topic.name))

    def look_up(self):
        client, = self.connect()
        reader = None
        while self.running():
            with passing_trouble():
                reader = reader or client.session().read(NEWS, follow=True)
                for name in (entry.data.decode() for entry in reader.batch(1)):
                    try:
                        got = client.topic(name).name
                    except sennit.UnknownTopic as error:
                        got = repr(error)
                    self.recorder.note("asked", what=f"the topic of an entry that {self.region} delivered", got=got, due=name)


def retries_append_once(record):
    """6: However late a key is repeated, wherever and with whichever token, it has one entry at most, whose stamp every success gave."""
    for log in record.marks["retried_log"]:
        stamps = defaultdict(list)
        for name, stamp in log["entries"]:
            stamps[name].append(stamp)
        yield from (len(copies) > 1 and f"{log['where']}, {name} is at {copies}" for name, copies in stamps.items())
        for each in record.marks["retried"] if log["is_whole"] else []:
            yield each["outcome"] not in ("acknowledged", "unknown") and f"an append with a key was told {each}"
            yield each["stamp"] and [each["stamp"]] != stamps[each["name"]] and f"{log['where']}, {each} is at {stamps[each['name']]}"


def timely_retries_succeed(record):
    """6: Between the faults, a young key is acknowledged in its own region with its own token. Each pause must have a repeat of that kind."""
    tried, repeats = set(), []
    for each in record.marks["retried"]:
        if each["is_home"] and each["age"] < KEY_WINDOW_S / 2:
            for calm in record.marks["no_fault"]:
                if calm["began"] < each["began"] and each["at"] < calm["at"]:
                    yield not each["stamp"] and f"with no fault, a timely attempt was told {each}"
                    repeats += [calm] * (each["name"] in tried)
        tried.add(each["name"])
    yield not record.marks["no_fault"] and "the drill had no pause, so it shows nothing"
    yield from (calm not in repeats and f"no timely repeat ended in the pause {calm}" for calm in record.marks["no_fault"])


def rival_counts_move_no_key(record):
    """11, 12: In a region a key keeps its shard and its guards hold, and every region has each entry once."""
    for log in record.marks["tallies"]:
        counts, shards, names = Counter(), {}, Counter(name for name, *_ in log["entries"])
        for name, origin, key, shard, seen in log["entries"]:
            if key:
                yield seen != counts[origin, key] and f"{name} was decided on {seen} entries of {key}, but follows {counts[origin, key]}"
                yield shards.setdefault((origin, key), shard) != shard and f"{key} of {log['topic']} moved in {origin} at {name}"
                counts[origin, key] += 1
        for each in record.marks["tallied"]:
            yield each["topic"] == log["topic"] and names[each["name"]] != 1 and f"{log['region']} has {names[each['name']]} of {each}"


def shared_groups_skip_nothing(record):
    """14: No region processes an entry twice or a key's entries out of order, and the group's regions together skip none."""
    for log in record.marks["tallies"]:
        place = {entry[0]: (place, entry[2]) for place, entry in enumerate(log["entries"])}
        for group in {group for _, topic, group, _, _ in log["results"] if topic == log["topic"]}:
            done = [(origin, name) for origin, _, owner, _, names in log["results"] if owner == group for name in names]
            skipped = set(place) - {name for _, name in done}
            yield skipped and f"{group} skipped {len(skipped)} entries, such as {min(skipped)}"
            seen, newest = set(), {}
            for name in (name for origin, name in done if origin == log["region"]):
                at, key = place[name]
                yield name in seen and f"{group} processed {name} twice in {log['region']}"
                yield key and newest.get(key, -1) > at and f"{group} processed {name} after a later entry of {key} in {log['region']}"
                seen.add(name)
                newest[key] = at


KEY_CHECKS = [retries_append_once, timely_retries_succeed]
COUNT_CHECKS = [rival_counts_move_no_key, shared_groups_skip_nothing]
