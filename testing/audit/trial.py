"""One run: a cluster, the load, every fault in an order and on nodes that the seed picks, and a last replay."""

import json
import os
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from itertools import combinations, permutations
from math import inf
from pathlib import Path
from random import Random

import backups
from applications import CAUSAL, KEEPER, TOPICS
from clients import EVERY_SHARD, SHARDS
from cluster import REGIONS, Cluster, Stuck, Unhealthy, starved
from adapters import TIMEOUT_S, ClientState, Python
from deployment import Deployment
from record import Recorder
from trespass import Trespasses

FAULTS = [
    "kill_a_node", "kill_the_leader", "pause_a_head", "wipe_all_but_one", "roll_back_disks", "corrupt_a_disk",
    "kill_every_node", "isolate_a_region", "isolate_one_way", "cut_east_from_far", "cut_one_link_one_way",
    "fail_over_alone", "kill_and_freeze_clients", "fence_writers", "everything_at_once",
]

# Sick nodes and the operator's recipes, which move lanes away from their history, among faults that then destroy copies of it.
UPKEEP = [
    "slow_a_disk", "fill_a_disk", "add_a_node", "drain_and_forget", "replace_a_machine", "replace_every_disk",
    "go_on_without_a_node", "restart_in_turn", "drain_a_node", "pause_a_head", "wipe_all_but_one", "roll_back_disks",
    "corrupt_a_disk", "kill_every_node", "isolate_a_region", "everything_at_once",
]
RETAIN_AGE_S = 40

# Further runs, each with its own options for `sennit dev`. A thin link makes a catch-up last long enough to be hit.
THIN_LINKS = [f"--link={a},{b},mbit=30" for a, b in combinations(REGIONS, 2)]
SCENARIOS = {
    "tls": (["--tls"], FAULTS + ["isolate_for_long", "restart_in_turn", "drain_a_node"]),
    "catch_up": (THIN_LINKS, ["harm_the_receivers", "harm_the_senders", "split_again", "kill_all_in_a_catch_up"]),
    "overload": ([], ["flood_and_kill", "flood_and_pause", "flood_and_kill_all"]),
    "moves": (["--nodes", "6", "--direct"], UPKEEP),
    "weights": (["--nodes", "5", "--direct"], ["weaken_and_kill", "weaken_and_split", "weaken_and_grow"] * 2),
    "retention": (["--nodes", "5", "--direct", "--retain-age", f"{RETAIN_AGE_S}s"], UPKEEP),
    "isolation": ([], ["isolate_a_node", "cut_a_node_from_its_region", "wipe_all_but_one"] * 2),
    "applications": ([], FAULTS + ["kill_and_freeze_members"] * 2),
    "applications_retained": (["--nodes", "5", "--direct", "--retain-age", f"{RETAIN_AGE_S}s"], UPKEEP + ["kill_and_freeze_members"]),
    # The disks are small, so that old entries come from the bucket.
    "bucket": (["--max-bytes", "256MiB", "--bucket"], FAULTS + ["lose_the_bucket", "rehearse_a_restore"]),
    "bucket_losses": (["--max-bytes", "256MiB", "--bucket"], ["empty_in_a_move", "empty_in_a_repair", "empty_in_a_split", "empty_in_a_power_cut"]),
    "settings": (["--direct", "--retain-age", f"{RETAIN_AGE_S}s"], ["change_retention_behind_a_node", "add_a_node", "kill_every_node"] * 2),
    "restores": (["--direct", "--bucket"], ["rehearse_a_restore"] * 5 + ["kill_and_freeze_members", "kill_a_node", "isolate_a_region"]),
    "host_names": (["--dial-names"], ["restart_with_no_name_server", "heal_with_slow_lookups", "wipe_all_but_one"]),
    "lost_route": (["--dial-addresses"], ["lose_a_route"] * 3 + ["kill_a_node"]),
    "slow_link": (["--direct", "--link=central,far,rtt=150ms,mbit=4"], ["heal_beside_a_slow_link", "kill_a_node"]),
    "hostile_tokens": (["--tls", "--direct"], ["exceed_grants", "revoke_at_once", "send_swollen_requests", "kill_the_leader"]),
}
# These are not options of `sennit dev`, but ask for a deployment.
DIALS = {("--dial-names",): "names", ("--dial-addresses",): "addresses"}


