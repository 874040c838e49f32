"""Scenarios that follow a script, under the load of ledgers.py: a new region, changes of retention, overrules and many writers."""

import shutil
import threading
import time
from itertools import count

import sennit
from adapters import Python
from cluster import REGIONS, Cluster, Stuck
from deployment import Deployment, region_of
from ledgers import LANES, read_a_book
from mishaps import MISHAPS, Mishaps
from trial import Trial

AGE_S = 8


class Drill(Trial, Mishaps):
    """Borrows a trial's ways with processes and nodes. Each script makes its own cluster."""

    def run(self, script):
        self.steps = {}
        threading.Thread(target=self.watch_the_machine, daemon=True).start()
        try:
            getattr(self, script)()
        finally:
            self.over.set()
            for process in self.processes:
                process.kill()
                process.wait()

    def step(self, what):
        self.recorder.note("fault", what=what)
        self.steps[what] = time.monotonic()
        return self.steps[what]

    def client(self, region):
        return Python(self.cluster, region).client

    def post(self, regions, books, rate=300, size=100):
        posters = [self.start(f"{region}-l{len(self.processes)}", region, ["post", books, rate, size]) for region in regions]
        self.await_ready(posters)
        return posters

    def stop(self, posters):
        for poster in posters:
            (self.folder / f"stop-{poster.name}").touch()
        self.await_exits(posters)

    def until(self, what, holds, seconds=120):
        deadline = time.monotonic() + seconds
        while not holds():
            if time.monotonic() > deadline:
                raise Stuck(f"after {seconds} s, still waiting for {what}: {self.cluster.status()['problems']}")
            time.sleep(0.5)

    def settle(self, regions):
        """Waits until every region has all that any has, so that it is owed everything."""
        self.cluster.await_health()
        for origin in regions:
            session = self.client(origin).session()
            for shards in [range(LANES), *(topic for topic in self.client(origin).topics() if not topic.name.startswith("_"))]:
                for shard in getattr(shards, "shards", shards):
                    list(session.read(shard, last=1))
            for region in regions:
                self.until(f"{region} to catch up with {origin}", lambda: self.follows(region, session.context))

    def follows(self, region, context):
        try:
            self.client(region).session().follow(context)
        except sennit.ContextError:
            return False
        return True

    def read(self, region, book, **owed):
        read_a_book(self.recorder, self.client(region), f"in {region}", book, **owed)

    def ask(self, what, question, due):
        try:
            got = question()
        except sennit.SennitError as error:
            got = repr(error)
        self.recorder.note("asked", what=what, got=got, due=due)

    def restart_a_head(self, region, *options):
        """Of the epoch lane, which has the topics and the settings."""
        head = next(lane["head"] for lane in self.cluster.status()["epoch_lanes"] if lane["region"] == region)
        self.cluster.fault("restart", head, *options)

    def introduce(self, new: str, old: list[str]) -> None:
        """The recipe for adding a region, up to its founding."""
        shutil.copy(self.cluster.file, before := self.cluster.folder / "before.toml")
        for node in [self.cluster.add_node(new) for _ in range(3)]:
            self.cluster.start(node)
        survivors = Cluster(self.cluster.folder)
        survivors.file = before
        for node in (node for node in self.cluster.nodes() if region_of(node) in old):
            self.cluster.fault("stop", node)
            self.cluster.fault("restart", node)
            # An operator takes longer than the 5 s of lag that `status` allows.
            time.sleep(3)
            if (done := survivors.run("status", "--wait", 100, "--excuse-differing-files")).returncode != 0:
                raise Stuck(f"not healthy after {node} was restarted:\n{done.stdout.decode()}")

    def new_region(self):
        """A ledger outgrows `retain_bytes`. A region is then added under load, as OPERATIONS.md says, and fails over while it copies."""
        old, new = ["east", "central"], "far"
        self.cluster = Deployment(self.folder / "cluster", dict.fromkeys(old, 3), "--retain-bytes", "32MiB")
        with self.cluster:
            client = self.client("east")
            ledger = client.create_topic("ledger", 4, retain="forever")
            session = client.session()
            with session.read(ledger, start="end") as reader:
                writer = session.begin_snapshot("balances", reader.bookmark)
            writer.write(b"the state")
            writer.finish()
            self.step("grow")
            bulk = self.post(["east"], ["ledger"], rate=2000, size=4000)
            time.sleep(25)
            self.stop(bulk)
            posters = self.post(old, [1] * 9 + ["ledger"], rate=200, size=0)
            # The new region must meet many epochs between the old entries and the newest copy of their topic's definition.
            time.sleep(90)

            self.step("add_a_region")
            self.introduce(new, old)
            self.cluster.found("--region", new)
            self.until("a head", lambda: sum(bool(lane["head"]) for lane in self.cluster.status()["epoch_lanes"]) == len(REGIONS))
            self.restart_a_head(new)
            self.settle(REGIONS)
            posters += self.post([new], [1, "ledger"])
            self.step("wipe_a_head")
            self.restart_a_head(new, "--wipe")
            self.pause(10)
            self.stop(posters)
            self.settle(REGIONS)
            for region in REGIONS:
                self.read(region, "ledger")
                load = lambda: (reader := self.client(region).session().load_snapshot("balances")) and reader.read_to_end().decode()
                self.ask(f"the snapshot in {region}", load, "the state")

    def join_after_trims(self) -> None:
        self.join_beside_trims({"central": [0, LANES, 1], "far": [0, 2]}, keeper="east")

    def join_after_a_retirement(self) -> None:
        self.join_beside_trims({"central": [0, LANES, 1], "far": [0]}, keeper="far")

    def join_beside_trims(self, trims: dict[str, list[int]], keeper: str) -> None:
        """Other regions trim east's entries. A new one then joins while `keeper`, which has the most, is frozen, and is owed all that it has.

        East is retired first, unless it is the keeper. The shards 0 and `LANES` share their records.
        """
        # A region ships trimmed entries until it has compacted them.
        config = '[storage]\ncompact_after = "1s"\n'
        self.cluster = Deployment(self.folder / "cluster", dict.fromkeys(REGIONS, 3), "--lanes", LANES, config=config)
        books, old, new = [0, LANES, 1, 2, 3], sorted({keeper, *trims}), "south"
        with self.cluster:
            posters = self.post(["east"], books, rate=1000, size=1000)
            self.pause(15)
            self.stop(posters)
            self.settle(REGIONS)
            self.step("trim")
            for region, shards in trims.items():
                session = self.client(region).session()
                with session.read(shards, start="end") as reader:
                    session.trim(shards, reader.bookmark)
            if "east" not in old:
                self.step("retire_the_origin")
                self.admin("retire", "east", "--yes")
                self.kill_at_once(self.cluster.nodes("east"))
            posters = self.post(old, books, rate=100)

            self.step("add_a_region")
            self.introduce(new, old)
            self.step("freeze_the_keeper")
            self.each("pause", self.cluster.nodes(keeper))
            self.cluster.found("--region", new, "--yes")
            self.pause(15)
            self.restart_a_head(new)
            self.pause(10)
            self.each("resume", self.cluster.nodes(keeper))
            self.stop(posters)
            self.settle([*old, new])
            for book in books:
                if book in trims.get(keeper, []) and self.is_trimmed(new, book):
                    self.read(new, book, owed_from=self.steps["add_a_region"])
                else:
                    self.read(new, book, start="beginning")

    def is_trimmed(self, region: str, shard: int) -> bool:
        try:
            list(self.client(region).session().read(shard))
        except sennit.Trimmed:
            return True
        return False

    def retention_in_a_split(self):
        """Both sides of a split lengthen retentions, after the entries have outlived the old ones. Heads fail before the heal."""
        self.cluster = Cluster(self.folder / "cluster", "--direct", "--nodes", "3", "--retain-age", f"{AGE_S}s")
        with self.cluster:
            changes = {"inside": {"east": "forever"}, "outside": {"far": "forever"}, "aged": {"east": "1h"},
                       "rivals": {"east": "1h", "far": "2h"}}
            for topic in changes:
                self.client("east").create_topic(topic, 2)
            self.settle(REGIONS)
            posters = self.post(REGIONS, [*changes, 0, 1])
            self.pause(AGE_S)

            self.step("split")
            for region in REGIONS[1:]:
                self.cluster.fault("split", "east", region)
            cut = time.monotonic()
            self.restart_a_head("east")
            self.pause(2 * AGE_S)
            self.step("lengthen")
            for topic, choices in changes.items():
                for region, retain in choices.items():
                    try:
                        self.client(region).set_retention(topic, retain)
                    except sennit.TopicError as error:
                        if "is changed here" not in str(error):
                            raise
            self.restart_a_head("central", "--wipe")
            self.pause(5)
            self.step("heal")
            self.cluster.fault("heal")
            self.cluster.await_health()

            # A new age counts from the change, though another topic has had that age for longer.
            self.client("east").create_topic("clicks", 1, retain=f"{2 * AGE_S}s")
            self.client("east").create_topic("ledger", 2, retain="forever")
            posters += self.post(["east"], ["clicks", "ledger"])
            self.pause(3 * AGE_S)
            shortened = self.step("shorten")
            self.client("east").set_retention("ledger", f"{2 * AGE_S}s")
            self.pause(4)
            self.read("east", "ledger", owed_until=shortened)
            self.stop(posters)
            self.settle(REGIONS)
            for region in REGIONS:
                for topic, choices in changes.items():
                    # Some region lacked these until the heal, so none could drop them before the change.
                    self.read(region, topic, owed_from=cut)
                    self.ask(f"the retention of {topic} in {region}", lambda: self.client(region).topic(topic).retain, max(choices.values()))

    def overrule_empty_disks(self):
        self.overrule("lanes", lambda node: shutil.rmtree(self.cluster.disk(node)))

    def overrule_old_disks(self):
        self.overrule("epoch_lanes", self.roll_back)

    def overrule(self, kind, spoil):
        """Retention is turned off. The three disks of a lane of that kind are then spoiled, and the operator overrules each lane that waits.

        The region may lose what only those disks had. Its other lanes must lose nothing, and its backup must lose nothing at all.
        """
        (bucket := self.folder / "bucket").mkdir()
        self.cluster = Deployment(self.folder / "cluster", {"east": 7}, "--lanes", LANES, "--retain-age", f"{AGE_S}s", "--bucket", bucket)
        with self.cluster:
            books = list(range(LANES))
            posters = self.post(["east"] * 2, books)
            self.pause(2 * AGE_S)
            for node in self.cluster.nodes():
                self.copy_disk(node)
            self.cluster.await_health()
            self.admin("set", "--retain-age", "none")
            kept = self.step("keep_everything")
            self.pause(2 * AGE_S)

            (self.folder / "hold").touch()
            backed_up = time.monotonic()
            time.sleep(1)
            is_backed_up = lambda status: status["healthy"] and not status["regions"][0]["bucket"]["lag_ms"]
            self.until("uploads", lambda: is_backed_up(self.cluster.status()))
            (self.folder / "hold").unlink()
            self.pause(1)

            self.step("spoil_three_disks")
            status = self.cluster.status()
            lost = status[kind][0]["replicas"]
            intact = [book for lane in status["lanes"] if set(lane["replicas"]) - set(lost) for book in books if book in lane["shards"]]
            # All at once, or the lane moves to another node between two deaths.
            for node in lost:
                self.cluster.processes[node].kill()
            self.each("kill", lost)
            for node in lost:
                spoil(node)
            self.each("restart", lost)
            self.pause(8)
            self.until("every lane to serve", self.overrule_what_waits)
            # Long enough for the old retention to delete, and for several uploads.
            self.pause(4 * AGE_S)
            self.stop(posters)
            for book in intact:
                self.read("east", book, owed_from=kept)

        self.step("restore")
        (self.folder / "restored.bucket").mkdir()
        with Deployment(self.folder / "restored", {"east": 1}, "--bucket", self.folder / "restored.bucket", restore=["--from", bucket]) as restored:
            for book in books:
                read_a_book(self.recorder, Python(restored, "east").client, "after a restore", book, kept, backed_up)

    def overrule_what_waits(self):
        """Says whether no lane waited."""
        status = self.cluster.status()
        waiting = [lane["lane"] for lane in status["lanes"] + status["epoch_lanes"] if lane["waiting"]]
        for lane in waiting:
            done = self.cluster.run("admin", "overrule", lane, "--region", "east", "--yes")
            self.step(f"lane {lane} {'refused' if done.returncode else 'overruled'}")
        return status["lanes"] and not waiting

    def many_writers(self):
        """80,000 named writers come and go while heads are killed, paused and wiped. Then nothing fails, under 4 MB a second."""
        self.cluster = Cluster(self.folder / "cluster", "--direct", "--regions", "east", "--lanes", str(LANES))
        self.region = "east"
        with self.cluster:
            books = list(range(100, 100 + LANES))
            posters = self.post(["east"], books, rate=100)
            jobs = [self.start(f"east-j{number}", "east", *[["come_and_go", 1667, 40]] * 12) for number in range(4)]
            for turn in count():
                self.pause(10)
                if all(job.poll() is not None for job in jobs):
                    break
                fault = ["kill_a_node", "pause_a_head", "kill_the_leader", "wipe_all_but_one"][turn % 4]
                self.step(fault)
                getattr(self, fault)()
                self.cluster.await_health()
            self.cluster.await_health()
            began = self.step("calm")
            posters += self.post(["east"], books, rate=1000, size=4000)
            time.sleep(90)
            self.recorder.note("calm", began=began)
            self.stop(posters)
            self.recorder.note("jobs_log", entries=[entry.data.decode() for entry in self.client("east").session().read(range(LANES))])
            for book in books:
                self.read("east", book)


DRILLS = ["new_region", "join_after_trims", "join_after_a_retirement", "retention_in_a_split",
          "overrule_empty_disks", "overrule_old_disks", "many_writers", *MISHAPS]
