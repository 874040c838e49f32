"""Real clusters for the tests. $SENNIT_BINARY names the program, as `python/check` arranges."""

import itertools
import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

import sennit

BINARY = os.environ.get("SENNIT_BINARY") or str(Path(__file__).parents[2] / "target/debug/sennit")

# Tests run side by side, so they leave the usual ports alone.
os.environ["SENNIT_DEV_PORT"] = "0"


class Cluster:
    def __init__(self, folder):
        self.file = folder / "cluster.toml"

    def run(self, *words):
        command = [BINARY, "--cluster", self.file, *words]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def connect(self, **options):
        return sennit.connect(self.file, **options)

    @contextmanager
    def split(self):
        self.run("fault", "split", "east", "far")
        try:
            yield
        finally:
            self.run("fault", "heal")

    @contextmanager
    def frozen(self):
        """All of east is paused, with its connections open."""
        nodes = ["east-1", "east-2", "east-3"]
        for node in nodes:
            self.run("fault", "pause", node)
        try:
            yield
        finally:
            for node in nodes:
                self.run("fault", "resume", node)
            self.run("status", "--wait", "60")


@contextmanager
def running(*words):
    with subprocess.Popen([BINARY, *words]) as process:
        try:
            yield
        finally:
            process.terminate()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dev")
    with running("dev", "--dir", folder, "--regions", "east,far", "--nodes", "3", "--lanes", "4", "--rtt", "20ms"):
        cluster = Cluster(folder)
        cluster.run("status", "--wait", "60")
        yield cluster


@pytest.fixture
def session(cluster):
    return cluster.connect().session()


unused_shards = itertools.count(20)


@pytest.fixture
def shard():
    """A shard that no other test uses."""
    return next(unused_shards)


@pytest.fixture
def other():
    """Another such shard, on another lane."""
    return next(unused_shards)
