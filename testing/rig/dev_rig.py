"""A private `sennit dev` cluster, for tests in Python."""

import importlib
import os
import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Self, TypeVar

from cluster_rig import Cluster, region_of
from script import CLEAN_UPS, PORT, wait_until
from script import folder as temporary_folder

T = TypeVar("T")

PATIENCE_S = 60


class DevCluster(Cluster):
    """It is ready once made. `flags` go to `sennit dev`, and so does each of `regions`, `nodes` and `lanes` that is not None."""

    command_timeout_s = 90

    def __init__(
        self,
        *flags: object,
        regions: str | None = "east",
        nodes: int | None = 3,
        lanes: int | None = 16,
        port: int = PORT,
        program: str | None = None,
        home: Path | None = None,
        ready_s: int = 90,
    ) -> None:
        self.is_temporary = home is None
        self.dir = home or Path(temporary_folder(), "dev")
        super().__init__(self.dir / "cluster.toml", program)
        self.top = self.cwd = self.dir.parent
        self.paused: set[object] = set()
        shape = {"--port": port, "--regions": regions, "--nodes": nodes, "--lanes": lanes}
        words = [word for name, value in shape.items() if value is not None and name not in flags for word in (name, value)]
        log = (home or self.top) / "dev.log"
        with log.open("w") as out:
            command = [self.program, "dev", "--dir", str(self.dir), *map(str, [*words, *flags])]
            self.process = subprocess.Popen(command, cwd=self.top, stdout=out, stderr=out)
        CLEAN_UPS.append(self.close)
        wait_until(lambda: "Ready" in log.read_text() or self.process.poll() is not None, ready_s)
        if "Ready" not in (said := log.read_text()):
            self.close()
            raise RuntimeError(f"the cluster did not start: {said}")
        regions_in_file = tomllib.loads(self.file.read_text())["regions"]
        self.nodes: dict[str, Any] = {node["name"]: node for region in regions_in_file for node in region["nodes"]}
        if (token := self.dir / "admin.token").exists():
            self.token = token.read_text().strip()
        inherited = {name: value for name, value in os.environ.items() if name != "SENNIT_TOKEN"}
        self.env = inherited | {"SENNIT_CLUSTER": str(self.file)} | ({"SENNIT_TOKEN": self.token} if self.token else {})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
        if self.is_temporary and not os.environ.get("KEEP"):
            shutil.rmtree(self.top, ignore_errors=True)

    def close(self) -> None:
        """Stops it, and leaves its folder, so that another program can start there."""
        for node in list(self.paused) if self.process.poll() is None else []:
            self.run("fault", "resume", node)
        self.paused.clear()
        self.process.terminate()
        try:
            self.process.wait(40)
        except subprocess.TimeoutExpired:
            self.process.kill()

    def fault(self, kind: str, *words: object) -> None:
        self.must("fault", kind, *words)
        if kind == "pause":
            self.paused.add(words[0])
        elif kind == "resume":
            self.paused.discard(words[0])

    def pause(self, node: str) -> None:
        self.fault("pause", node)

    def resume(self, node: str) -> None:
        self.fault("resume", node)

    def addresses(self, region: str, port: str) -> dict[str, str]:
        """Each node's address by its name. The port is a field of the cluster file, such as `http`."""
        return {name: node[port] for name, node in self.nodes.items() if region_of(name) == region}

    def endpoints(self, region: str = "east", port: str = "http") -> list[str]:
        return list(self.addresses(region, port).values())

    def urls(self, region: str = "east") -> list[str]:
        return [f"{'https' if self.token else 'http'}://{address}" for address in self.endpoints(region)]

    def bootstrap(self, region: str = "east") -> str:
        return ",".join(self.endpoints(region, "kafka"))

    def name_of(self, broker_id: int) -> str:
        return next(name for name, node in self.nodes.items() if node["id"] == broker_id)

    def node_at(self, kafka_port: int) -> str:
        return next(name for name, node in self.nodes.items() if node["kafka"].endswith(f":{kafka_port}"))

    def logs(self) -> Iterator[Path]:
        return self.dir.glob("*/node.log")


def eventually(condition: Callable[[], object], seconds: float = PATIENCE_S) -> None:
    assert wait_until(condition, seconds), "the wait timed out"


def retry(call: Callable[[], T], seconds: float = 30) -> T:
    """Repeats a call until it raises no error of the Python SDK's."""
    deadline, error = time.monotonic() + seconds, importlib.import_module("sennit").SennitError
    while True:
        try:
            return call()
        except error:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


@contextmanager
def running(binary: str, folder: Path, *flags: str) -> Iterator[DevCluster]:
    """Starts a cluster with just these flags of `sennit dev`, on any free ports. It fails at the end if a node has panicked."""
    with DevCluster(*flags, regions=None, nodes=None, lanes=None, port=0, program=binary, home=folder, ready_s=PATIENCE_S) as cluster:
        cluster.command_timeout_s = 2 * PATIENCE_S
        cluster.healthy(PATIENCE_S)
        yield cluster
        assert cluster.panics() == []
