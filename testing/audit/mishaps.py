"""More drills: late retries, rival counts of shards, missing nodes, lost regions, and a bucket that loses objects."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations

import sennit
from adapters import ClientState, Python, outcome_of
from applications import passing_trouble
from cluster import REGIONS, Cluster
from deployment import Deployment
from disputes import KEY_WINDOW_S, RESULTS, RETRIED
from ledgers import LANES, read_a_book

BOOKS = list(range(LANES))


class Mishaps:
    """Scripts for drills.py."""

    def kill_at_once(self, nodes):
        for node in nodes:
            self.cluster.processes[node].kill()
        self.each("kill", nodes)

    def stop_everyone(self):
        (self.folder / "stop").touch()
        self.await_exits(self.processes)

    def await_uploads(self):
        is_done = lambda status: status["healthy"] and not any(region["bucket"]["lag_ms"] for region in status["regions"])
        self.until("uploads", lambda: is_done(self.cluster.status()))

    def restored(self, regions, source):
        (bucket := self.folder / "restored.bucket").mkdir()
        restore = ["--from", self.folder / "bucket", "--source", source]
        return Deployment(self.folder / "restored", dict.fromkeys(regions, 1), "--bucket", bucket, restore=restore)

    def takes_appends(self, region, shards):
        session = self.client(region).session()
        return all([outcome_of(each.result)[1] for each in [session.submit(shard, "probe") for shard in shards]])

    def late_retries(self):
        """Keys outlive a window of 8 s among failovers, a split and a power cut. Then all are repeated in a restored cluster, with the old token."""
        (bucket := self.folder / "bucket").mkdir()
        config = f'[tuning]\nkey_window = "{KEY_WINDOW_S}s"\n'
        self.cluster = Deployment(self.folder / "cluster", dict.fromkeys(REGIONS, 3), "--bucket", bucket, dials="addresses", config=config)
        note = lambda cluster, region, where, is_whole: self.recorder.note("retried_log", where=where, is_whole=is_whole, entries=[
            (entry.data.decode(), str(entry.stamp)) for entry in Python(cluster, region).client.session().read(RETRIED)])
        with self.cluster:
            self.members = self.listed_nodes()
            (self.cluster.folder / "other.token").write_bytes(self.cluster.run("token", "add", "other", "--append", "all", "--read", "all").stdout.strip())
            time.sleep(2)
            self.publish_addresses()
            self.post(REGIONS, [0], rate=20)
            self.await_ready([self.start(f"{region}-r", region, ["retry"]) for region in REGIONS])
            for fault in "kill_a_node", "isolate_a_region", "wipe_all_but_one", "pause_a_head", "cut_the_power":
                calm = time.monotonic()
                self.pause(KEY_WINDOW_S)
                self.recorder.note("no_fault", began=calm)
                self.region = self.random.choice(REGIONS)
                self.step(fault)
                getattr(self, fault)()
                self.cluster.await_health()
            calm = time.monotonic()
            self.pause(5)
            self.recorder.note("no_fault", began=calm)
            # So the backup lacks the newest entries, whose keys are repeated too.
            restored = self.restored(REGIONS, "east")
            with restored:
                self.stop_everyone()
                self.step("repeat_after_a_restore")
                for name in "tokens.toml", "admin.token":
                    shutil.copy(self.cluster.folder / name, restored.folder / name)
                time.sleep(2)
                sessions = {region: Python(restored, region).client.session() for region in REGIONS}
                made = [json.loads(line) for region in REGIONS for line in (self.folder / "record" / f"{region}-r.jsonl").open()]
                for each in {each["name"]: each for each in made if each["event"] == "retried"}.values():
                    outcome_of(lambda: sessions[each["home"]].append(each["shards"], each["name"], idempotency_key=each["key"]))
                for region in REGIONS:
                    self.ask(f"an append with the old token in {region}", lambda: bool(sessions[region].append(0, "probe")), True)
                    note(restored, region, f"in {region} after a restore", False)
            self.settle(REGIONS)
            for region in REGIONS:
                note(self.cluster, region, f"in {region}", True)
                self.read(region, 0)

    def cut_the_power(self):
        self.kill_at_once(self.nodes(self.region))
        self.each("restart", self.nodes(self.region))

    def rival_counts(self):
        """Each region of a split gives two topics its own count. Guards and groups run on them through the heal, and through failovers."""
        self.cluster = Cluster(self.folder / "cluster", "--direct", "--nodes", "3")
        counts = {"multiples": [4, 8, 12], "coprime": [5, 3, 4]}
        # East and far both create two groups. One then runs in both, and the other must settle on a home.
        groups = {"east": ["shared", "disputed"], "central": ["alone"], "far": ["shared", "disputed"]}
        sharing = {region: [(topic, f"{topic}-{group}") for topic in counts for group in groups[region]] for region in REGIONS}
        with self.cluster:
            self.members = self.listed_nodes()
            self.publish_addresses()
            self.post(REGIONS, [0], rate=20)
            self.step("split")
            for a, b in combinations(REGIONS, 2):
                self.cluster.fault("split", a, b)
            for number, region in enumerate(REGIONS):
                for topic, choices in counts.items():
                    made = (client := self.client(region)).create_topic(topic, choices[number])
                    if "shared" in groups[region]:
                        with client.session().join_group(f"{topic}-shared", made, order="per-key"):
                            client.move_group(f"{topic}-shared", every_region=True)
                self.start(f"{region}-old", region, *(["tally", topic] for topic in counts), *(["share", *each] for each in sharing[region]), ["announce"], ["look_up"])
                self.start(f"{region}-fresh", region, *(["tally", topic] for topic in counts), *(["share_by_http", *each] for each in sharing[region]))
            self.pause(10)
            self.step("heal")
            self.cluster.fault("heal")
            self.pause(5)
            for region in REGIONS:
                self.start(f"{region}-late", region, *(["share", *each] for each in sharing[region]))
            for fault in "kill_a_node", "isolate_a_region", "pause_a_head", "wipe_all_but_one":
                self.pause(4)
                self.region = self.random.choice(REGIONS)
                self.step(fault)
                getattr(self, fault)()
                self.cluster.await_health()
            self.stop_everyone()
            self.settle(REGIONS)
            for region in "east", "central":
                client = self.client(region)
                for topic, group in sharing[region]:
                    with client.session().join_group(group, client.topic(topic), follow=False) as member:
                        while batch := member.batch(60):
                            member.commit_with(RESULTS, json.dumps([topic, group, "last", [entry.data.decode().split()[0] for entry in batch]]))
            time.sleep(1)
            for origin in REGIONS:
                Python(self.cluster, origin).read(state := ClientState(), [RESULTS], lambda entries: None)
                self.until("the results", lambda: all(self.follows(region, state.context) for region in REGIONS))
            for region in REGIONS:
                client = self.client(region)
                results = [[entry.origin, *json.loads(entry.data)] for entry in client.session().read(RESULTS)]
                for topic, choices in counts.items():
                    self.ask(f"the count of {topic} in {region}", lambda: client.topic(topic).shard_count, max(choices))
                    entries = [(entry.data.decode().split()[0], entry.origin, entry.key and entry.key.decode(), entry.shards[0],
                                entry.key and int(entry.data.split()[1])) for entry in client.session().read(client.topic(topic))]
                    self.recorder.note("tallies", region=region, topic=topic, entries=entries, results=results)
                    for key in {entry[2] for entry in entries} - {None}:
                        # Such a read also gives the other entries of the key's shards.
                        by_key = lambda: [entry.data.decode().split()[0] for entry in client.session().read(client.topic(topic).key(key))
                                          if entry.key == key.encode()]
                        self.ask(f"a read of {topic} by {key} in {region}", by_key, [entry[0] for entry in entries if entry[2] == key])

    def missing_nodes(self):
        """A region waits for a node, goes on by `admin exclude`, and again by `exclude_after`. Then a drained node's disk is lost with two more."""
        self.cluster = Deployment(self.folder / "cluster", {"east": 7}, "--lanes", LANES)
        nodes, spare = self.cluster.nodes(), [book + 10 * LANES for book in BOOKS]

        def read_all(**owed):
            client = self.client("east")
            list(ThreadPoolExecutor(LANES).map(lambda book: read_a_book(self.recorder, client, "in east", book, **owed), BOOKS))

        with self.cluster:
            posters = self.post(["east"], BOOKS, size=1000)
            self.pause(10)
            status = self.cluster.status()
            controller = status["regions"][0]["controller"]
            spared = lambda lost: [lane for lane in status["lanes"] if not set(lane["replicas"]) & set(lost)]
            missing, *others = lost = max(combinations(controller, len(controller) // 2 + 1), key=lambda lost: len(spared(lost)))
            began = self.step("lose_the_controller")
            self.kill_at_once(lost)
            self.each("restart", others)
            self.pause(5)
            self.ask("the controller's leader", lambda: self.cluster.status()["regions"][0]["leader"], None)
            whole = [shard for lane in spared(lost) for shard in spare if shard in lane["shards"]]
            self.ask(f"whether the lanes of {whole} go on", lambda: bool(whole) and self.takes_appends("east", whole), True)
            read_all(owed_until=began - 2, may_fail=True)

            self.step("exclude")
            self.admin("exclude", missing, "--yes")
            self.until("appends", lambda: self.takes_appends("east", spare))
            read_all(owed_until=time.monotonic())
            self.cluster.fault("restart", missing)
            self.cluster.await_health()

            self.step("exclude_after")
            self.kill_at_once(nodes)
            self.cluster.configure('[tuning]\nexclude_after = "10s"\n')
            missing, *others = self.random.sample(nodes, len(nodes))
            self.each("restart", others)
            self.until("appends", lambda: self.takes_appends("east", spare))
            read_all(owed_until=time.monotonic())
            self.cluster.fault("restart", missing)
            self.cluster.await_health()

            self.step("drain")
            drained, *others = lost = self.cluster.status()["lanes"][0]["replicas"]
            self.admin("drain", drained, "--timeout", "100s")
            self.cluster.fault("kill", drained)
            self.admin("forget", drained, "--yes")
            self.kill_at_once(others)
            self.each("restart", others, "--wipe")
            self.cluster.await_health()
            self.stop(posters)
            read_all()

    def lost_regions(self):
        """Far is rolled back in a split, made anew under its name, and retired. Central is retired while frozen, and wakes."""
        self.cluster = Deployment(self.folder / "cluster", dict.fromkeys(REGIONS, 3), dials="addresses")
        cut_off = lambda region: [self.cluster.fault("split", region, other) for other in REGIONS if other != region]
        far, central = self.cluster.nodes("far"), self.cluster.nodes("central")

        def stays_stopped(region):
            def takes_any():
                try:
                    session = self.client(region).session()
                except sennit.ConnectError:
                    return False
                return any([outcome_of(each.result)[1] for each in [session.submit(book, "stray") for book in BOOKS]])
            self.ask(f"whether {region} takes an append", takes_any, False)

        with self.cluster:
            posters = self.post(REGIONS, BOOKS, rate=100)
            self.pause(3)
            self.each("pause", far)
            for node in far:
                shutil.copytree(self.cluster.disk(node), self.folder / "old" / node)
            self.each("resume", far)
            self.pause(5)
            self.stop(posters[2:])
            self.settle(REGIONS)

            self.step("roll_back_a_region")
            self.kill_at_once(far)
            cut_off("far")
            for node in far:
                self.roll_back(node)
            self.each("restart", far)
            # No post has this name, so a book that gets one of these has mixed two histories.
            for _ in range(20):
                self.until("far to serve", lambda: self.takes_appends("far", BOOKS))
            self.cluster.fault("heal")
            self.until("far to stop", lambda: not self.takes_appends("far", BOOKS), 30)
            self.pause(3)
            stays_stopped("far")
            self.ask("whether the cluster is healthy", lambda: self.cluster.status()["healthy"], False)

            self.step("make_it_anew")
            self.kill_at_once(far)
            self.each("restart", far, "--wipe")
            self.pause(5)
            self.ask("whether empty nodes take an append", lambda: not self.cluster.run("--region", "far", "append", "--shard", 0, "stray").returncode, False)
            self.ask("whether far is founded again", lambda: not self.cluster.run("admin", "found", "--region", "far").returncode, False)
            self.step("retire_far")
            self.kill_at_once(far)
            self.admin("retire", "far", "--accept-loss", "--yes")
            self.stop(posters[1:2])
            self.settle(REGIONS[:2])
            for book in BOOKS:
                self.read("central", book, owed_until=self.steps["retire_far"])

            self.step("retire_central")
            self.each("pause", central)
            self.pause(3)
            self.admin("retire", "central", "--accept-loss", "--yes")
            self.each("resume", central)
            self.until("central to stop", lambda: not self.takes_appends("central", [book + 10 * LANES for book in BOOKS]), 30)
            self.pause(5)
            cut_off("central")
            self.kill_at_once(central)
            self.each("restart", central)
            self.pause(8)
            stays_stopped("central")
            self.kill_at_once(central)
            self.stop(posters[:1])
            for book in BOOKS:
                self.read("east", book)

    def retirement(self):
        """Far is retired while its clients post. That is refused in a split. It is asked again at the heal, with a backlog, as heads die."""
        self.cluster = Cluster(self.folder / "cluster", "--direct", "--nodes", "3")
        retire = lambda: self.cluster.run("admin", "retire", "far", "--yes").returncode == 0
        with self.cluster, ThreadPoolExecutor() as pool:
            posters = self.post(REGIONS, BOOKS, rate=100)
            self.pause(3)
            self.step("retire_in_a_split")
            for region in REGIONS[:2]:
                self.cluster.fault("split", region, "far")
            self.pause(3)
            self.ask("whether a region that is cut off is retired", retire, False)
            self.ask("whether it still takes appends", lambda: self.takes_appends("far", [book + 10 * LANES for book in BOOKS]), True)
            heads = {lane["region"]: lane["head"] for lane in self.cluster.status()["epoch_lanes"]}

            self.step("retire_among_failovers")
            self.cluster.fault("heal")
            retiring = pool.submit(self.until, "far to be retired", retire)
            for region in "far", "east":
                time.sleep(self.random.uniform(0.3, 1.5))
                self.cluster.fault("restart", heads[region])
            retiring.result()
            self.pause(2)
            self.stop(posters)
            self.settle(REGIONS[:2])
            for region in REGIONS[:2]:
                for book in BOOKS:
                    self.read(region, book)

    def bucket_repairs(self):
        """With nearly everything evicted, the bucket goes away, is emptied beside trims, and loses objects in both regions. That loss is accepted."""
        regions, bucket = ["east", "far"], self.folder / "bucket"
        bucket.mkdir()
        config = '[storage]\nlocal_bytes = "4MiB"\n[tuning]\nupload_after = "2s"\n'
        self.cluster = Deployment(self.folder / "cluster", dict.fromkeys(regions, 3), "--bucket", bucket, config=config)
        # The trimmed shards share their lanes, and so their records, with books.
        books, trimmed = [0, 1, 2, 3], {"east": LANES, "far": LANES + 2}

        def trim(region):
            session = self.client(region).session()
            with passing_trouble(), session.read(trimmed[region], start="end") as reader:
                session.trim(trimmed[region], reader.bookmark)

        with self.cluster:
            bulk = self.post(regions, [*books, *trimmed.values()], rate=300, size=4000)
            self.pause(15)
            for region in regions:
                trim(region)
            self.step("lose_the_bucket")
            gone = bucket.rename(self.folder / "bucket.gone")
            for _ in range(8):
                self.pause(1)
                self.ask("whether appends go on", lambda: self.takes_appends("east", range(100, 100 + LANES)), True)
            gone.rename(bucket)
            self.stop(bulk)
            self.await_uploads()
            posters = self.post(regions, [*books, *trimmed.values()], rate=100, size=1000)
            self.pause(15)

            self.step("empty_the_bucket")
            self.region = "east"
            self.delete_all_objects()
            self.mark_the_bucket()
            for region in regions:
                trim(region)
            self.restart_a_head("east", "--wipe")

            def is_repaired():
                """Where far has trimmed a shard, only the operator's word lets east take its copy of the other shards."""
                status = self.cluster.status()
                if any("no disk and no region" in problem for problem in status["problems"]):
                    self.step("accept_a_trimmed_copy")
                    self.cluster.run("admin", "accept-loss", "--region", "east", "--yes")
                return status["healthy"] and b"accepted" not in self.cluster.run("status").stdout

            self.until("the repair", is_repaired, 180)
            # Unless the operator gave it up, east is still owed the shard that only far has trimmed.
            for book in books if "accept_a_trimmed_copy" in self.steps else [*books, trimmed["far"]]:
                self.read("east", book, owed_until=time.monotonic() - 10)

            self.step("lose_objects_everywhere")
            self.pause(15)
            self.kill_at_once(self.cluster.nodes())
            for stream in bucket.glob("*/1/0"):
                objects = sorted(stream.iterdir())
                for path in objects[:len(objects) // 3]:
                    path.unlink()
            self.each("restart", self.cluster.nodes())

            def is_accepted():
                for region in regions:
                    self.cluster.run("admin", "accept-loss", "--region", region, "--yes")
                return self.cluster.status()["healthy"] and b"accepted" in self.cluster.run("status").stdout

            self.step("accept_the_loss")
            self.until("the loss to be accepted", is_accepted, 180)
            self.pause(5)
            self.stop(posters)
            time.sleep(3)
            self.await_uploads()
            for region in regions:
                self.read_past_a_loss(self.client(region), f"in {region}", books)
        self.step("restore")
        with self.restored(regions, "east") as restored:
            for region in regions:
                self.read_past_a_loss(Python(restored, region).client, f"in {region} after a restore", books)

    def read_past_a_loss(self, client, where, books):
        """The second book has lost its first entries. It must say so, unless its region still has them all, and go on from the stamp that it gives."""
        for book in books:
            try:
                list(client.session().read(book))
                read_a_book(self.recorder, client, where, book)
            except sennit.ReadError as error:
                self.ask(f"{where}, the book that is told {error}", lambda: "damaged" in str(error) and book, books[1])
                self.step(f"told of the loss {where}")
                _, has_stamp, resume = str(error).partition("from the stamp ")
                self.ask(f"{where}, whether a stamp to go on from is in '{error}'", lambda: bool(has_stamp), True)
                if has_stamp:
                    read_a_book(self.recorder, client, where, book, owed_from=self.steps["lose_objects_everywhere"], start=resume)


MISHAPS = ["late_retries", "rival_counts", "missing_nodes", "lost_regions", "retirement", "bucket_repairs"]
