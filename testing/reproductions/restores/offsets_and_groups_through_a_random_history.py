"""A seeded property of Kafka's port, over overrules, restores, recreations, trims, raises and moves. The argument is the seed.

Before each event both regions append in a split, and each group consumes a little and commits. After it, in both regions:

1. An offset never names two records. Every offset that was ever given is remembered, and is fetched from again.
2. A group skips nothing without an error. It is refused, or gets an offset from which it is given all that is kept and that it
   has not had. As in Kafka, its own commit may be out of range once a trim has overtaken it.
3. Offset 0 is the beginning of a partition that has lost nothing.

The topic `orders` is trimmed, and `notes` is raised and recreated. Each has a group, and so has their merged topic.
"""

import itertools
import random
import ssl
import struct
import sys
import time

from kafka_requests import Wire
from loss_rig import Cluster, lane_of
from script import main, say, within

REGIONS = {"east": 5, "far": 3}
SOURCES = {"orders": ["orders"], "notes": ["notes"], "_merged.orders__notes": ["orders", "notes"]}
EVENTS = ["overrule", "restore", "recreate", "recreate", "trim", "trim", "raise", "move", "move"]
LATEST, EARLIEST = -1, -2
SASL_HANDSHAKE, SASL_AUTHENTICATE = 17, 36
OUT_OF_RANGE, POLICY_VIOLATION = 1, 44
# Those after which a client asks again.
PASSING = {3, 5, 6, 7, 9, 14, 15, 16}


class Broken(Exception):
    pass


class SecureWire(Wire):
    def __init__(self, address, settings):
        super().__init__(address)
        self.socket = ssl.create_default_context(cafile=settings["ssl.ca.location"]).wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.input, login = self.socket.makefile("rb"), f"\0token\0{settings['sasl.password']}".encode()
        for key, version, body in (SASL_HANDSHAKE, 1, self.text("PLAIN")), (SASL_AUTHENTICATE, 0, len(login).to_bytes(4) + login):
            self.socket.sendall(struct.pack(">ihhih", 10 + len(body), key, version, 0, 0) + body)
            self.input.read(int.from_bytes(self.input.read(4)))


class Group:
    def __init__(self, name, source):
        self.name, self.source, self.home = name, source, "east"
        self.had = set()
        # Its last commit, or None once its topic is deleted.
        self.offset = None


