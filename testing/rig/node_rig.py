"""A cluster whose nodes are the script's own processes, so that it can signal them and reach their disks."""

import itertools
import shutil
import signal
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from cluster_rig import Cluster, region_of
from one_copy import accept_one_copy
from script import CLEAN_UPS, PORT, children

# `sennit init` puts a node's other listeners this far above its own port.
HTTP_OFFSET = 1000
KAFKA_OFFSET = 2000
UPLOAD_SOON = '[tuning]\nupload_after = "1s"\n'
# These refuse to guess among several regions (BUG-4105).
REGIONAL_COMMANDS = {"append", "bookmark", "group", "new-key", "read", "snapshot", "tail", "topic", "trim"}

offsets = itertools.cycle(range(200))


def next_port() -> int:
    """For scripts with several clusters or servers. It goes round the script's 200 ports."""
    return PORT + next(offsets)


def node_names(regions: Mapping[str, int]) -> list[str]:
    return [f"{region}-{n + 1}" for region, count in regions.items() for n in range(count)]


class NodeCluster(Cluster):
    """`home` holds the cluster file and a folder for each node, as `sennit init` lays them out."""

    def __init__(self, home: Path, ports: Mapping[str, int], program: str | None = None) -> None:
        super().__init__(home / "cluster.toml", program)
        self.home, self.ports = home, dict(ports)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        CLEAN_UPS.append(self.print_panics)

    def command(self, *words: object, program: str | None = None, file: Path | str | None = None, token: str | None = None) -> list[str]:
        """A command that needs a region and names none goes to the first, as it does on a `dev` cluster."""
        if words[0] in REGIONAL_COMMANDS and "--region" not in words:
            words = ("--region", region_of(next(iter(self.ports))), *words)
        return super().command(*words, program=program, file=file, token=token)

    def nodes(self, region: str | None = None) -> list[str]:
        return [it for it in self.ports if region in (None, region_of(it))]

    def running(self, region: str | None = None) -> list[str]:
        return [it for it in self.nodes(region) if it in self.processes and self.processes[it].poll() is None]

    def dead(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is not None]

    @property
    def sites(self) -> list[str]:
        """The last arguments of `sennit init` and `sennit restore`."""
        regions = dict.fromkeys(map(region_of, self.ports))
        return [f"{region}=" + ",".join(f"127.0.0.1:{self.ports[it]}" for it in self.nodes(region)) for region in regions]

    def make(self, *words: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `init` or `restore`, which write the cluster's files, and takes the token that they made."""
        command = [self.program, *map(str, words), "--dir", str(self.home), *self.sites]
        done = subprocess.run(command, capture_output=True, text=True, env=self.env, **options)
        if (token := self.home / "admin.token").exists():
            self.token = token.read_text().strip()
        return done

    def init(self, *flags: object, **options: Any) -> None:
        done = self.make("init", *flags, **options)
        assert done.returncode == 0, done.stdout + done.stderr

    def node_folder(self, node: str) -> Path:
        return self.home / node

    def data(self, node: str) -> Path:
        return self.node_folder(node) / "data"

    def log(self, node: str) -> Path:
        return self.home / f"{node}.log"

    def logs(self) -> list[Path]:
        return [self.log(node) for node in self.processes if self.log(node).exists()]

    def print_panics(self) -> None:
        for panic in self.panics()[:10]:
            print(panic[:600])

    def prepare(self, node: str) -> dict[str, Any]:
        """Runs before each start of a node, and returns more options for its `Popen`."""
        return {}

    def start(self, *nodes: str, program: str | None = None) -> None:
        for node in nodes:
            options, config = self.prepare(node), self.node_folder(node) / "node.toml"
            accept_one_copy(config)
            with self.log(node).open("ab") as log:
                command = [program or self.program, "node", "--config", str(config)]
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, **options)
            children.append(self.processes[node])

    def send(self, how: int, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].send_signal(how)

    def stop(self, *nodes: str, how: int = signal.SIGTERM) -> None:
        self.send(how, *nodes)
        for node in nodes:
            self.processes[node].wait(20)

    def kill(self, *nodes: str) -> None:
        self.stop(*nodes, how=signal.SIGKILL)

    def pause(self, node: str) -> None:
        self.send(signal.SIGSTOP, node)

    def resume(self, node: str) -> None:
        self.send(signal.SIGCONT, node)

    def wipe(self, node: str) -> None:
        shutil.rmtree(self.data(node))
        self.data(node).mkdir()

    def kafka(self, region: str = "east", **more: object) -> dict[str, object]:
        """librdkafka's settings for a region of a cluster that has TLS."""
        servers = ",".join(f"127.0.0.1:{self.ports[node] + KAFKA_OFFSET}" for node in self.nodes(region))
        return {
            "bootstrap.servers": servers,
            "security.protocol": "SASL_SSL",
            "sasl.mechanism": "PLAIN",
            "sasl.username": "token",
            "sasl.password": self.token,
            "ssl.ca.location": str(self.home / "authority.pem"),
            "log_level": 0,
            **{name.replace("_", "."): value for name, value in more.items()},
        }
