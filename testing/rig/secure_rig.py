"""A cluster with TLS, tokens and limits on its nodes' memory and files, for tests of what a token can do to others."""

import http.client
import json
import resource
import socket
import ssl
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from node_rig import HTTP_OFFSET, NodeCluster, node_names
from script import PORT, background, say


class SecureCluster(NodeCluster):
    """With `memory_mib`, a node whose resident memory passes that is killed, as a container's limit would have it."""

    command_timeout_s = 100

    def __init__(
        self,
        folder: Path | str,
        regions: Mapping[str, int] = {"east": 3},
        flags: Sequence[object] = ("--lanes", 4, "--shards", 16),
        config: str = "",
        memory_mib: int = 4096,
        files: int | None = None,
    ) -> None:
        super().__init__(Path(folder, "prod"), {name: PORT + n for n, name in enumerate(node_names(regions))})
        self.memory_mib, self.files = memory_mib, files
        self.out_of_memory: list[str] = []
        self.init(*flags)
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(self.home / "authority.pem")
        for name in self.ports:
            path = self.node_folder(name) / "node.toml"
            path.write_text(config + "\n" + path.read_text())
            self.start(name)
        background(self.enforce_memory_limit)
        self.must("admin", "found")
        self.healthy()

    def prepare(self, node: str) -> dict[str, Any]:
        if not (files := self.files):
            return {}
        return {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))}

    def memory(self, name: str, field: str = "VmRSS") -> int:
        """In MiB, or 0 if the node has ended."""
        try:
            lines = Path(f"/proc/{self.processes[name].pid}/status").read_text().splitlines()
            return next((int(it.split()[1]) >> 10 for it in lines if it.startswith(field)), 0)
        except OSError:
            return 0

    def enforce_memory_limit(self) -> None:
        while True:
            for name in list(self.processes):
                if name not in self.out_of_memory and self.memory(name) > self.memory_mib:
                    self.out_of_memory.append(name)
                    self.processes[name].kill()
                    say(f"{name} passed its limit of {self.memory_mib} MiB, and was killed")
            time.sleep(0.02)

    def add_token(self, name: str, *grants: object, wait: float = 1.2) -> str:
        token = self.must("token", "add", name, *grants).strip()
        time.sleep(wait)
        return token

    def dial(self, node: str, offset: int, timeout: float = 20) -> ssl.SSLSocket:
        tcp = socket.create_connection(("127.0.0.1", self.ports[node] + offset), timeout)
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.tls.wrap_socket(tcp, server_hostname="127.0.0.1")

    def http(
        self,
        node: str,
        method: str,
        path: str,
        body: Any = None,
        headers: Mapping[str, str] = {},
        token: str | None = None,
        timeout: float = 20,
    ) -> tuple[int, Any]:
        """Returns the status and the body. The status is 0 if there was no answer."""
        connection = http.client.HTTPSConnection("127.0.0.1", self.ports[node] + HTTP_OFFSET, context=self.tls, timeout=timeout)
        try:
            connection.request(method, path, body, {"Authorization": f"Bearer {token or self.token}", **headers})
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()
        return response.status, json.loads(text) if text[:1] == b"{" else text.decode(errors="replace")
