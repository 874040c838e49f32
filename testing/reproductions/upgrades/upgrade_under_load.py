"""Upgrades three regions of $LAST_RELEASE by the recipe, under load, and checks that nothing is lost, repeated or misordered.

Each region has keyed appends, batches and atomic appends over HTTP, a reader that resumes from bookmarks, members of two groups, an
idempotent Kafka producer, members of two Kafka groups, a named writer, and a program that saves snapshots and trims behind them.
A topic is raised before, during and after the upgrade. At the end, a cluster is restored from the bucket that both releases wrote.

A named writer needs its release's SDK. Unless $LAST_RELEASE_PYTHON is a Python that has the old one, it begins after the upgrade.

  control   $SENNIT runs from the start, so the restarts are no upgrade
  kill      stops each region with SIGKILL
  regions   afterwards, and still under load, adds a region and retires another
  lost      afterwards, and still under load, destroys a region and replaces it
  old       begins with $SENNIT_OLD, which has no brokers, batches or raises, and no groups that move
"""
import collections
import http.client
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
import traceback
from urllib.parse import quote

from deployment_rig import Deployment
from script import CONTROL, background, children, main, say, wait_until

IS_OLD, IS_LOST = "old" in sys.argv, "lost" in sys.argv
KEYS = 5
CONFIG = '[tuning]\nupload_after = "2s"\n'


def write_by_name(file, region):
    """The manual's restart loop. It prints each number that is committed."""
    import sennit

    while True:
        try:
            client = sennit.connect(file, region=region)
            orders, writer = client.topic("orders"), client.writer(f"writer-{region}")
            for number in itertools.count(1):
                key = f"{region}.named.{number % KEYS}"
                shards = [orders.key(key)] + [orders.key("ann"), orders.key("bob")] * (number % KEYS == 0)
                if number >= writer.next_number or not writer.was_committed(number, shards):
                    writer.append(number, shards, f"{key}.{number}", key=key)
                    time.sleep(0.15)
                print(f"{key}.{number}", flush=True)
        except sennit.SennitError as error:
            print(f"{region}'s named writer: {error!r}", file=sys.stderr)
            time.sleep(1)


def stream_of(name):
    """Each entry is named STREAM.NUMBER, and a stream's numbers rise."""
    stream, number = name.rsplit(".", 1)
    return stream, int(number)


