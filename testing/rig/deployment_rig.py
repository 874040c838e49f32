"""A cluster on loopback, made and run as docs/OPERATIONS.md says, with a folder for each machine."""

import http.client
import json
import os
import re
import shutil
import ssl
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from cluster_rig import region_of
from node_rig import HTTP_OFFSET, NodeCluster, node_names
from relay_programs import Switchboard
from script import PORT


class Deployment(NodeCluster):
    """With `relayed`, a node dials other regions through a relay, so that `cut` can part them. With "all", it dials every node so."""

    def __init__(
        self,
        folder: Path | str,
        regions: Mapping[str, int],
        flags: Sequence[object] = ("--lanes", 4, "--shards", 16),
        program: str | None = None,
        config: str = "",
        relayed: bool | str = False,
        spare: Sequence[str] = (),
    ) -> None:
        self.planned = {node: PORT + n for n, node in enumerate([*node_names(regions), *spare])}
        super().__init__(Path(folder, "prod"), {node: self.planned[node] for node in node_names(regions)}, program)
        self.root, self.config, self.relayed = Path(folder), config, relayed
        self.relay = Switchboard() if relayed else None
        self.listening: set[tuple[str, str]] = set()
        self.init(*flags)

    def node_folder(self, node: str) -> Path:
        return self.root / node / "node"

    def tell_relay(self, *order: object) -> None:
        assert self.relay, "the cluster is not relayed"
        self.relay.tell(*order)

    def log(self, node: str) -> Path:
        return self.root / f"{node}.log"

    def site(self, node: str) -> str:
        self.ports[node] = self.planned.setdefault(node, PORT + len(self.planned))
        return f"127.0.0.1:{self.ports[node]}"

    def dial_table(self, node: str) -> str:
        lines = []
        for other, port in self.planned.items():
            if other != node and (self.relayed == "all" or self.relayed and region_of(other) != region_of(node)):
                host = f"127.1.0.{self.planned[node] - PORT + 1}"
                if (node, other) not in self.listening:
                    self.listening.add((node, other))
                    self.tell_relay("listen", (node, other), host, port + 100, port)
                lines.append(f'{other} = "{host}:{port + 100}"')
        return "\n[dial]\n" + "\n".join(lines) + "\n" if lines else ""

    def limit_links(self, bytes_per_second: float) -> None:
        """The relayed links share this rate, and small packets skip the queue. Zero removes the limit."""
        self.tell_relay("rate", bytes_per_second)

    def cut(self, *pairs: tuple[str, str]) -> None:
        """Cuts just these links. Each end is a node, a region or "*". With none, it heals all."""

        def named(name: str) -> list[str]:
            return [it for it in self.planned if name in (it, region_of(it), "*")]

        links = [(a, b) for one, other in pairs for a in named(one) for b in named(other) if b not in named(one)]
        self.tell_relay("cut", links + [it[::-1] for it in links])

    def add_node(self, region: str) -> str:
        node = f"{region}-{len(self.nodes(region)) + 1}"
        self.must("add-node", region, self.site(node))
        return node

    def add_region(self, region: str, old_nodes: Iterable[str]) -> None:
        """The recipe of OPERATIONS.md, "A lost region", up to `admin found`."""
        before = shutil.copy(self.file, self.home / "before.toml")
        nodes = [self.add_node(region) for _ in range(3)]
        self.install(*nodes)
        self.start(*nodes)
        self.roll(old_nodes, file=before)
        self.must("admin", "found", "--region", region)

    def install(self, *nodes: str) -> None:
        """What deploy/install does."""
        for node in nodes:
            (self.root / node / "node").mkdir(parents=True, exist_ok=True)
            files = [(self.home / it, self.root / node / it) for it in ("cluster.toml", "authority.pem", "tokens.toml")]
            files += [(self.home / node / it, self.root / node / "node" / it) for it in ("node.pem", "node.key", "node.toml")]
            for source, target in files:
                Path(f"{target}.new").write_text(
                    source.read_text() + ("\n" + self.config + self.dial_table(node) if source.name == "node.toml" else "")
                )
                os.rename(f"{target}.new", target)

    def deploy(self) -> Self:
        self.install(*self.nodes())
        self.start(*self.nodes())
        self.must("admin", "found")
        self.must("status", "--wait", 60)
        return self

    def roll(self, nodes: Iterable[str], file: Path | str | None = None, wait: int = 60) -> None:
        for node in nodes:
            self.install(node)
            self.stop(node)
            self.start(node)
            self.must("status", "--wait", wait, "--excuse-differing-files", file=file)

    def https(self, node: str, timeout: float = 15) -> http.client.HTTPSConnection:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(self.home / "authority.pem")
        return http.client.HTTPSConnection("127.0.0.1", self.ports[node] + HTTP_OFFSET, context=tls, timeout=timeout)

    def http(
        self, to: Any, method: str, path: str, body: Any = None, headers: Mapping[str, str] = {}, token: str | None = None
    ) -> tuple[int, Any]:
        connection = self.https(to) if isinstance(to, str) else to
        connection.request(method, path, body, {"Authorization": f"Bearer {token or self.token}", **headers})
        response = connection.getresponse()
        text = response.read()
        return response.status, json.loads(text) if text[:1] in (b"{", b"[") else text.decode(errors="replace")

    def set_in_file(self, name: str, value: object) -> None:
        text = re.sub(rf"(?m)^{name} = .*\n", "", self.file.read_text())
        self.file.write_text(f"{name} = {value}\n{text}")
