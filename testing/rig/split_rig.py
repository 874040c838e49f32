"""A cluster whose regions reach each other through a relay, which can part them, and whose nodes may have wrong clocks."""

import glob
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from cluster_rig import region_of
from node_rig import NodeCluster, node_names
from relay_programs import REGION_SWITCHBOARD, Switchboard
from script import PORT


def wrong_clock(**how: str) -> dict[str, str]:
    """The environment for a process whose wall clock, and no other, is set by libfaketime."""
    return {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_DONT_FAKE_MONOTONIC": "1", **how}


class SplitCluster(NodeCluster):
    """`maker` is `init`, or `restore` with its flags. Nothing runs until `deploy` or `start`."""

    def __init__(
        self,
        folder: Path | str,
        regions: Mapping[str, int],
        *flags: object,
        config: str = "",
        name: str = "prod",
        lanes: int = 4,
        first_port: int = 0,
        has_fake_clocks: bool = False,
        maker: Sequence[object] = ("init",),
    ) -> None:
        free = iter(range(PORT + first_port, PORT + 200))
        super().__init__(Path(folder, name), {node: next(free) for node in node_names(regions)})
        self.regions, self.has_fake_clocks = regions, has_fake_clocks
        shape = ["--lanes", lanes, "--shards", max(16, lanes)] if maker == ("init",) else []
        made = self.make(*maker, *shape, *flags)
        self.words = made.stdout + made.stderr
        assert made.returncode == 0, self.words
        self.relay = Switchboard(REGION_SWITCHBOARD)
        for region in regions:
            table = ""
            for other in [it for it in self.ports if region_of(it) != region]:
                self.relay.tell("listen", (region, region_of(other)), port := next(free), self.ports[other])
                table += f'{other} = "127.0.0.1:{port}"\n'
            for node in self.nodes(region):
                with open(self.home / node / "node.toml", "a") as file:
                    file.write(f"\n{config}\n" + (f"[dial]\n{table}" if table else ""))
                self.set_clock(node, "+0")

    def split(self, *pairs: Sequence[str]) -> None:
        self.relay.tell("cut", pairs)

    def heal(self) -> None:
        self.split()

    def set_clock(self, node: str, offset: str) -> None:
        (self.home / f"{node}.new").write_text(offset)
        os.rename(self.home / f"{node}.new", self.home / f"{node}.clock")

    def deploy(self) -> Self:
        self.start(*self.nodes())
        self.must("admin", "found")
        self.must("status", "--wait", 60)
        return self

    def prepare(self, node: str) -> dict[str, Any]:
        if not self.has_fake_clocks:
            return {}
        return {"env": os.environ | wrong_clock(FAKETIME_TIMESTAMP_FILE=str(self.home / f"{node}.clock"), FAKETIME_CACHE_DURATION="1")}
