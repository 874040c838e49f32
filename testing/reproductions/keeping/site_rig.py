"""A cluster with a folder for a bucket, whose regions reach each other through a relay. It can gain regions, and be restored."""

import itertools
from pathlib import Path

from cluster_rig import region_of
from node_rig import NodeCluster, node_names
from relay_programs import REGION_SWITCHBOARD, Switchboard
from script import PORT, say

ports = itertools.cycle(range(PORT, PORT + 120))
FAST = '[tuning]\nupload_after = "1s"\n'


class Site(NodeCluster):
    def __init__(self, folder, name, regions, config=FAST, spare=None):
        if spare is None:
            spare = {}
        self.planned = {node: next(ports) for node in node_names({**spare, **regions})}
        super().__init__(Path(folder, name), {node: self.planned[node] for node in node_names(regions)})
        self.folder, self.config, self.regions, self.buckets = Path(folder), config, list(regions), Path(folder, f"{name}-buckets")
        self.relay, self.dials, self.configured, self.eraser = Switchboard(REGION_SWITCHBOARD), {}, set(), None
        for region in {**spare, **regions}:
            (self.buckets / region).mkdir(parents=True)
            for other in self.planned:
                if region_of(other) != region:
                    self.dials.setdefault(region, {})[other] = port = next(ports)
                    self.relay.tell("listen", (region, region_of(other)), port, self.planned[other])

    def prepare(self, node):
        if node not in self.configured:
            self.configured.add(node)
            table = "".join(f'{name} = "127.0.0.1:{port}"\n' for name, port in self.dials.get(region_of(node), {}).items())
            with (self.node_folder(node) / "node.toml").open("a") as file:
                file.write("\n" + self.config + ("\n[dial]\n" + table if table else ""))
        return {}

    def grant(self):
        self.eraser = self.must("token", "add", "eraser", "--erase", "all", "--read", "all").strip()

    def found(self, *flags, lanes=2, has_bucket=True):
        self.init("--lanes", lanes, "--shards", 16, *(["--bucket", self.buckets / "{region}"] if has_bucket else []), *flags)
        self.grant()
        self.start(*self.ports)
        self.must("admin", "found")
        return self.healthy()

    def add_region(self, region, *flags):
        for node in [it for it in self.planned if region_of(it) == region]:
            self.ports[node] = self.planned[node]
            self.must("add-node", region, f"127.0.0.1:{self.ports[node]}")
        self.start(*self.nodes(region))
        self.must("admin", "found", "--region", region, *flags)
        self.regions.append(region)

    def split(self, *pairs):
        self.relay.tell("cut", pairs)

    def heal(self):
        self.split()

    def close(self):
        self.kill(*self.running())
        self.relay.process.kill()

    def is_backed_up(self):
        done = self.run("status", "--bucket-wait", 20)
        return done.returncode == 0 and done.stdout.count("bucket: has everything") == len(self.regions)

    def erase(self, *words, region="east"):
        return self.run("erase", *words, "--region", region, token=self.eraser)

    def erasure(self):
        return self.status().get("erasure")

    def restore(self, name, source="east", *flags, bucket=None, spare=None):
        """Starts a new cluster from a region's bucket. None if the restore was refused."""
        if spare is None:
            spare = {}
        new = Site(self.folder, name, {it: len(self.nodes(it)) for it in self.regions}, self.config, spare)
        done = new.make("restore", "--from", bucket or self.buckets / source, "--bucket", new.buckets / "{region}", *flags)
        self.words = new.words = (done.stdout + done.stderr).split("Copy cluster.toml")[0].strip()
        say("restore", *flags, "->", done.returncode, new.words)
        if done.returncode:
            new.relay.process.kill()
            return None
        new.grant()
        new.start(*new.ports)
        return new.healthy()
