"""Programs that are built on topics (consumer groups, trims, snapshots, state machines), and the checks of their promises.

Each has topics of its own, which are kept for ever. `far` trims none of them, so its last reading is the yardstick of
what was ever appended. The checks yield as those of safety.py and timing.py do.
"""

import json
import time
import zlib
from collections import Counter, defaultdict
from contextlib import contextmanager
from itertools import filterfalse
from math import inf
from random import Random

import sennit
from cluster import REGIONS
from adapters import Python, outcome_of
from timing import limit

TOPICS = {"work": 4, "results": 2, "journal": 3, "bank": 4}
KEEPER = "far"
ACCOUNTS = 3
# The group with the default order and one home, which has a member in every region.
CAUSAL = "causal"


@contextmanager
def passing_trouble():
    """Lets a role go on after any error that says that a retry is useful. Others are surprises."""
    try:
        yield
    except TimeoutError:
        pass
    except sennit.SennitError as error:
        if not error.retryable:
            raise


def names_by_shard(entries):
    names = defaultdict(list)
    for entry in entries:
        for shard in entry.shards:
            names[str(shard)].append(entry.data.decode())
    return names


def fold(account, name):
    """An account is the number of its entries, and a checksum of their names in order."""
    count, checksum = account or (0, 0)
    return [count + 1, zlib.crc32(name.encode(), checksum)]


def owner(_, key):
    return key.decode().rpartition("-")[0]


def apply(accounts, entry):
    name, key, _ = json.loads(entry.data)
    accounts[key] = fold(accounts.get(key), name)


def contents(name):
    random = Random(name)
    return f"{name} ".encode() + random.randbytes(random.choice([10, 100_000, 1_500_000]))


