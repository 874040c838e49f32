"""Clusters with a folder for a bucket, and restores of them. Regions may have a relay between each two."""

import itertools
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from cluster_rig import region_of
from node_rig import NodeCluster, next_port, node_names
from relay_programs import FORWARDER
from script import children, say


class DiskCluster(NodeCluster):
    """`config` goes at the end of each node's file. Nothing runs until `found`."""

    command_timeout_s = 150

    def __init__(self, folder: Path, name: str, regions: Mapping[str, int], config: str = "") -> None:
        super().__init__(folder / name, {node: next_port() for node in node_names(regions)})
        self.folder, self.config, self.regions, self.buckets = folder, config, dict(regions), folder / f"{name}-buckets"
        self.relays: dict[frozenset[str], subprocess.Popen[bytes]] = {}
        self.dials: dict[str, dict[str, int]] = {}
        self.configured: set[str] = set()
        # What the last restore from or to this cluster printed.
        self.words = ""
        for region in regions:
            (self.buckets / region).mkdir(parents=True)

    def site(self, node: str) -> str:
        self.ports[node] = next_port()
        return f"127.0.0.1:{self.ports[node]}"

    def with_relays(self) -> Self:
        for pair in itertools.combinations(self.regions, 2):
            routes = []
            for here, there in (pair, pair[::-1]):
                for node in self.nodes(there):
                    self.dials.setdefault(here, {})[node] = port = next_port()
                    routes.append(f"{port}:{self.ports[node]}")
            self.relays[frozenset(pair)] = subprocess.Popen([sys.executable, "-c", FORWARDER, *routes], stderr=subprocess.DEVNULL)
            children.append(self.relays[frozenset(pair)])
        return self

    def split(self, one: str, other: str) -> None:
        self.relays[frozenset((one, other))].send_signal(signal.SIGSTOP)

    def heal(self, *pair: str) -> None:
        for relay in [self.relays[frozenset(pair)]] if pair else self.relays.values():
            relay.send_signal(signal.SIGCONT)

    def is_backed_up(self) -> bool:
        done = self.run("status", "--bucket-wait", 10)
        return done.returncode == 0 and done.stdout.count("bucket: has everything") == len(self.regions)

    def found(self, *flags: object, lanes: int = 4, shards: int = 16, has_bucket: bool = False) -> Self:
        self.init("--lanes", lanes, "--shards", shards, *(["--bucket", self.buckets / "{region}"] if has_bucket else []), *flags)
        self.start(*self.ports)
        self.must("admin", "found")
        self.healthy()
        return self

    def restore(
        self, name: str, source: str = "east", regions: Mapping[str, int] | None = None, flags: Sequence[object] = (), starts: bool = True
    ) -> Self | None:
        """Starts a new cluster from a region's bucket. None if the restore was refused."""
        new = type(self)(self.folder, name, regions or self.regions, self.config)
        done = new.make("restore", "--from", self.buckets / source, "--bucket", new.buckets / "{region}", *flags)
        self.words = new.words = done.stdout + done.stderr
        say("restore ->", done.returncode, new.words.split("Copy cluster.toml")[0].strip())
        if done.returncode:
            return None
        if starts:
            new.start(*new.ports)
        return new

    def prepare(self, node: str) -> dict[str, Any]:
        if node not in self.configured:
            self.configured.add(node)
            file = self.node_folder(node) / "node.toml"
            table = "".join(f'{name} = "127.0.0.1:{port}"\n' for name, port in self.dials.get(region_of(node), {}).items())
            file.write_text(file.read_text() + "\n" + self.config + ("\n[dial]\n" + table if table else ""))
        return {}

    def kill(self, *nodes: str) -> None:
        """With no nodes, it kills them all."""
        super().kill(*nodes or self.processes)