class Region:
    """One region's programs, and what they were told."""

    def __init__(self, cluster, name, faults):
        self.cluster, self.name, self.faults, self.program = cluster, name, faults, cluster.program
        self.acked, self.steps = collections.defaultdict(set), collections.Counter()
        self.keyed, self.tailed, self.consumed = [], [], collections.defaultdict(list)
        self.writers, self.readers, self.named = [], [], None
        self.is_writing = self.is_reading = True
        self.connections = threading.local()

    def fault(self, text):
        self.faults.append(f"{self.name}: {text}"[:400])
        say(self.faults[-1])

    def thread(self, work, *arguments):
        def run():
            try:
                work(*arguments)
            except Exception as error:
                traceback.print_exc()
                self.fault(f"{work.__name__} failed with {error!r}")

        return background(run)

    def start(self, python):
        kinds = ["single", "atomic", "tally"] + ["batch"] * (not IS_OLD)
        self.writers = [self.thread(self.append, kind) for kind in kinds] + [self.thread(self.keep_snapshots)]
        self.readers = [self.thread(self.tail)]
        if not IS_OLD or self.name in ("east", "south"):
            members = [("billing", 0), ("ledger", 1), ("ledger", 2)]
            self.readers += [self.thread(self.work_in_group, *it) for it in members]
        if not IS_OLD:
            self.writers.append(self.thread(self.produce))
            self.readers += [self.thread(self.consume, group) for group in ("shared", self.name)]
        self.restart_named_writer(python)
        return self

    def stop_writers(self):
        self.is_writing = False
        self.restart_named_writer(None)
        if not wait_until(lambda: not any(it.is_alive() for it in self.writers), 60):
            self.fault("its writers do not finish")

    def abandon(self):
        """Its region is destroyed, with any entries that had yet to leave it."""
        self.faults, self.is_writing, self.is_reading = [], False, False
        self.restart_named_writer(None)

    def stop_readers(self):
        self.is_reading = False
        wait_until(lambda: not any(it.is_alive() for it in self.readers), 30)

    def restart_named_writer(self, python):
        told = self.cluster.root / f"{self.name}.named"
        if self.named:
            self.named.kill()
            self.named.wait()
            self.acked["orders"].update(told.read_text().split())
        if python:
            with told.open("a") as output:
                command = [python, __file__, "write-by-name", self.cluster.file, self.name]
                self.named = subprocess.Popen(command, stdout=output, env={**os.environ, "SENNIT_TOKEN": self.cluster.token})
            children.append(self.named)

    def run(self, *words, **options):
        return self.cluster.run(*words, "--region", self.name, "--timeout", "5s", program=self.program, **options)

    def attempt(self, node, method, path, body=None, headers=None):
        node, connections = self.cluster.nodes(self.name)[node % 3], vars(self.connections)
        if node not in connections:
            connections[node] = self.cluster.https(node, timeout=40)
        try:
            return self.cluster.http(connections[node], method, path, body, headers or {})
        except (OSError, http.client.HTTPException):
            connections.pop(node).close()
            return 0, {"retryable": True}

    def insist(self, *request):
        for node in itertools.count():
            status, answer = self.attempt(node, *request)
            if status == 200:
                return answer
            if not self.is_reading:
                raise SystemExit
            assert answer["retryable"], (request[:2], status, answer)
            time.sleep(0.2)

    def append(self, kind):
        numbers = itertools.count()
        while self.is_writing:
            names = [f"{self.name}.{kind}.{it % KEYS}.{it}" for it in itertools.islice(numbers, 7 if kind == "batch" else 1)]
            topic = "tally" if kind == "tally" else "orders"
            path, body = f"/v1/append?topic={topic}&key={stream_of(names[0])[0]}", names[0]
            if kind == "atomic":
                path = path.replace("orders", "orders,payments")
            elif kind == "batch":
                entries = [{"key": stream_of(it)[0], "data": it, "headers": {"z": "1", "a": "2"}} for it in names]
                path, body = "/v1/append/batch?topic=orders", json.dumps(entries)
            request = ("POST", path, body, {"Idempotency-Key": self.insist("POST", "/v1/keys")["key"]})
            answer = self.insist(*request)
            self.keyed.append((request, answer.get("stamp") or answer["stamps"]))
            for it in [topic] + ["payments"] * (kind == "atomic"):
                self.acked[it].update(names)
            self.steps[kind] += 1
            time.sleep(0.3)

    def repeat_keyed_appends(self):
        for request, stamps in self.keyed[:30] + self.keyed[-60:]:
            status, answer = self.attempt(1, *request)
            if (answer.get("stamp") or answer.get("stamps")) != stamps:
                return self.fault(f"a repeat of {request[1]} got {status} {answer}, and not {stamps}")

    def tail(self):
        start = ""
        while self.is_reading:
            page = self.insist("GET", f"/v1/read?topic=orders&limit=1000{start}")
            self.tailed += [it["data"] for it in page["entries"]]
            start = f"&bookmark={quote(page['bookmark'])}"
            time.sleep(0.3 * page["at_end"])

    def work_in_group(self, group, node):
        members, order = f"/v1/groups/{group}/members", "&order=per-key" * (group == "ledger" and not IS_OLD)
        while self.is_reading:
            status, answer = self.attempt(node, "POST", f"{members}?topic=orders{order}")
            member = f"{members}/{answer.get('member')}"
            while self.is_reading and "member" in answer and status not in (0, 404):
                status, batch = self.attempt(node, "POST", f"{member}/read?limit=1000")
                if batch.get("entries"):
                    result = " ".join(it["data"] for it in batch["entries"])
                    status, _ = self.attempt(node, "POST", f"{member}/commit?batch={batch['batch']}&topic={group}-results", result)
                time.sleep(0.2)
            self.attempt(node, "DELETE", member)
            time.sleep(0.3)

    def restore_tally(self):
        """The count and the sum of each stream's numbers, from the newest snapshot and what follows it."""
        bookmark = self.cluster.root / f"{self.name}.bookmark"
        loaded = self.run("snapshot", "load", "tally", "--bookmark", bookmark)
        read = loaded if loaded.returncode else self.run("read", "--topic", "tally", "--json", "--bookmark", bookmark)
        if read.returncode:
            return None, read.stderr
        return tally(json.loads(loaded.stdout), [json.loads(it)["data"] for it in read.stdout.splitlines()]), bookmark

    def keep_snapshots(self):
        while self.is_writing:
            state, bookmark = self.restore_tally()
            if state and not self.run("snapshot", "save", "tally", "--bookmark", bookmark, input=json.dumps(state)).returncode:
                self.steps["trim"] += not self.run("snapshot", "trim", "tally", "--topic", "tally").returncode
            time.sleep(2)

    def kafka_settings(self):
        brokers = ",".join(f"127.0.0.1:{self.cluster.ports[it] + 2000}" for it in self.cluster.nodes(self.name))
        return {
            **{"bootstrap.servers": brokers, "security.protocol": "SASL_SSL", "ssl.ca.location": str(self.cluster.home / "authority.pem")},
            **{"sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": self.cluster.token},
            **{"log_level": 0, "reconnect.backoff.max.ms": 1000},
        }

    def produce(self):
        from confluent_kafka import Producer

        def hear(error, record):
            if error:
                return self.fault(f"Kafka's producer got {error}")
            self.acked["events"].add(record.value().decode())
            self.steps["produce"] += 1

        producer = Producer({**self.kafka_settings(), "enable.idempotence": True, "partitioner": "murmur2_random", "linger.ms": 150})
        for number in itertools.takewhile(lambda _: self.is_writing, itertools.count()):
            key = f"{self.name}.kafka.{number % KEYS}"
            producer.produce("events", f"{key}.{number}", key, on_delivery=hear)
            producer.poll(0)
            time.sleep(0.01)
        assert not self.is_reading or not producer.flush(50)

    def consume(self, group):
        from confluent_kafka import Consumer, KafkaException

        settings = {"group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": False, "session.timeout.ms": 10_000}
        # Every region writes the topic, so a group that moves needs its fetches filtered.
        settings |= {"client.id": f"_group.{group}"} if group == "shared" else {}
        consumer, committed, seen = Consumer({**self.kafka_settings(), **settings}), {}, {}
        consumer.subscribe(["events"])
        while self.is_reading:
            records = [it for it in consumer.consume(1000, 0.3) if not it.error()]
            for it in records:
                place, name = (it.partition(), it.offset()), it.value().decode()
                assert seen.setdefault(place, name) == name, f"{place} was {seen[place]}, and is now {name}"
                # Two regions can create the shared group in a split, and then both work.
                assert group == "shared" or it.offset() >= committed.get(it.partition(), 0), f"{place} came again after its commit"
                self.consumed[group].append(name)
            try:
                for it in consumer.commit(asynchronous=False) if records else []:
                    if not it.error and it.offset >= 0:
                        committed[it.partition] = it.offset
            except KafkaException:
                pass
        consumer.close()

    def upgrade(self):
        nodes = self.cluster.nodes(self.name)
        self.cluster.stop(*nodes, how=signal.SIGKILL if "kill" in sys.argv else signal.SIGTERM)
        self.program = os.environ["SENNIT"]
        self.cluster.start(*nodes, program=self.program)
        self.restart_named_writer(sys.executable)
        self.await_steps("single", "atomic")
        self.repeat_keyed_appends()
        say(self.name, "is upgraded")

    def await_steps(self, *kinds):
        before = self.steps.copy()
        if not wait_until(lambda: all(self.steps[it] > before[it] + 1 for it in kinds), 40):
            self.fault(f"no progress in {[it for it in kinds if self.steps[it] <= before[it] + 1]}")