class Programs:
    """Roles for clients.py."""

    def connect(self, *topics, region=None):
        client = Python(self.cluster, region or self.region).client
        while True:
            with passing_trouble():
                return client, *map(client.topic, topics)

    def produce(self):
        """Some of the journal's entries are atomic, so that a trim takes them from one shard and not from another."""
        client, work, journal = self.connect("work", "journal")
        while self.running(0.01):
            topic, name = self.random.choice([work, journal]), self.entry()[0]
            shards = self.random.sample(topic.shards, 1 if topic is work else self.random.choice([1, 1, 2]))
            outcome = outcome_of(lambda: client.session().append(shards, name))[0]
            self.recorder.note("produced", name=name, region=self.region, shards=list(map(str, shards)), outcome=outcome)

    def process(self, member, group, results, timeout):
        """Commits one batch, with a result that lists it. Says whether there was one."""
        name, batch = self.entry()[0], member.batch(timeout, limit=self.random.choice([1, 20, 1000]))
        if not batch:
            return False
        self.recorder.note("batch", group=group, process=self.recorder.process, shards=sorted(names_by_shard(batch)))
        time.sleep(self.random.uniform(0, 0.02))
        outcome = "unknown"
        listed = {"merged": [entry.data.decode() for entry in batch]} if group == CAUSAL else names_by_shard(batch)
        try:
            member.commit_with(results, json.dumps([name, group, listed]), key=group)
            outcome = "acknowledged"
        except sennit.Replaced:
            outcome = "refused"
        except sennit.OutcomeUnknown:
            pass
        finally:
            self.recorder.note("commit", name=name, outcome=outcome)
        return True

    def consume(self):
        """A member of its region's own group."""
        client, work, results = self.connect("work", "results")
        member = None
        while self.running():
            with passing_trouble():
                if not member:
                    member = client.session().join_group(self.region, work, order="per-key")
                    print("ready", flush=True)
                self.process(member, self.region, results, 0.5)

    def rove(self):
        """The only member of a group that keeps moving to another region, with no context."""
        homes = [self.connect("work", "results", region=region) for region in REGIONS]
        while self.running():
            client, work, results = self.random.choice(homes)
            with passing_trouble(), client.session().join_group("roving", work, order="per-key") as member:
                client.move_group("roving", every_region=True)
                for _ in range(20):
                    self.process(member, "roving", results, 0.5)

    def take_turns(self):
        """A member of the causal group. It leaves after some work, and stays away until another region can have taken over."""
        client, work, results = self.connect("work", "results")
        while self.running(4):
            with passing_trouble(), client.session().join_group(CAUSAL, work) as member:
                batches = self.random.randrange(1, 40)
                while batches and self.running():
                    with passing_trouble():
                        batches -= self.process(member, CAUSAL, results, 0.5)

    def trim(self):
        """Reads the journal, trims some of its shards behind itself, and looks at what is left."""
        client, journal = self.connect("journal")
        bookmark = "beginning"
        while self.running(0.3):
            with passing_trouble():
                with client.session().read(journal, start=bookmark) as reader:
                    had = names_by_shard(list(reader))
                    bookmark = reader.bookmark
                self.recorder.note("trimmer_read", region=self.region, had=had)
                # One shard is never trimmed.
                shards = self.random.sample(journal.shards[1:], self.random.choice([1, 2]))
                self.recorder.note("trim_asked", region=self.region, shards=list(map(str, shards)))
                client.session().trim(shards, bookmark)
                self.recorder.note("trim_done", region=self.region, shards=list(map(str, shards)))
                self.note_what_is_left(client, self.random.choice(journal.shards))

    def note_what_is_left(self, client, shard, is_last=False):
        began = time.monotonic()
        try:
            names = [entry.data.decode() for entry in client.session().read(shard, start="oldest")]
        except sennit.Trimmed:
            # The trim that was just made may reach a node in the middle of this read.
            assert not is_last, f"a read from the oldest entry of {shard} was told trimmed in a settled cluster"
            return
        self.recorder.note("left", region=client.region, shard=str(shard), began=began, names=names, is_last=is_last)

    def save(self):
        """Saves snapshots under its region's name, and abandons some halfway."""
        client, work = self.connect("work")
        while self.running(0.5):
            with passing_trouble():
                session, name = client.session(), self.entry()[0]
                with session.read(work, start="end") as reader:
                    writer = session.begin_snapshot(self.region, reader.bookmark)
                writer.write(contents(name))
                if self.random.random() < 0.8:
                    self.recorder.note("finishing", name=name, snapshot=self.region)
                    writer.finish()
                    self.recorder.note("saved", name=name, snapshot=self.region)

    def load(self):
        client, = self.connect()
        while self.running(0.3):
            with passing_trouble():
                self.note_a_load(client, self.random.choice(REGIONS))

    def note_a_load(self, client, snapshot, is_last=False):
        began, reader = time.monotonic(), client.session().load_snapshot(snapshot)
        data = reader and reader.read_to_end()
        name = data and data.split(b" ")[0].decode(errors="replace")
        self.recorder.note("loaded", region=client.region, snapshot=snapshot, began=began, name=name,
                           is_whole=not reader or data == contents(name), is_last=is_last)

    def bank(self):
        """One of two rival replicas in its region. It often starts again from a snapshot, which may be another region's."""
        client, bank = self.connect("bank")
        while self.running():
            with passing_trouble():
                machine = client.session().state_machine("bank", bank, {}, apply, owner=owner, snapshot_every=40, trim=self.region != KEEPER)
                for _ in range(self.random.randrange(100)):
                    if self.running(0.02):
                        self.update(machine)

    def update(self, machine):
        name, key = self.entry()[0], f"{self.region}-{self.random.randrange(ACCOUNTS)}"
        decide = lambda accounts: json.dumps([name, key, accounts.get(key)]) if self.random.random() < 0.9 else None
        outcome = "refused"
        try:
            outcome = "acknowledged" if machine.update(key, decide) else "refused"
        except sennit.OutcomeUnknown:
            outcome = "unknown"
        finally:
            self.recorder.note("update", name=name, outcome=outcome)

    def take_stock(self):
        """In a settled cluster: finishes the groups' work, and writes down what the region has."""
        client, work, results, journal, bank = self.connect(*TOPICS)
        if self.region == KEEPER:
            client.move_group(CAUSAL)
        for group in [self.region, "roving"] + [CAUSAL] * (self.region == KEEPER):
            with client.session().join_group(group, work, follow=False) as member:
                while self.process(member, group, results, 30):
                    pass
        for shard in journal.shards:
            self.note_what_is_left(client, shard, is_last=True)
        for snapshot in REGIONS:
            self.note_a_load(client, snapshot, is_last=True)
        session = client.session()
        self.recorder.note(
            "stock", region=self.region, work=names_by_shard(session.read(work)),
            merged=[entry.data.decode() for entry in session.read(work)],
            results=[json.loads(entry.data) for entry in session.read(results)],
            accounts=session.state_machine("bank", bank, {}, apply, snapshot_every=None).state,
            bank=[json.loads(entry.data) for entry in session.read(bank)] if self.region == KEEPER else None)


def fits_its_outcome(what, copies):
    return (what["outcome"] == "acknowledged") <= copies <= (what["outcome"] != "refused")


def trims_take_what_they_cover(record):
    """10: A shard lacks only what a trim in its region was asked to take, and in the end all that an acknowledged one took."""
    kept = {each["shard"]: set(each["names"]) for each in record.marks["left"] if each["is_last"] and each["region"] == KEEPER}
    for region in REGIONS:
        events = [(each["at"], kind, each) for kind in ("trimmer_read", "trim_asked", "trim_done", "left")
                  for each in record.marks[kind] if each["region"] == region]
        had, asked, done = defaultdict(set), defaultdict(set), defaultdict(set)
        for _, kind, each in sorted(events, key=lambda event: event[0]):
            if kind == "trimmer_read":
                for shard, names in each["had"].items():
                    had[shard].update(names)
            elif kind == "left":
                shard, left = each["shard"], set(each["names"])
                owed = had[shard] | (kept[shard] if each["is_last"] else set()) | {
                    made["name"] for made in record.marks["produced"] if made["outcome"] == "acknowledged" and shard in made["shards"]
                    and (each["is_last"] or made["region"] == region and made["at"] < each["began"])}
                lacked, undead = owed - asked[shard] - left, each["is_last"] and left & done[shard]
                yield lacked and f"{region} lacks {min(lacked)} on {shard} at {each['at']:.3f}, which it never trimmed"
                yield undead and f"{region} still gives {min(undead)} on {shard}, which it trimmed"
                yield len(left) != len(each["names"]) and f"{region} gave an entry of {shard} twice at {each['at']:.3f}"
            else:
                for shard in each["shards"]:
                    (asked if kind == "trim_asked" else done)[shard] = set(had[shard])