class History:
    def __init__(self, folder, seed):
        self.choose, self.values, self.folder = random.Random(seed), map(str, itertools.count()), folder
        self.cluster = Cluster(folder, "cluster", REGIONS).with_relays().found(lanes=3, has_bucket=True)
        self.groups = [Group(f"group-{number}", source) for number, source in enumerate(SOURCES)]
        self.named, self.judged, self.refused = {source: {} for source in SOURCES}, 0, 0
        self.trimmed = {region: set() for region in REGIONS}
        for topic in "orders", "notes":
            self.cluster.must("topic", "create", topic, "--shards", 1)
        self.catch_up()
        for group, mark in itertools.product(self.groups, ["repeats", "lower-offsets"]):
            self.cluster.must("group", mark, group.name, "accept", "--kafka", "--region", "east")
        self.begin_groups()

    def ask(self, region, request, *words, **options):
        """The first final answer of any broker. Only the coordinator takes a commit."""
        settings, deadline = self.cluster.kafka(region), time.monotonic() + 60
        brokers = itertools.cycle(settings["bootstrap.servers"].split(","))
        while time.monotonic() < deadline:
            try:
                answer = getattr(SecureWire(next(brokers), settings), request)(*words, **options)
                if (answer if isinstance(answer, int) else answer[0]) not in PASSING:
                    return answer
            except OSError:
                pass
            time.sleep(0.05)
        raise TimeoutError(region, request, words)

    def append(self, region, topic):
        """Returns the last stamp."""
        lines = "\n".join(itertools.islice(self.values, self.choose.randint(1, 3)))
        return self.cluster.must("append", "--shard", f"{topic}/0", "--region", region, input=lines).split()[-1]

    def kept(self, region, source):
        return {value for topic in SOURCES[source] for value in self.cluster.values(topic, "--region", region, "--from", "remains")}

    def fetch(self, region, source, offset):
        """The error, and each record from there to the end. It checks the first property."""
        (_, end), records = self.ask(region, "offset", source, 0, LATEST), []
        is_at_end = end in (offset, self.first_offset(region, source))
        while True:
            error, _, more = self.ask(region, "fetch", source, 0, records[-1][0] + 1 if records else offset, wait_ms=10)
            records += [(at, value.decode()) for at, value in more if at >= offset]
            if error or is_at_end or records and records[-1][0] + 1 >= end:
                break
        for at, value in records:
            if self.named[source].setdefault(at, value) != value:
                raise Broken(f"offset {at} of {source} named {self.named[source][at]}, and in {region} it names {value}")
        return error, records

    def first_offset(self, region, source):
        return self.ask(region, "offset", source, 0, EARLIEST)[1]

    def commit(self, group, offset):
        assert self.ask(group.home, "commit", group.name, group.source, 0, offset) == 0
        group.offset = offset

    def begin_groups(self):
        """A group that has no place begins at 0, which stands for the beginning."""
        for group in self.groups:
            if group.offset is None:
                self.commit(group, 0)

    def resume(self, group, region):
        """What the group would be given there, or None if it would be told of an error. It checks the second property."""
        error, offset = self.ask(region, "committed", group.name, group.source, 0)
        if error == POLICY_VIOLATION:
            return None
        assert error == 0, error
        if offset < 0:
            raise Broken(f"{group.name} has lost its commit in {region}, and would go to the end")
        error, records = self.fetch(region, group.source, offset)
        if error == OUT_OF_RANGE and "orders" in SOURCES[group.source] and (region, offset) == (group.home, group.offset):
            return None
        if error:
            raise Broken(f"{group.name} is given {offset} in {region}, where a fetch gets error {error}")
        if skipped := self.kept(region, group.source) - group.had - {value for _, value in records}:
            raise Broken(f"{group.name} skips {sorted(skipped)} in {region}")
        return records

    def work(self, group):
        # It may pass over what has been trimmed where it works, though the other region keeps that.
        group.had |= self.trimmed[group.home]
        if (records := self.resume(group, group.home)) is None:
            # Its operator sets it to the first offset, and so knowingly passes over what lies before that.
            _, records = self.fetch(group.home, group.source, self.first_offset(group.home, group.source))
            group.had |= self.kept(group.home, group.source) - {value for _, value in records}
        if taken := records[: self.choose.randint(1, len(records) or 1)]:
            group.had |= {value for _, value in taken}
            self.commit(group, taken[-1][0] + 1)

    def catch_up(self):
        self.cluster.healthy()
        for region in REGIONS:
            self.cluster.must("topic", "describe", "notes", "--region", region)
            last = next(self.values)
            self.cluster.must("append", "--topic", "orders", "--region", region, last)
            assert within(60, lambda last=last: all(last in self.kept(it, "orders") for it in REGIONS))

    def diverge(self):
        """Returns a bookmark of `orders` from inside the split."""
        self.cluster.split(*REGIONS)
        for region, topic in itertools.product(REGIONS, ["orders", "notes"]):
            self.append(region, topic)
        for group in self.groups:
            self.work(group)
        bookmark, region = self.folder / f"bookmark-{next(self.values)}", self.choose.choice(list(REGIONS))
        self.cluster.read("orders", "--region", region, "--from", "remains", "--bookmark", bookmark)
        self.cluster.heal()
        self.catch_up()
        return bookmark

    def work_in_vain(self):
        """East gives out offsets and takes commits that it may be about to lose."""
        for topic in "orders", "notes":
            self.append("east", topic)
        for group in self.groups:
            self.fetch("east", group.source, self.first_offset("east", group.source))
            if group.home == "east":
                self.work(group)

    def overrule(self):
        """The disks of the lane of `notes` go back in time. Far is down meanwhile, so that nobody has what they lose."""
        lane, far = lane_of(self.append("east", "notes")), self.cluster.nodes("far")
        self.catch_up()
        self.cluster.kill(*far)
        status = self.cluster.status("--region", "east", "--timeout", "3s")
        sets = [sorted(it["replicas"]) for it in status["lanes"] + status["epoch_lanes"] if it["region"] == "east"]
        self.cluster.copy_disks(sets[lane])
        self.work_in_vain()
        self.cluster.roll_back(sets[lane])
        time.sleep(5)
        for number in range(len(sets)):
            if sets[number] == sets[lane]:
                self.cluster.must("admin", "overrule", number, "--region", "east", "--yes")
        self.cluster.start(*far)
        # The old bucket may have what was lost.
        self.cluster.buckets = self.folder / "buckets-after-the-overrule"
        (self.cluster.buckets / "east").mkdir(parents=True)
        self.cluster.must("admin", "set", "--region", "east", "--bucket", self.cluster.buckets / "east")

    def restore(self):
        assert within(90, self.cluster.is_backed_up)
        self.work_in_vain()
        self.cluster.kill()
        self.cluster = self.cluster.restore("restored", starts=False).with_relays()
        self.cluster.start(*self.cluster.ports)

    def recreate(self):
        old = {region: self.first_offset(region, "notes") for region in REGIONS}
        self.cluster.must("topic", "delete", "notes", "--yes", "--region", "east")
        self.cluster.must("topic", "create", "notes", "--shards", 1, "--region", "east")
        self.catch_up()
        for group in self.groups:
            group.offset = None if group.source == "notes" else group.offset
        say("notes began at", old, "and now at", {region: self.first_offset(region, "notes") for region in REGIONS})
        self.begin_groups()

    def happen(self, event, bookmark):
        match event:
            case "trim":
                before = self.kept(region := self.choose.choice(list(REGIONS)), "orders")
                self.cluster.must("trim", "--topic", "orders", "--before", bookmark, "--region", region)
                self.trimmed[region] |= before - self.kept(region, "orders")
            case "raise":
                self.cluster.must("topic", "resize", "notes", "--shards", 4, "--region", "east")
            case "move":
                for group in self.groups:
                    [group.home] = set(REGIONS) - {group.home}
                    self.cluster.must("group", "move", group.name, "--kafka", "--region", group.home, "--force")
            case _:
                getattr(self, event)()
        self.catch_up()

    def check(self):
        for region in REGIONS:
            error, records = self.fetch(region, "notes", 0)
            if error or {value for _, value in records} != self.kept(region, "notes"):
                raise Broken(f"offset 0 is not the beginning of notes in {region}, where a fetch gets error {error}")
        for region, group in itertools.product(REGIONS, self.groups):
            named = self.named[group.source]
            self.fetch(region, group.source, self.first_offset(region, group.source))
            for offset in self.choose.sample(sorted(set(named) - {0}), min(3, len(named) - 1)):
                self.fetch(region, group.source, offset)
            is_refused = self.resume(group, region) is None
            self.judged, self.refused = self.judged + (not is_refused), self.refused + is_refused


def case(folder):
    history = History(folder, int(sys.argv[1]))
    try:
        for event in history.choose.sample(EVENTS, len(EVENTS)):
            history.happen(event, history.diverge())
            history.check()
            say(event, "held, with", history.judged, "places judged and", history.refused, "refused so far")
    except Broken as broken:
        return [f"at the {event}: {broken}"]
    assert history.judged > history.refused, "too few places were judged"
    return history.cluster.panics()


main(case, seconds=800)