def tally(state, names):
    for stream, number in map(stream_of, names):
        count, total = state.get(stream, (0, 0))
        state[stream] = [count + 1, total + number]
    return state


def read(cluster, region, topics):
    return [json.loads(it) for it in cluster.must("--region", "east", "read", "--region", region, "--topic", topics, "--json").splitlines()]


def names_in(cluster, region, topic):
    return [name for it in read(cluster, region, topic) for name in it["data"].split()]


def flaws(what, names, wanted):
    """What is wrong, if `names` should have each of `wanted`, nothing twice, and each stream in order."""
    last, late = {}, []
    for name in dict.fromkeys(names):
        stream, number = stream_of(name)
        late += [name] * (number < last.get(stream, 0))
        last[stream] = number
    twice = [name for name, count in collections.Counter(names).items() if count > 1]
    found = {"lost": sorted(set(wanted) - set(names)), "repeated": twice, "misordered": late}
    return [f"{what}: {len(some)} {how}, such as {some[:3]}" for how, some in found.items() if some]


def check_log(cluster, region, acked):
    """Returns its faults, and its entries in order."""
    entries = read(cluster, region, "orders,payments,events,billing-results,ledger-results")
    topics, seen, faults = collections.defaultdict(list), set(), []
    for entry in entries:
        for topic in {it.split("/")[0] for it in entry["shards"]}:
            topics[topic] += entry["data"].split()
            if topic.endswith("-results") and not seen.issuperset(entry["data"].split()):
                faults = [f"{region}: the result {entry['stamp']} comes before its orders"]
        seen.add(entry["data"])
    for topic in ("orders", "payments", "events", "billing-results", "ledger-results"):
        faults += flaws(f"{topic} in {region}", topics[topic], topics["orders"] if topic.endswith("-results") else acked[topic])
    state, error = Region(cluster, region, faults).restore_tally()
    # A destroyed region leaves its first so many entries.
    left = sum(count for stream, (count, _) in (state or {}).items() if IS_LOST and stream.startswith("east"))
    if state != tally({}, acked["tally"] | {f"east.tally.{it % KEYS}.{it}" for it in range(left)}):
        faults.append(f"{region}: the state from its snapshot is {'wrong' if state else error}")
    return faults, [(it["stamp"], it["data"]) for it in entries]