def groups_process_once(record):
    """14: A group's results list each shard's entries once and in order, and a replaced member's are absent. One that moves skips nothing."""
    for stock in record.marks["stock"]:
        region, done = stock["region"], defaultdict(list)
        for _, group, batch in stock["results"]:
            for shard, names in batch.items():
                done[group, shard] += names
        for shard, names in stock["work"].items():
            got = done[region, shard]
            wrong = next((pair for pair in zip([*got, None], [*names, None]) if pair[0] != pair[1]), None)
            yield wrong and f"on {shard}, the group {region} committed {wrong[0]} when {wrong[1]} was due"
            skipped = set(names) - set(done["roving", shard])
            yield skipped and f"the group that moves skipped {min(skipped)}"
        # Another region's group may have committed more since, but what has arrived must begin that region's order.
        for home in record.marks["stock"]:
            for shard, names in home["work"].items():
                got = done[home["region"], shard]
                yield got != names[:len(got)] and f"on {shard}, {region} has results of the group {home['region']} that repeat or skip"
        copies = Counter(name for name, _, _ in stock["results"])
        for commit in record.marks["commit"]:
            # Taking stock makes commits too, which need not have reached the other regions.
            if "take_stock" not in commit["name"]:
                count = copies[commit["name"]]
                yield not fits_its_outcome(commit, count) and f"{stock['region']} has {count} of {commit}"


def causal_groups_keep_order(record):
    """14: In all regions together, a causal group commits each entry once, and always the first that is left in the working region's order."""
    orders = {stock["region"]: stock["merged"] for stock in record.marks["stock"]}
    for stock in record.marks["stock"]:
        done, workers = set(), set()
        left = {region: filterfalse(done.__contains__, order) for region, order in orders.items()}
        for result, _, batch in (each for each in stock["results"] if each[1] == CAUSAL):
            workers.add(region := result.partition("-")[0])
            for name in batch["merged"]:
                due = next(left[region], None)
                yield name != due and f"in {stock['region']}'s copy, {result} committed {name} when {due} was due"
                done.add(name)
        if stock["region"] == KEEPER:
            yield (skipped := next(left[KEEPER], None)) and f"the causal group skipped {skipped}"
            yield len(workers) < 2 and "the causal group never moved, so the run shows nothing"


def snapshots_are_whole(record):
    """15: A load gives all of one snapshot that was finished, and none older than its region's last acknowledged save."""
    finishing = {each["name"]: each for each in record.marks["finishing"]}
    for load in record.marks["loaded"]:
        yield not load["is_whole"] and f"{load} is not what was saved"
        yield load["name"] and finishing.get(load["name"], {}).get("snapshot") != load["snapshot"] and f"{load} was never finished"
        if load["is_last"] or load["region"] == load["snapshot"]:
            saves = [each for each in record.marks["saved"] if each["snapshot"] == load["snapshot"] and each["at"] < load["began"]]
            began = lambda name: finishing.get(name, {"at": -inf})["at"]
            yield saves and began(load["name"]) < began(saves[-1]["name"]) and f"{load} is older than {saves[-1]}"


def updates_are_checked(record):
    """16: Each update was decided on all earlier entries of its key, and is there as its outcome says. Restored replicas agree."""
    for log in (stock["bank"] for stock in record.marks["stock"] if stock["region"] == KEEPER):
        accounts, copies = {}, Counter(name for name, _, _ in log)
        for name, key, seen in log:
            yield seen != accounts.get(key) and f"{name} was decided on {seen}, but follows {accounts.get(key)}"
            accounts[key] = fold(accounts.get(key), name)
        for update in record.marks["update"]:
            yield not fits_its_outcome(update, copies[update["name"]]) and f"the bank has {copies[update['name']]} of {update}"
        for stock in record.marks["stock"]:
            yield stock["accounts"] != accounts and f"{stock['region']} restored {stock['accounts']}, not {accounts}"


@limit(5)
def members_take_over(record):
    """14: Within 5 s of a member's death or pause, another has been given entries of every shard."""
    for death in record.marks["member_death"]:
        batches = [each for each in record.marks["batch"]
                   if each["group"] == death["group"] and each["process"] != death["process"] and each["at"] > death["at"]]
        for shard in record.marks["stock"][0]["work"]:
            taken = min((each["at"] for each in batches if shard in each["shards"]), default=inf)
            yield taken - death["at"], death["at"], f"taking {shard} from {death['process']}"


CHECKS = [trims_take_what_they_cover, groups_process_once, causal_groups_keep_order, snapshots_are_whole, updates_are_checked, members_take_over]
