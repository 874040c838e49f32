"""A `sennit dev` cluster, and calls to its HTTP port."""

import http.client
import json
import subprocess
import time
import urllib.parse
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NoReturn

from dev_rig import DevCluster
from script import judge


def call(
    node: str, method: str, path: str, body: Any = None, headers: Mapping[str, str] = {}, timeout: float = 40, **query: Any
) -> tuple[int, Any]:
    """One request on a connection of its own. Returns the status and the JSON."""
    connection = http.client.HTTPConnection(node, timeout=timeout)
    try:
        encoded = urllib.parse.urlencode({k: v for k, v in query.items() if v is not None}, doseq=True)
        connection.request(method, path + ("?" + encoded if encoded else ""), body, headers)
        answer = connection.getresponse()
        return answer.status, json.loads(answer.read())
    finally:
        connection.close()


def ok(*args: Any, **options: Any) -> Any:
    status, answer = call(*args, **options)
    assert status == 200, (args[:3], status, answer)
    return answer


def create_settled(node: str, name: str, shards: int) -> None:
    """Creates a topic, and waits until every region has heard of it."""
    for _ in range(100):
        status, answer = call(node, "PUT", f"/v1/topics/{name}", shards=shards)
        if status == 200 and ok(node, "GET", f"/v1/topics/{name}")["settled"]:
            return
        time.sleep(0.2)
    raise AssertionError(answer)


class HttpCluster(DevCluster):
    def cli(self, *words: object, check: bool = True, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        """Runs a command whose input and output are bytes, as HTTP's are."""
        done = subprocess.run(self.command(*words), input=stdin, capture_output=True, timeout=self.command_timeout_s)
        assert not check or done.returncode == 0, (words, done.stderr)
        return done


def run(
    check: Callable[[HttpCluster], object], regions: str = "east", nodes: int = 3, flags: Sequence[str] = (), seconds: int = 280
) -> NoReturn:
    """Judges a scenario that takes a healthy cluster, and returns whether its bug showed."""

    def shows_bug() -> object:
        cluster = HttpCluster(*flags, regions=regions, nodes=nodes, ready_s=seconds)
        while cluster.run("status", "--wait", 5).returncode:
            assert cluster.process.poll() is None, "the cluster did not start"
            time.sleep(0.5)
        return check(cluster)

    judge(shows_bug, seconds)
