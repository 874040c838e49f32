"""A cluster whose bucket is at an S3 address, such as the mock's."""

import os
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Self

from node_rig import UPLOAD_SOON, NodeCluster, next_port, node_names
from script import say

# No real key, and no proxy, may reach a node.
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("AWS_", "SENNIT_")) and not k.lower().endswith("_proxy")}
ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


class S3Cluster(NodeCluster):
    """With `has_own_keys`, each node's access key is its name, so that the mock can tell who asks."""

    command_timeout_s = 200

    def __init__(self, folder: Path, name: str, regions: Mapping[str, int], config: str = UPLOAD_SOON, has_own_keys: bool = True) -> None:
        super().__init__(folder / name, {node: next_port() for node in node_names(regions)})
        self.folder, self.config, self.regions, self.has_own_keys, self.env = folder, config, regions, has_own_keys, ENV

    def found(self, bucket: str, *flags: object, lanes: int = 4) -> Self:
        self.init("--lanes", lanes, "--shards", 16, "--bucket", bucket, *flags, timeout=self.command_timeout_s)
        self.start()
        self.must("admin", "found")
        return self.healthy()

    def restore_from(
        self, source: str, bucket: str, *flags: object, timeout: float = command_timeout_s
    ) -> subprocess.CompletedProcess[str]:
        done = self.make("restore", "--from", source, "--bucket", bucket, *flags, timeout=timeout)
        lines = (done.stdout + done.stderr).split("Made a cluster")[0].splitlines()
        say("restore", *flags, "->", done.returncode, " | ".join(it for it in lines if not it.startswith("copied"))[:900])
        return done

    def prepare(self, node: str) -> dict[str, Any]:
        file = self.node_folder(node) / "node.toml"
        if self.config not in file.read_text():
            file.write_text(file.read_text() + "\n" + self.config)
        return {"env": {**ENV, "AWS_ACCESS_KEY_ID": node} if self.has_own_keys else ENV}

    def start(self, *nodes: str, program: str | None = None) -> None:
        """With no nodes, it starts them all."""
        super().start(*nodes or self.ports, program=program)

    def kill(self, *nodes: str) -> None:
        """With no nodes, it kills them all."""
        super().kill(*nodes or self.processes)

    def is_backed_up(self) -> bool:
        done = self.run("status")
        return done.returncode == 0 and done.stdout.count("has everything") == len(self.regions)