class Trial(Trespasses):
    def __init__(self, folder, seed, rate, options=(), bucket=None):
        self.bucket = bucket or folder / "bucket"
        self.folder, self.seed, self.rate, self.random = folder, seed, rate, Random(seed)
        (folder / "record").mkdir(parents=True)
        self.recorder = Recorder(folder / "record", "trial")
        if "--bucket" in options:
            (folder / "bucket").mkdir()
            options = [*options, self.bucket]
        self.cluster = Cluster(folder / "cluster", *options)
        if dials := DIALS.get(tuple(options)):
            self.cluster = Deployment(folder / "cluster", dict.fromkeys(REGIONS, 4), dials=dials)
        self.processes, self.writers, self.over = [], {}, threading.Event()
        self.witnesses, self.forgotten, self.consumers = [], set(), {}
        self.emptied, self.topics_made = None, -inf

    def run(self, faults):
        with self.cluster:
            try:
                self.members = self.listed_nodes()
                self.start_load()
                if "kill_and_freeze_members" in faults:
                    self.start_applications()
                for node in self.nodes():
                    self.copy_disk(node)
                try:
                    for fault in self.random.sample(faults, len(faults)):
                        self.suffer(fault)
                except Unhealthy as unhealthy:
                    # The run has failed, and another fault might destroy a last copy. Its answers can still be judged.
                    self.recorder.note("unhealthy", what=str(unhealthy))
                self.stop_load()
                self.replay_everything()
                if "--bucket" in self.cluster.options:
                    self.restore_everything()
            finally:
                self.over.set()
                for process in self.processes:
                    process.kill()
                    process.wait()

    def suffer(self, fault):
        self.region = self.random.choice(REGIONS)
        self.recorder.note("fault", what=fault, region=self.region)
        getattr(self, fault)()
        self.cluster.await_health()
        if self.witnesses:
            self.replay_what_is_left(Python(self.cluster, self.region))
        self.reopen_writers()

    # The load.

    def start(self, name, region, *roles):
        arguments = json.dumps([str(self.folder), self.seed, name, region, roles])
        command = [sys.executable, Path(__file__).with_name("clients.py"), arguments]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        process.name = name
        self.processes.append(process)
        return process

    def await_ready(self, processes):
        for process in processes:
            if not select.select([process.stdout], [], [], 60)[0] or not process.stdout.readline():
                raise Stuck(f"{process.name} could not begin in a healthy cluster")

    def publish_addresses(self):
        nodes = [node for node in self.cluster.status()["nodes"] if node["name"] not in self.forgotten]
        addresses = {region: [node["http"] for node in nodes if node["region"] == region] for region in REGIONS}
        (self.folder / "http.new").write_text(json.dumps(addresses))
        (self.folder / "http.new").replace(self.folder / "http.json")

    def start_load(self):
        self.publish_addresses()
        threading.Thread(target=self.watch_the_machine, daemon=True).start()
        for region in REGIONS:
            self.start(f"{region}-a", region, ["pipeline", self.rate, 0.1])
            self.start(f"{region}-b", region, ["follow"])
            self.start(f"{region}-c", region, ["trade", False], ["trade", False], ["reread"], ["reread"])
            self.start(f"{region}-d", region, ["trade", True], ["roam"], ["tail"], ["repeat_keys"], ["pipe_lines"])
            self.start(f"{region}-e", region, ["replay"], ["tell"], ["tell"], ["create_topics"])
        if "--retain-age" in self.cluster.options:
            self.recorder.note("retention", age_s=RETAIN_AGE_S)
            self.witnesses = [self.start(f"{region}-g", region, ["witness"]) for region in REGIONS]
        self.reopen_writers()
        time.sleep(1)

    def start_applications(self):
        client = Python(self.cluster, KEEPER).client
        for name, shards in TOPICS.items():
            client.create_topic(name, shards, retain="forever")
        # Two regions that each created it would both work.
        client.session().join_group(CAUSAL, client.topic("work")).leave()
        self.await_backlogs()
        self.topics_made = time.monotonic()
        for region in REGIONS:
            self.start(f"{region}-p", region, ["produce"], ["save"], ["load"], ["take_turns"], ["rove" if region == KEEPER else "trim"])
            self.start(f"{region}-q", region, ["bank"], ["bank"])
            self.consumers[region] = [self.start_a_consumer(region) for _ in range(2)]

    def start_a_consumer(self, region):
        consumer = self.start(f"{region}-m{len(self.processes)}", region, ["consume"])
        self.await_ready([consumer])
        return consumer

    def reopen_writers(self, even_if_alive=False):
        regions = [each for each in REGIONS if even_if_alive or each not in self.writers or self.writers[each].poll() is not None]
        for region in regions:
            opening = len(self.processes)
            self.writers[region] = self.start(f"{region}-w{opening}", region, ["write_ledger", opening])
        self.await_ready(self.writers[region] for region in regions)

    def watch_the_machine(self):
        """Notes the load and how long a bare sync takes, so that a missed time limit can be judged."""
        with open(self.folder / "probe", "wb", buffering=0) as probe:
            while not self.over.is_set():
                began = time.monotonic()
                time.sleep(0.1)
                os.pwrite(probe.fileno(), b"x", 0)
                os.fsync(probe.fileno())
                self.recorder.note("machine", load=os.getloadavg()[0], stall=time.monotonic() - began - 0.1)

    def stop_load(self):
        # If the last fault was a split, its backlog should be timed by the followers.
        time.sleep(1)
        (self.folder / "stop").touch()
        self.await_exits(process for process in self.processes if process not in self.witnesses)

    def await_exits(self, processes):
        for process in processes:
            try:
                process.wait(60)
            except subprocess.TimeoutExpired:
                raise Stuck(f"{process.name} still waits, a minute after the last fault") from None

    def await_backlogs(self):
        """A healthy cluster may still have a backlog, and a thin link is not bound by promise 9's five seconds."""
        began = time.monotonic()
        for origin in REGIONS:
            client_state = ClientState()
            Python(self.cluster, origin).read(client_state, EVERY_SHARD, lambda entries: None)
            for region in REGIONS:
                while not Python(self.cluster, region).read(ClientState(client_state.context), [300], lambda entries: None):
                    if time.monotonic() > began + 60:
                        raise Stuck(f"{region} has not caught up with {origin} in a minute")
        return time.monotonic() - began

    def replay_everything(self):
        # Promise 7 gives the appends of the clients that have just gone two seconds to finish.
        time.sleep(2)
        self.cluster.await_health()
        if any("mbit=" in str(option) for option in self.cluster.options):
            print(f"  the last backlogs were in after {self.await_backlogs():.1f} s")
        (self.folder / "settled").touch()
        self.await_exits(self.witnesses)
        for region in REGIONS:
            adapter = Python(self.cluster, region)
            if self.witnesses:
                self.replay_what_is_left(adapter)
            elif not self.recorder.read(adapter, ClientState(), f"last-{region}", EVERY_SHARD):
                raise Stuck(f"{region} is healthy, but cannot be replayed")
            topics = [each for each in adapter.client.topics() if each.name.startswith("topic-")]
            entries = {each.name: [got.data.decode() for got in adapter.client.session().read(each, start="oldest")] for each in topics}
            self.recorder.note("catalogue", region=region, counts={each.name: len(each.shards) for each in topics}, entries=entries)
            if self.consumers:
                self.await_exits([self.start(f"{region}-z", region, ["take_stock"])])

    def replay_what_is_left(self, adapter):
        for shard in SHARDS:
            # A trim may overtake a reader that starts at its edge.
            endings = (self.recorder.replay(adapter, f"left-{time.monotonic()}", shard, "oldest") for _ in range(5))
            if next((ending for ending in endings if ending != "trimmed"), None) != "end":
                raise Stuck(f"{adapter.region} is healthy, but what is left of shard {shard} cannot be replayed")

    # Nodes and disks. Each fault begins in a healthy cluster, and leaves every lane at least one whole disk.

    def nodes(self, region=None):
        return [node for node in self.members if node not in self.forgotten and node.startswith(region or "")]

    def listed_nodes(self):
        return [node["name"] for node in self.cluster.status()["nodes"]]

    def admin(self, *order):
        if (done := self.cluster.run("admin", *order)).returncode != 0:
            raise Stuck(f"admin {order}: {done.stderr.decode()}")

    def lane(self):
        return self.random.choice([lane for lane in self.cluster.status()["lanes"] if lane["region"] == self.region])

    def pause(self, at_least_s):
        time.sleep(at_least_s + self.random.uniform(0, 0.5))

    def each(self, fault, nodes, *options):
        for node in nodes:
            self.cluster.fault(fault, node, *options)

    def copy_disk(self, node):
        self.cluster.fault("pause", node)
        shutil.copytree(self.cluster.disk(node), self.folder / "old" / node)
        self.cluster.fault("resume", node)

    def roll_back(self, node):
        shutil.rmtree(self.cluster.disk(node))
        shutil.copytree(self.folder / "old" / node, self.cluster.disk(node))

    def kill_a_node(self):
        node = self.random.choice(self.lane()["replicas"])
        self.cluster.fault("kill", node)
        self.pause(1)
        self.cluster.fault("restart", node, *self.random.choice([[], ["--wipe"]]))

    def kill_the_leader(self):
        leader = next(region["leader"] for region in self.cluster.status()["regions"] if region["name"] == self.region)
        self.cluster.fault("kill", leader)
        self.pause(1.5)
        self.cluster.fault("restart", leader)

    def pause_a_head(self):
        head = self.lane()["head"]
        self.cluster.fault("pause", head)
        self.pause(2.5)
        self.cluster.fault("resume", head)
        self.pause(0.5)

    def wipe_all_but_one(self):
        lost = self.random.sample(self.lane()["replicas"], 2)
        self.each("kill", lost)
        self.each("restart", lost, "--wipe")

    def roll_back_disks(self):
        lost = self.random.sample(self.lane()["replicas"], 2)
        self.each("kill", lost)
        for node in lost:
            self.roll_back(node)
        self.each("restart", lost)

    def corrupt_a_disk(self):
        node = self.random.choice(self.nodes(self.region))
        self.cluster.fault("kill", node)
        for path in sorted([*self.cluster.disk(node).glob("*.log"), *self.cluster.disk(node).glob("*.pack")]):
            data = bytearray(path.read_bytes())
            used = len(data.rstrip(b"\0"))
            for _ in range(20 if used else 0):
                data[int(self.random.random() * used)] ^= 1 << self.random.randrange(8)
            path.write_bytes(data[:max(0, used - self.random.randrange(50_000))])
        self.cluster.fault("restart", node)

    def kill_every_node(self):
        """In each region, one disk comes back empty and another old."""
        for node in self.cluster.status()["nodes"]:
            if node["name"] not in self.forgotten:
                os.kill(node.get("pid") or self.cluster.processes[node["name"]].pid, signal.SIGKILL)
        self.each("kill", self.nodes())
        wiped, old = zip(*(self.random.sample(self.nodes(region), 2) for region in REGIONS))
        for node in old:
            self.roll_back(node)
        self.pause(TIMEOUT_S)
        for node in self.random.sample(self.nodes(), len(self.nodes())):
            self.cluster.fault("restart", node, *(["--wipe"] if node in wiped else []))

    def restart_in_turn(self):
        for node in self.nodes(self.region):
            self.cluster.fault("stop", node)
            self.cluster.fault("restart", node)
            self.cluster.await_health()

    def drain_a_node(self):
        node = self.random.choice(self.nodes(self.region))
        for order in "drain", "enlist":
            self.admin(order, node)

    # Sick nodes. Each is the head of a lane, and stays sick for long enough to lose it.

    def sicken(self, fault, *options):
        self.cluster.fault(fault, self.lane()["head"], *options)
        self.pause(4)
        self.cluster.fault("heal")

    def isolate_a_node(self):
        self.sicken("isolate")

    def cut_a_node_from_its_region(self):
        self.sicken("isolate", "--own-region-only")

    def slow_a_disk(self):
        self.sicken("slow-disk")

    def fill_a_disk(self):
        self.sicken("fill-disk")

    @contextmanager
    def weak_node(self):
        """A head is short of CPU, and its syncs take 7 ms more. The body runs as its weight rises."""
        def described():
            return next(each for each in self.cluster.status()["nodes"] if each["name"] == node)

        node, began = self.lane()["head"], time.monotonic()
        before = described()
        self.cluster.fault("slow-disk", node, "--sync-delay", "7ms")
        with starved(before["pid"]):
            while (weight := described()["weight"]) <= before["weight"] and time.monotonic() < began + 15:
                time.sleep(0.2)
            print(f"  {node}'s weight went from {before['weight']} to {weight} in {time.monotonic() - began:.1f} s")
            yield node
            self.pause(3)
            lanes = [lane for lane in self.cluster.status()["lanes"] if lane["region"] == self.region]
            print(f"  it then had weight {described()['weight']}, and was in {sum(node in lane['replicas'] for lane in lanes)} of {len(lanes)} lanes")
        self.cluster.fault("heal")

    def weaken_and_kill(self):
        with self.weak_node() as weak:
            node = self.random.choice([each for each in self.nodes(self.region) if each != weak])
            self.cluster.fault("kill", node)
            self.pause(1)
            self.cluster.fault("restart", node, "--wipe")

    def weaken_and_split(self):
        with self.weak_node():
            self.fail_over_alone()

    def weaken_and_grow(self):
        with self.weak_node():
            self.admin("grow", "--lanes", self.cluster.status()["regions"][0]["lanes"] + 2, "--yes")

    # The recipes of docs/OPERATIONS.md. A node that is forgotten is never started again.

    def add_a_node(self):
        self.cluster.fault("add-node", self.region)
        self.await_the_new_node()

    def await_the_new_node(self):
        self.cluster.await_health()
        added, = set(self.listed_nodes()) - set(self.members)
        self.members.append(added)
        self.copy_disk(added)
        self.publish_addresses()

    def forget(self, node):
        self.admin("forget", node, "--yes")
        self.forgotten.add(node)
        self.publish_addresses()

    def drain_and_forget(self):
        node = self.lane()["head"]
        self.admin("drain", node)
        self.cluster.fault("stop", node)
        self.forget(node)

    def replace_a_machine(self):
        node = self.lane()["head"]
        self.cluster.fault("kill", node)
        self.cluster.fault("add-node", self.region)
        self.pause(2)
        self.forget(node)
        self.await_the_new_node()

    def replace_every_disk(self):
        for node in self.nodes(self.region):
            self.cluster.fault("restart", node, "--wipe")
            self.cluster.await_health()

    def go_on_without_a_node(self):
        """Every node of the region dies, and one returns only after the others have gone on."""
        missing, *others = self.random.sample(self.nodes(self.region), len(self.nodes(self.region)))
        self.each("kill", [missing, *others])
        self.each("restart", others)
        self.pause(2)
        self.admin("exclude", missing, "--yes")
        self.pause(2)
        self.cluster.fault("restart", missing)

    def change_retention_behind_a_node(self):
        """A head misses a change to 1 h, and then to 40 s again. `status` is healthy only once every node has the settings."""
        head = self.lane()["head"]
        for age in "1h", f"{RETAIN_AGE_S}s":
            self.cluster.fault("kill", head)
            self.admin("set", "--retain-age", age)
            self.cluster.fault("restart", head)
            self.cluster.await_health()
            self.pause(10)

    # The bucket.

    def lose_the_bucket(self):
        """As when a shared folder is unmounted, for longer than a stream waits between uploads."""
        gone = (self.folder / "bucket").rename(self.folder / "bucket.gone")
        self.pause(12)
        gone.rename(self.folder / "bucket")

    def delete_all_objects(self):
        """Of this region alone. The documents give the nodes 5 s to notice."""
        self.emptied = self.region
        folder, = (self.folder / "bucket").glob(f"{REGIONS.index(self.region)}-*")
        shutil.rmtree(folder.rename(self.folder / "emptied"))
        self.pause(6)

    def mark_the_bucket(self):
        self.admin("mark-bucket", "--region", self.region, "--yes")

    def empty_the_bucket(self):
        self.delete_all_objects()
        self.mark_the_bucket()

    def empty_in_a_move(self):
        draining = threading.Thread(target=self.drain_a_node)
        draining.start()
        self.empty_the_bucket()
        draining.join()

    def empty_in_a_repair(self):
        self.wipe_all_but_one()
        self.empty_the_bucket()

    def empty_in_a_split(self):
        with self.split(self.links_of_the_region()):
            self.empty_the_bucket()

    def empty_in_a_power_cut(self):
        self.each("kill", self.nodes(self.region))
        self.delete_all_objects()
        self.each("restart", self.nodes(self.region))
        self.pause(6)
        self.mark_the_bucket()

    def rehearse_a_restore(self):
        # The backup must be old enough to have the applications' topics. It may be 40 s behind.
        time.sleep(max(0, self.topics_made + 57 - time.monotonic()))
        backups.restore(self.recorder, self.folder, self.bucket, self.region, is_complete=False, has_applications=bool(self.consumers))

    def restore_everything(self):
        deadline = time.monotonic() + 60
        while not (status := self.cluster.status())["healthy"] or any(region["bucket"]["lag_ms"] for region in status["regions"]):
            if time.monotonic() > deadline:
                raise Stuck("uploads are still behind, a minute after the load ended")
            time.sleep(0.5)
        source = self.emptied or self.random.choice(REGIONS)
        backups.restore(self.recorder, self.folder, self.bucket, source, is_complete=True, has_applications=bool(self.consumers))

    # Links.

    @contextmanager
    def split(self, cuts, *options, failing_over=False):
        for a, b in cuts:
            self.cluster.fault("split", a, b, *options)
        began = time.monotonic()
        yield
        healing = time.monotonic()
        self.cluster.fault("heal")
        self.recorder.note("split", began=began, healing=healing, cuts=cuts, failing_over=failing_over)
        self.pause(1)

    def links_of_the_region(self):
        return [(self.region, other) for other in REGIONS if other != self.region]

    def isolate_a_region(self):
        with self.split(self.links_of_the_region()):
            self.pause(3)

    def isolate_for_long(self):
        with self.split(self.links_of_the_region()):
            self.pause(12)

    def isolate_one_way(self):
        direction = self.random.choice([1, -1])
        with self.split([link[::direction] for link in self.links_of_the_region()], "--one-way"):
            self.pause(self.random.choice([0.6, 2.5]))

    def cut_east_from_far(self):
        with self.split([("east", "far")]):
            self.pause(4)

    def cut_one_link_one_way(self):
        with self.split([self.random.sample(REGIONS, 2)], "--one-way"):
            self.pause(4)

    def fail_over_alone(self):
        head = self.lane()["head"]
        with self.split(self.links_of_the_region(), failing_over=True):
            self.cluster.fault("kill", head)
            self.pause(4)
        self.cluster.fault("restart", head)

    def everything_at_once(self):
        """Faults that land while the last ones are still being mended. Nothing here is timed."""
        self.cluster.fault("split", *self.random.sample(REGIONS, 2))
        expendable = [self.random.choice(self.nodes(region)) for region in REGIONS]
        for _ in range(10):
            node, frozen = self.random.sample(self.nodes(), 2)
            self.cluster.fault("pause", frozen)
            self.cluster.fault("restart", node, *(["--wipe"] if node in expendable else []))
            self.pause(0.1)
            self.cluster.fault("resume", frozen)
        self.cluster.fault("heal")

    def restart_with_no_name_server(self):
        """While the region is cut off, lookups across the cut time out. Three of its nodes are restarted in turn."""
        with self.split(self.links_of_the_region(), failing_over=True):
            self.cluster.resolve(across_cuts=False)
            self.pause(3)
            for node in self.nodes(self.region)[:3]:
                self.cluster.fault("stop", node)
                self.cluster.fault("restart", node)
                self.pause(5)
            self.pause(5)
            # A node that never had an address cannot dial before a lookup ends, so the names return before the links do.
            self.cluster.resolve()
            self.pause(5)

    def heal_with_slow_lookups(self):
        self.cluster.resolve(delay_s=0.1)
        with self.split(self.links_of_the_region()):
            self.pause(15)
        self.cluster.await_health()
        self.cluster.resolve()

    def lose_a_route(self):
        """One node cannot call the other regions. Halfway through, another node of its region fails."""
        cut, other = self.random.sample(self.nodes(self.region), 2)
        self.cluster.fault("lose-route", cut)
        began = time.monotonic()
        self.pause(10)
        self.cluster.fault("restart", other)
        self.pause(10)
        self.recorder.note("open_path", pairs=list(permutations(REGIONS, 2)), since=began, opened=began)
        self.cluster.fault("heal")

    def heal_beside_a_slow_link(self):
        """While central is cut off, far appends 10 MB, which is 20 s of their link. East has it all, and a fast link to central."""
        for other in "east", "far":
            self.cluster.fault("split", "central", other)
        began = time.monotonic()
        flood = self.start(f"far-f{len(self.processes)}", "far", ["flood", 100, 100])
        flood.stdin.close()
        self.await_exits([flood])
        self.pause(3)
        self.cluster.fault("heal")
        healed = time.monotonic()
        self.pause(15)
        self.recorder.note("open_path", pairs=[("east", "central"), ("central", "east")], since=began, opened=healed)

    # Catch-ups. The splits are long enough for records to be packed and bundled. Nothing here is timed.

    def begin_a_catch_up(self):
        """Followers are frozen in the split, so that they wake inside what has been packed since."""
        followers = [process for process in self.processes if process.name.endswith("-b")]
        for a, b in self.links_of_the_region():
            self.cluster.fault("split", a, b)
        self.pause(3)
        for process in followers:
            process.send_signal(signal.SIGSTOP)
        self.pause(2)
        self.cluster.fault("restart", self.random.choice(self.nodes(self.region)))
        self.pause(2)
        for process in followers:
            process.send_signal(signal.SIGCONT)
        self.pause(3)
        self.cluster.fault("heal")
        self.pause(0.5)

    def harm_the_receivers(self):
        self.begin_a_catch_up()
        self.wipe_all_but_one()
        self.pause(0.3)
        self.cluster.fault("restart", self.random.choice(self.nodes(self.region)))

    def harm_the_senders(self):
        self.begin_a_catch_up()
        for region in REGIONS:
            if region != self.region:
                wiped, killed = self.random.sample(self.nodes(region), 2)
                self.cluster.fault("restart", wiped, "--wipe")
                self.pause(0)
                self.cluster.fault("restart", killed)

    def split_again(self):
        """Each cut sends the rest of the backlog another way, from a source that has bundled it differently."""
        self.begin_a_catch_up()
        for a, b in self.links_of_the_region() * 2:
            self.cluster.fault("split", a, b)
            self.pause(0.6)
            self.cluster.fault("heal")

    def kill_all_in_a_catch_up(self):
        self.begin_a_catch_up()
        self.kill_every_node()

    # Overload: eight more clients send 160 MB to one lane at once. Nothing here is timed.

    @contextmanager
    def flood(self):
        """Gives the lane that is flooded. It has shards of the usual load too."""
        shard = self.random.randrange(100, 190)
        floods = [self.start(f"{self.region}-f{len(self.processes)}", self.region, ["flood", shard, 200]) for _ in range(8)]
        self.await_ready(floods)
        lanes = self.cluster.status()["lanes"]
        for process in floods:
            process.stdin.close()
        time.sleep(self.random.uniform(0.05, 0.15))
        yield next(lane for lane in lanes if lane["region"] == self.region and shard in lane["shards"])
        for process in floods:
            try:
                process.wait(120)
            except subprocess.TimeoutExpired:
                raise Stuck(f"{process.name} still waits after two minutes") from None

    def flood_and_kill(self):
        with self.flood() as lane:
            self.cluster.fault("kill", lane["head"])
            self.pause(0.5)
            self.cluster.fault("restart", lane["head"], "--wipe")

    def flood_and_pause(self):
        with self.flood() as lane:
            for node in reversed(lane["replicas"]):
                self.cluster.fault("pause", node)
                self.pause(0.3)
                self.cluster.fault("resume", node)

    def flood_and_kill_all(self):
        with self.flood():
            self.kill_every_node()

    # Clients.

    def kill_and_freeze_clients(self):
        names = ((f"{region}-v{len(self.processes)}", region) for region in REGIONS * 2)
        victims = [self.start(name, region, ["pipeline", 1000, 0.8]) for name, region in names]
        self.await_ready(victims)
        self.pause(0.2)
        for victim, blow in zip(victims, [signal.SIGKILL, signal.SIGSTOP] * 3):
            victim.send_signal(blow)
            self.recorder.note("death", process=victim.name)
        self.pause(2.5)
        for victim in victims:
            victim.kill()

    def fence_writers(self):
        """One writer is killed, one is frozen and woken later, and one is replaced while it runs."""
        killed, frozen, _ = (self.writers[region] for region in self.random.sample(REGIONS, 3))
        killed.kill()
        frozen.send_signal(signal.SIGSTOP)
        self.reopen_writers(even_if_alive=True)
        self.pause(0.3)
        frozen.send_signal(signal.SIGCONT)
        self.pause(0.3)

    def kill_and_freeze_members(self):
        """In each region one member of the group is killed, or is frozen until it has been replaced."""
        blows = dict(zip(self.random.sample(REGIONS, 3), [signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP]))
        for region, blow in blows.items():
            self.consumers[region][0].send_signal(blow)
            self.recorder.note("member_death", group=region, process=self.consumers[region][0].name)
        self.pause(5.5)
        for region, blow in blows.items():
            victim = self.consumers[region].pop(0)
            victim.send_signal(signal.SIGCONT)
            self.consumers[region].append(victim if blow == signal.SIGSTOP else self.start_a_consumer(region))
        self.pause(1)
