"""A `sennit dev` cluster, reached only through the command line."""

import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

BINARY = os.environ.get("SENNIT_BINARY", "sennit")
OLD_BINARY = os.environ.get("SENNIT_OLD_BINARY")
# With PORT set, a run keeps to the 200 ports from there. `sennit dev` otherwise takes any that are free.
PORT = int(os.environ.get("PORT", 22400))
REGIONS = ["east", "central", "far"]


class Stuck(Exception):
    """The cluster did not do what was asked of it, so the run cannot go on."""


class Unhealthy(Stuck):
    """The cluster was not healthy within a minute."""


@contextmanager
def starved(pid: int) -> Iterator[None]:
    """Meanwhile the process shares one core with three busy loops."""
    def pin(cores: set[int]) -> None:
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(task.name), cores)

    cores = os.sched_getaffinity(0)
    loops = [subprocess.Popen(["taskset", "-c", str(max(cores)), sys.executable, "-c", "while True: pass"]) for _ in range(3)]
    try:
        pin({max(cores)})
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
        pin(cores)


class Cluster:
    """The cluster whose files are in `folder`. Any process may use it; `with` runs it."""

    running = 0
    excuses_slow_nodes = False
    # Whether the last release founds it, after which all of its nodes restart with this one.
    is_upgraded = False

    def __init__(self, folder, *options):
        self.folder = Path(folder)
        self.file = self.folder / "cluster.toml"
        self.options = options

    def __enter__(self):
        if self.is_upgraded and not self.file.exists():
            self.launch(OLD_BINARY).__exit__()
        return self.launch(BINARY)

    def usual_lanes(self):
        """More than the default, so that each node leads several, unless $AUDIT_DEFAULT_LANES is set."""
        return [] if "--lanes" in self.options or self.file.exists() or os.environ.get("AUDIT_DEFAULT_LANES") else ["--lanes", "16"]

    def launch(self, binary):
        self.folder.mkdir(parents=True, exist_ok=True)
        port = PORT + 10 + 120 * Cluster.running if "PORT" in os.environ else 0
        Cluster.running += 1
        with open(self.folder / "dev.log", "a") as log:
            command = [binary, "dev", "--dir", self.folder, "--port", str(port), *self.options, *self.usual_lanes()]
            self.dev = subprocess.Popen(command, stdout=log, stderr=log)
        deadline = time.monotonic() + 60
        while subprocess.run([binary, *self.command("status")[1:]], capture_output=True).returncode != 0:
            if time.monotonic() > deadline or self.dev.poll() is not None:
                self.__exit__()
                raise Stuck(f"the cluster did not start: see {self.folder}/dev.log")
            time.sleep(0.1)
        return self

    def __exit__(self, *_):
        Cluster.running -= 1
        self.dev.send_signal(signal.SIGINT)
        self.dev.wait(60)

    @property
    def token(self):
        """The token that grants everything, if the cluster has TLS."""
        path = self.folder / "admin.token"
        return path.read_text().strip() if path.exists() else None

    def use_adjacent_ports(self):
        self.file.write_text(self.file.read_text().replace(f':{PORT + 1000}"', f':{PORT + 1}"').replace(f':{PORT + 2000}"', f':{PORT + 2}"'))

    def brokers(self, region):
        regions = tomllib.loads(self.file.read_text())["regions"]
        return ",".join(node["kafka"] for each in regions if each["name"] == region for node in each["nodes"])

    def command(self, *arguments):
        token = ["--token", self.token] if self.token and "--token" not in arguments else []
        return [BINARY, "--cluster", str(self.file), *token, *map(str, arguments)]

    def run(self, *arguments, stdin=b""):
        return subprocess.run(self.command(*arguments), input=stdin, capture_output=True, timeout=120)

    def fault(self, *arguments):
        done = self.run("fault", *arguments)
        if done.returncode != 0:
            raise Stuck(f"fault {arguments}: {done.stderr.decode()}")

    def kill(self, nodes):
        for node in nodes:
            self.fault("kill", node)

    def troubled(self):
        """A context for one fault, to which a subclass may add another."""
        return nullcontext()

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def await_health(self):
        deadline = time.monotonic() + 60
        while self.excuses_slow_nodes and time.monotonic() < deadline:
            if all("it is given no lanes until it passes probes" in problem for problem in self.status()["problems"]):
                return
            time.sleep(0.2)
        done = self.run("status", "--wait", 1 if self.excuses_slow_nodes else 60)
        if done.returncode != 0:
            raise Unhealthy(f"not healthy after 60 s:\n{done.stdout.decode() or done.stderr.decode()}")

    def disk(self, node):
        return self.folder / node / "data"
