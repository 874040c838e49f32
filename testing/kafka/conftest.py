"""Real clusters for the tests. Run them with `check`."""

import json
import os
import re
import subprocess
import time
import tomllib
import uuid
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection

import pytest

import apache
from clients import CLIENTS, PATIENCE_S, require
from wire import EARLIEST, LATEST, Connection

# It is empty when the tests run on Apache Kafka.
BINARY = os.environ["SENNIT_BINARY"]


class Cluster:
    """A running `sennit dev`."""

    def __init__(self, folder):
        self.folder = folder
        self.file = folder / "cluster.toml"
        self.description = tomllib.loads(self.file.read_text())
        token = folder / "admin.token"
        self.token = token.read_text().strip() if token.exists() else None

    def brokers(self, region="east"):
        """Each node's address for Kafka's clients, by its name."""
        [found] = [it for it in self.description["regions"] if it["name"] == region]
        return {node["name"]: node["kafka"] for node in found["nodes"]}

    def bootstrap(self, region="east"):
        return ",".join(self.brokers(region).values())

    def run(self, *words, stdin=""):
        """Runs a command of `sennit`, and returns what it prints."""
        command = [BINARY, "--cluster", self.file, *map(str, words)]
        environment = os.environ | ({"SENNIT_TOKEN": self.token} if self.token else {})
        options = {"input": stdin, "env": environment, "timeout": 2 * PATIENCE_S}
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout.strip()

    def create_topic(self, partitions=1):
        """Creates a topic natively, so it insists on murmur2 for keys. Returns its name, which is new."""
        name = f"t{uuid.uuid4().hex[:12]}"
        self.run("topic", "create", name, "--shards", partitions)
        return name

    def create_settled_topic(self, partitions=1):
        """The same, but it waits until each region knows that all have heard of it."""
        name, deadline = self.create_topic(partitions), time.monotonic() + PATIENCE_S
        for region in self.description["regions"]:
            command = ["topic", "create", name, "--shards", partitions, "--json", "--region", region["name"]]
            while not json.loads(self.run(*command))["settled"]:
                assert time.monotonic() < deadline
        return name

    def read(self, topic, *flags):
        """The entries as a native reader gets them."""
        return [json.loads(line) for line in self.run("read", "--topic", topic, "--json", *flags).splitlines()]

    def groups_offsets(self):
        """What is left of each shard that holds groups. To read them would fail if a trim overtook the reader."""
        broker = Connection(self.brokers()["east-1"])
        firsts, ends = (broker.list_offsets("_kafka.groups", when, range(16)) for when in [EARLIEST, LATEST])
        assert not any(error for error, _ in firsts + ends)
        return [range(first, end) for (_, first), (_, end) in zip(firsts, ends, strict=True)]

    def pool_use(self, node, pool):
        return self.metric(node, "sennit_pool_used", pool)

    def metric(self, node, name, label):
        [address] = [it["http"] for region in self.description["regions"] for it in region["nodes"] if it["name"] == node]
        with closing(HTTPConnection(address)) as connection:
            connection.request("GET", "/metrics")
            [used] = re.findall(rf'{name}.*"{label}".* (\d+)', connection.getresponse().read().decode())
        return int(used)

    def tune(self, region, setting):
        """Restarts the region with a line under `[tuning]`."""
        for node in self.brokers(region):
            self.run("fault", "kill", node)
            with (self.folder / node / "node.toml").open("a") as config:
                config.write(f"[tuning]\n{setting}\n")
        for node in self.brokers(region):
            self.run("fault", "restart", node)
        self.wait_until_healthy()

    def panics(self):
        """A broker's panic does not stop its node, so only the logs show it."""
        logs = "".join(log.read_text(errors="replace") for log in self.folder.glob("*/node.log"))
        return re.findall("panicked at .*", logs)

    def wait_until_healthy(self):
        self.run("status", "--wait", PATIENCE_S)


@contextmanager
def running(folder, *flags, mend=None, files=None):
    """`mend` is a command that a resumed cluster needs before it can be healthy. `files` limits each node's open files."""
    if not BINARY:
        pytest.skip("it needs Sennit's own cluster")
    log = folder / "dev.log"
    command = [BINARY, "dev", "--dir", folder, "--port", "0", *flags]
    if files:
        command = ["sh", "-c", f'ulimit -n {files} && exec "$@"', "sh", *command]
    with log.open("w") as out, subprocess.Popen(command, cwd=folder.parent, stdout=out, stderr=out) as process:
        try:
            if mend:
                Cluster(folder).run(*mend)
            deadline = time.monotonic() + PATIENCE_S
            while "bootstrap.servers" not in log.read_text():
                assert process.poll() is None and time.monotonic() < deadline, log.read_text()
                time.sleep(0.1)
            cluster = Cluster(folder)
            cluster.wait_until_healthy()
            yield cluster
            assert cluster.panics() == []
        finally:
            process.terminate()


def pytest_collection_modifyitems(items):
    for item in items:
        if not BINARY and (reason := apache.DIFFERENCES.get(item.name) or apache.DIFFERENCES.get(item.originalname)):
            item.add_marker(pytest.mark.xfail(reason=reason, strict=True))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Regions east and far, of three nodes each. Tests share it, so they must leave it healthy."""
    flags = ["--regions", "east,far", "--nodes", "3", "--lanes", "4", "--rtt", "20ms"]
    folder = tmp_path_factory.mktemp("dev")
    with running(folder, *flags) if BINARY else apache.running(folder) as cluster:
        yield cluster


@pytest.fixture
def own_cluster(tmp_path_factory):
    """Starts a cluster for this test alone, given the flags of `sennit dev`."""
    with ExitStack() as stack:
        yield lambda *flags, **options: stack.enter_context(running(tmp_path_factory.mktemp("dev"), *flags, **options))


@pytest.fixture
def topic(cluster):
    """A new topic of one partition."""
    return cluster.create_topic()


@pytest.fixture(params=CLIENTS, ids=lambda client: client.name)
def client(request):
    """Each client in turn."""
    require(request.param.language)
    return request.param