def check_readers(cluster, living, everyone):
    def lacks():
        for region in living:
            yield from flaws(f"the reader in {region.name}", region.tailed[:], orders)
            yield from flaws(f"Kafka's group in {region.name}", list(dict.fromkeys(region.consumed[region.name])), events)
        if skipped := set(events).difference(*(it.consumed["shared"][:] for it in everyone)):
            yield f"Kafka's shared group skipped {len(skipped)} records"
        for group in ("billing", "ledger"):
            yield from flaws(group, names_in(cluster, living[0].name, f"{group}-results"), orders)

    time.sleep(3)
    orders, events = (names_in(cluster, living[0].name, it) for it in ("orders", "events"))
    wait_until(lambda: not any(lacks()), 40)
    others = [it.name for it in living if it.tailed != names_in(cluster, it.name, "orders")]
    return list(lacks()) + [f"the reader in {it} got another order than a replay does" for it in others]


def restore(cluster, names, source):
    """The recipe of BUCKET.md, on the same addresses."""
    cluster.kill(*cluster.running())
    bucket, cluster.root = cluster.root / "bucket", cluster.root / "restored"
    cluster.home, cluster.file, cluster.processes = cluster.root / "prod", cluster.root / "prod" / "cluster.toml", {}
    (cluster.root / "bucket").mkdir(parents=True)
    sites = [f"{name}=" + ",".join(map(cluster.site, cluster.nodes(name))) for name in names]
    command = ["restore", "--dir", cluster.home, "--from", bucket / source, "--bucket", cluster.root / "bucket", *sites]
    done = subprocess.run([cluster.program, *command], capture_output=True, text=True)
    if done.returncode:
        return [f"the restore failed: {done.stderr}"]
    cluster.token, nodes = (cluster.home / "admin.token").read_text().strip(), [it for name in names for it in cluster.nodes(name)]
    cluster.install(*nodes)
    for name in names:
        os.rename(cluster.home / f"{name}-1" / "data", cluster.data(f"{name}-1"))
    cluster.start(*nodes)
    cluster.must("status", "--wait", 100)
    return []


