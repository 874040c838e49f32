"""A `sennit dev` cluster with a bucket and small files, plain HTTP, and a schedule of faults. $SENNIT is the program."""

import http.client
import json
import random
import ssl
import threading
import time
import tomllib
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import cluster_rig
import script
from dev_rig import running
from script import BINARY, say

SMALL_FILES = '\n[tuning]\nupload_after = "1s"\n[storage]\nsegment_bytes = "512KiB"\n'
faults: list[str] = []


def expect(holds: object, otherwise: str) -> None:
    if not holds:
        faults.append(otherwise)
        if len(faults) < 40:
            say("BROKEN:", otherwise[:900])


def background(work: Callable[..., object], *arguments: object) -> threading.Thread:
    def guarded() -> None:
        try:
            work(*arguments)
        except Exception:
            expect(False, traceback.format_exc()[-900:])

    return script.background(guarded)


class Cluster(cluster_rig.Cluster):
    """The one in a folder that `sennit dev` or `sennit restore` made."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder / "cluster.toml")
        self.folder, token = folder, folder / "admin.token"
        self.token = token.read_text().strip() if token.exists() else None

    def logs(self) -> Iterator[Path]:
        return self.folder.glob("*/node.log")

    def addresses(self, region: str, port: str) -> list[str]:
        return [node[port] for it in tomllib.loads(self.file.read_text())["regions"] if it["name"] == region for node in it["nodes"]]

    def urls(self, region: str = "east") -> list[str]:
        return [f"{'https' if self.token else 'http'}://{it}" for it in self.addresses(region, "http")]

    def insist(self, *words: object) -> str:
        """For a command that is safe to repeat."""
        for _ in range(5):
            done = self.run(*words)
            if done.returncode == 0:
                return done.stdout
            say(words, "failed:", done.stderr[-300:].strip())
            time.sleep(1)
        raise RuntimeError(f"{words} kept failing: {done.stdout[-1500:]}")

    def nodes(self) -> list[str]:
        return sorted(it.parent.name for it in self.folder.glob("*/node.toml"))

    def kafka(self, region: str) -> dict[str, Any]:
        """The settings for librdkafka."""
        secure = {
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": str(self.folder / "authority.pem"),
            "sasl.mechanism": "PLAIN",
            "sasl.username": "token",
            "sasl.password": self.token,
        }
        return {"bootstrap.servers": ",".join(self.addresses(region, "kafka")), "log_level": 0} | (secure if self.token else {})

    def http(
        self, region: str, path: str, body: object = None, key: str | None = None, timeout: float = 20, **query: object
    ) -> tuple[int, dict[str, Any]]:
        """Asks any node. The status is 0 if there was no whole answer."""
        address = random.choice(self.addresses(region, "http"))
        headers = ({"Idempotency-Key": key} if key else {}) | ({"Authorization": f"Bearer {self.token}"} if self.token else {})
        if self.token:
            tls = ssl.create_default_context(cafile=self.folder / "authority.pem")
            connection = http.client.HTTPSConnection(address, timeout=timeout, context=tls)
        else:
            connection = http.client.HTTPConnection(address, timeout=timeout)
        given = {"key" if name == "keys" else name: it for name, it in query.items() if it is not None}
        target = f"{path}?{urlencode(given, doseq=True)}"
        data = body if body is None or isinstance(body, str) else json.dumps(body)
        try:
            connection.request("GET" if body is None else "POST", target, data and data.encode(), headers)
            answer = connection.getresponse()
            return answer.status, json.loads(answer.read())
        except (OSError, http.client.HTTPException) as error:
            time.sleep(0.05)
            return 0, {"error": repr(error), "retryable": True}
        finally:
            connection.close()

    def ask(self, region: str, path: str, body: object = None, **query: Any) -> tuple[int, dict[str, Any]]:
        """Repeats a request for as long as its error can pass, or for two minutes."""
        deadline = time.monotonic() + 120
        while True:
            status, answer = self.http(region, path, body, **query)
            if status == 200 or not answer["retryable"] or time.monotonic() > deadline:
                return status, answer
            time.sleep(0.1)

    def pages(self, region: str, bookmark: str | None = None, **query: Any) -> tuple[list[dict[str, Any]], str]:
        """Reads to the end, and gives the entries and the bookmark. Here `keys` stands for the parameter `key`."""
        entries: list[dict[str, Any]] = []
        while True:
            if bookmark:
                query.pop("start", None)
                if query.pop("last", None) and "keys" in query:
                    query["only"] = "true"
            status, page = self.ask(region, "/v1/read", bookmark=bookmark, **query)
            assert status == 200, f"a read of {query} in {region} gave {page}"
            entries, bookmark = entries + page["entries"], page["bookmark"]
            if page["at_end"]:
                return entries, page["bookmark"]

    def break_something(self, dice: random.Random, regions: list[str]) -> None:
        node, kind = dice.choice(self.nodes()), dice.choice(["kill", "pause", "wipe", "split", "isolate"])
        fault, cure = {
            "kill": (["kill", node], ["restart", node]),
            "pause": (["pause", node], ["resume", node]),
            "wipe": (["kill", node], ["restart", node, "--wipe"]),
            "split": (["split", *regions[:2]], ["heal"]),
            "isolate": (["isolate", node], ["heal"]),
        }[kind]
        say(kind, node)
        self.insist("fault", *fault)
        time.sleep(dice.uniform(1, 4))
        self.insist("fault", *cure)
        self.insist("status", "--wait", 60)


@contextmanager
def started(folder: Path, *flags: str, config: str = SMALL_FILES, bucket: bool = True) -> Iterator[Cluster]:
    for name in ["dev", "bucket"]:
        (folder / name).mkdir()
    flags += ("--bucket", str(folder / "bucket")) * bucket
    with running(BINARY, folder / "dev", "--shards", "16", "--rtt", "30ms", *flags) as dev:
        cluster = Cluster(dev.dir)
        for node in cluster.nodes() if config else []:
            with (dev.dir / node / "node.toml").open("a") as file:
                file.write(config)
            cluster.insist("fault", "restart", node)
        cluster.healthy()
        yield cluster


def main(case: Callable[[Path], None]) -> None:
    def run(folder: Path) -> list[str]:
        case(folder)
        return faults

    script.main(run, seconds=600)
