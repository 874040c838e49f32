"""A cluster with no TLS and no tokens, whose files are written by hand. Its nodes listen in the 200 ports from $PORT."""

import json
import random
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn

from node_rig import NodeCluster, node_names
from script import CONTROL, PORT, folder, judge


class PlainCluster(NodeCluster):
    """It is healthy once made. `settings` is the end of each node's file, or a function that gives it for a name."""

    command_timeout_s = 150
    # How far above a node's own port each of its other listeners is.
    listeners: Mapping[str, int] = {"http": 100}

    def __init__(
        self, regions: Mapping[str, int], lanes: int = 8, settings: str | Callable[[str], str] = "", found: Sequence[str] = ()
    ) -> None:
        self.names = node_names(regions)
        super().__init__(Path(folder()), {name: PORT + n for n, name in enumerate(self.names)})
        text = f'id = "{random.getrandbits(63):016x}"\nshards = 400\nlanes = {lanes}\n'
        for region in regions:
            text += f'[[regions]]\nname = "{region}"\n'
            for name in self.nodes(region):
                text += f'[[regions.nodes]]\nid = {self.names.index(name) + 1}\nname = "{name}"\n'
                text += "".join(f'{kind} = "127.0.0.1:{self.ports[name] + it}"\n' for kind, it in {"address": 0, **self.listeners}.items())
        self.file.write_text(text)
        for name in self.names:
            self.data(name).mkdir(parents=True)
            own = settings(name) if callable(settings) else settings
            (self.node_folder(name) / "node.toml").write_text(f'name = "{name}"\ncluster = "../cluster.toml"\ndata = "data"\n{own}')
        self.start(*self.names)
        time.sleep(1.5)
        self.must("admin", "found", "--bucket", "none", *found)
        self.healthy()

    def log(self, node: str) -> Path:
        return self.node_folder(node) / "log"

    def http(self, node: str, path: str, body: Any = None, headers: dict[str, str] | None = None, timeout: float = 20) -> tuple[int, Any]:
        request = urllib.request.Request(f"http://127.0.0.1:{self.ports[node] + 100}{path}", body, headers or {})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)


def run(scenario: Callable[[bool], object], seconds: int | None = None) -> NoReturn:
    """Judges a scenario that is told whether it is the control, and returns whether its bug showed."""
    judge(lambda: scenario(CONTROL), seconds)