def case(folder):
    first = os.environ["SENNIT" if CONTROL else "SENNIT_OLD" if IS_OLD else "LAST_RELEASE"]
    for name in ("east", "central", "far", "south"):
        (folder / "bucket" / name).mkdir(parents=True)
    flags = ("--lanes", 3, "--shards", 16, "--bucket", folder / "bucket" / "{region}")
    cluster = Deployment(folder, {"east": 3, "central": 3, "far": 3}, flags, program=first, config=CONFIG).deploy()
    for topic, shards in {"orders": 2, "payments": 3, "events": 4, "tally": 2, "billing-results": 1, "ledger-results": 1}.items():
        cluster.must("--region", "east", "topic", "create", topic, "--shards", shards)
    time.sleep(2)
    cluster.must("--region", "east", "read", "--topic", "tally", "--bookmark", folder / "first.bookmark")
    cluster.must("--region", "east", "snapshot", "save", "tally", "--bookmark", folder / "first.bookmark", input="{}")
    python, faults = sys.executable if CONTROL else not IS_OLD and os.environ.get("LAST_RELEASE_PYTHON"), []
    living = everyone = [Region(cluster, name, faults).start(python) for name in ("east", "central", "far")]
    time.sleep(5)
    if not IS_OLD:
        cluster.must("--region", "east", "topic", "resize", "orders", "--shards", 4)
    for region in living:
        region.await_steps("trim", *region.steps)
    assert not faults, faults

    cluster.must("status", "--wait", 60)
    for region in living:
        region.upgrade()
        if region.name == "east" and not IS_OLD:
            cluster.must("--region", "east", "topic", "resize", "orders", "--shards", 8, "--region", "far")
        time.sleep(6)
    cluster.program = os.environ["SENNIT"]
    if (status := cluster.run("status", "--wait", 60)).returncode:
        return [*faults, f"the upgraded cluster is not healthy: {status.stdout[-1000:]}"]
    cluster.must("--region", "east", "topic", "resize", "orders", "--shards", 16)

    if IS_LOST:
        east, *living = living
        cluster.kill(*cluster.nodes("east"))
        east.abandon()
        cluster.must("admin", "retire", "east", "--accept-loss", "--yes")
        say("east is lost")
    if IS_LOST or "regions" in sys.argv:
        cluster.add_region("south", cluster.running())
        cluster.must("status", "--wait", 100)
        south = Region(cluster, "south", faults).start(sys.executable)
        living, everyone = [*living, south], [*everyone, south]
        say("south is added")
        time.sleep(8)
    if "regions" in sys.argv and not IS_LOST:
        east, *living = living
        east.stop_writers()
        east.stop_readers()
        cluster.must("admin", "retire", "east", "--yes")
        cluster.stop(*cluster.nodes("east"))
        say("east is retired")

    for region in living:
        region.await_steps("trim", *region.steps)
    for region in living:
        before = sum(".named." in it for it in region.acked["orders"].copy())
        region.stop_writers()
        if sum(".named." in it for it in region.acked["orders"]) < before + 10:
            region.fault("its named writer did not go on")
    faults += check_readers(cluster, living, everyone)
    for thread in [background(it.stop_readers) for it in living]:
        thread.join()
    durable = living if IS_LOST else everyone
    acked = {topic: set().union(*(it.acked[topic] for it in durable)) for topic in ("orders", "payments", "events", "tally")}
    say("acknowledged:", {topic: len(names) for topic, names in acked.items()})
    logs = {}
    for region in living:
        found, logs[region.name] = check_log(cluster, region.name, acked)
        faults += found
    faults += ["the regions have different entries"] * (len(set(map(frozenset, logs.values()))) > 1) + cluster.panics()
    if faults:
        return faults[:10]

    time.sleep(6)
    cluster.must("status", "--wait", 60)
    if faults := restore(cluster, list(logs), "central"):
        return faults
    for name, before in logs.items():
        found, after = check_log(cluster, name, acked)
        faults += [f"after the restore, {it}" for it in found + [f"{name} has other entries or another order"] * (before != after)]
    return faults + cluster.panics()


if sys.argv[1:2] == ["write-by-name"]:
    write_by_name(*sys.argv[2:])
main(case, seconds=400)
