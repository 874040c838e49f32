"""A private `sennit dev` cluster, for tests in Python."""

import json
import os
import re
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

PATIENCE_S = 60


class DevCluster:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary = binary
        self.folder = folder
        self.file = folder / "cluster.toml"
        token = folder / "admin.token"
        self.token = token.read_text().strip() if token.exists() else None

    def addresses(self, region: str, port: str) -> dict[str, str]:
        """Each node's address by its name. The port is a field of the cluster file, such as `http`."""
        [found] = [it for it in tomllib.loads(self.file.read_text())["regions"] if it["name"] == region]
        return {node["name"]: node[port] for node in found["nodes"]}

    def urls(self, region: str = "east") -> list[str]:
        return [f"{'https' if self.token else 'http'}://{address}" for address in self.addresses(region, "http").values()]

    def run(self, *words: object, stdin: str = "") -> str:
        """Runs a command of `sennit`, and returns what it prints."""
        command = [self.binary, "--cluster", str(self.file), *map(str, words)]
        environment = os.environ | ({"SENNIT_TOKEN": self.token} if self.token else {})
        done = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, input=stdin, env=environment, timeout=2 * PATIENCE_S)
        return done.stdout.strip()

    def read(self, topic: str, *flags: str) -> list[dict[str, Any]]:
        """The entries as a native reader gets them."""
        return [json.loads(line) for line in self.run("read", "--topic", topic, "--json", *flags).splitlines()]

    def wait_until_healthy(self) -> None:
        self.run("status", "--wait", PATIENCE_S)

    def panics(self) -> list[str]:
        """A panic in a request does not stop its node, so only the logs show it."""
        return re.findall("panicked at .*", "".join(log.read_text(errors="replace") for log in self.folder.glob("*/node.log")))


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "the wait timed out"
        time.sleep(0.1)


@contextmanager
def running(binary: str, folder: Path, *flags: str) -> Iterator[DevCluster]:
    """Starts a cluster with these flags of `sennit dev`, on any free ports. It fails at the end if a node has panicked."""
    log = folder / "dev.log"
    command = [binary, "dev", "--dir", str(folder), "--port", "0", *flags]
    with log.open("w") as out, subprocess.Popen(command, cwd=folder.parent, stdout=out, stderr=out) as process:
        try:
            eventually(lambda: "Ready" in log.read_text() or process.poll() is not None)
            assert process.poll() is None, log.read_text()
            cluster = DevCluster(binary, folder)
            cluster.wait_until_healthy()
            yield cluster
            assert cluster.panics() == []
        finally:
            process.terminate()
