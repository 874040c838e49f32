"""A cluster of real nodes of any release, driven only through the command line and HTTP."""

import contextlib
import hashlib
import http.client
import json
import os
import re
import signal
import ssl
import subprocess
import time
import tomllib
from base64 import b64decode
from urllib.parse import urlencode

# A run takes the loopback ports PORT to PORT+29, and those 1000 and 2000 above the last two.
PORT = int(os.environ.get("PORT", 27000))
DEAD_PORT = PORT + 27
REGIONS = ["east", "far"]
OTHER = {"east": "far", "far": "east"}
NUMBERED = [str(n) for n in range(8)]
# The log stores this. It names no folder of the recording machine, so a copy cannot reach the original.
BUCKET = "/proc/self/cwd/bucket-{region}"


class Broken(Exception):
    pass


def need(holds, what):
    if not holds:
        raise Broken(what)


def until(condition, what, seconds=120):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        need(time.monotonic() < deadline, f"waited {seconds} s for {what}")
        time.sleep(0.3)
    return result


def brief(data):
    return data.decode() if len(data) < 60 and data.isascii() else f"{len(data)} bytes, {hashlib.sha256(data).hexdigest()}"


def entry_of(line):
    """Only what is promised, so that a release may add fields. An atomic entry has a time on each lane."""
    it = json.loads(line)
    data = it["data"].encode() if "data" in it else b64decode(it["data_base64"])
    return {
        "stamp": it["stamp"],
        "origin": it["origin"],
        "shards": sorted(map(str, it["shards"])),
        "key": it.get("key"),
        "headers": it.get("headers") or {},
        "data": brief(data),
        "time": it["time"] if len(it["shards"]) == 1 else None,
    }


class Cluster:
    """Its nodes and commands run `program`, unless `programs` names another for their region."""

    def __init__(self, program, top, name="cluster"):
        self.program, self.programs = program, {}
        self.top, self.dir, self.processes = top, top / name, []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop(signal.SIGKILL)  # `dev` takes its nodes with it

    def spawn(self, region, *words):
        with open(self.top / f"{self.dir.name}.log", "a") as log:
            self.processes.append(
                subprocess.Popen(
                    [self.programs.get(region, self.program), *map(str, words)],
                    cwd=self.top,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
            )

    def dev(self, *flags):
        """Makes the cluster with `sennit dev`, or resumes it."""
        log = self.top / f"{self.dir.name}.log"
        log.unlink(missing_ok=True)
        self.spawn(None, "dev", "--dir", self.dir.name, "--tls", "--direct", "--port", PORT, "--rtt", "10ms", *flags)
        self.wait(lambda: "Ready" in log.read_text(), "the cluster")

    def configure(self, settings):
        """Gives the nodes of a `dev` cluster new [storage] and [tuning] tables. It restarts them, since `dev` would drop the edits."""
        names = [node["name"] for nodes in self.regions().values() for node in nodes]
        for name in names:
            self.out(None, "fault", "kill", name)
        self.configure_stopped(settings)
        for name in names:
            self.out(None, "fault", "restart", name)
        self.healthy()

    def configure_stopped(self, settings: str) -> None:
        for region, nodes in self.regions().items():
            for node in nodes:
                config = self.dir / node["name"] / "node.toml"
                config.write_text(self.with_min_replicas(region, re.split(r"\[storage]|\[tuning]", config.read_text())[0] + settings))

    def with_min_replicas(self, region: str, config: str) -> str:
        """A region of one node must choose to keep one copy."""
        if len(self.nodes(region)) > 1 or "min_replicas" in config:
            return config
        return (config if "[tuning]" in config else f"{config}\n[tuning]\n").replace("[tuning]", "[tuning]\nmin_replicas = 1")

    def restore(self, bucket: str, regions: list[str]) -> subprocess.CompletedProcess[str]:
        """Makes the cluster from a bucket, with one node and a new bucket in each region."""
        for region in regions:
            (self.top / f"{self.dir.name}-{region}").mkdir()
        sites = [f"{region}=127.0.0.1:{PORT + 28 + n}" for n, region in enumerate(regions)]
        flags = ["--dir", self.dir, "--from", self.top / bucket, "--bucket", self.top / f"{self.dir.name}-{{region}}"]
        return subprocess.run([self.program, "restore", *flags, *sites], capture_output=True, text=True, timeout=300)

    def take_ports(self):
        file = self.dir / "cluster.toml"
        ports = iter(range(PORT, DEAD_PORT))
        file.write_text(re.sub(r"127\.0\.0\.1:\d+", lambda _: f"127.0.0.1:{next(ports)}", file.read_text()))

    def start_region(self, region, apart=False):
        """Runs each node from its own node.toml, and returns the processes. If `apart`, they cannot reach the other region."""
        first = len(self.processes)
        for node in self.nodes(region):
            config = self.dir / node["name"] / "node.toml"
            rest = re.sub(r"(?m)^(\[dial]|(http_listen|kafka_listen|listen|dev_socket|\w+-\d) = .*)\n", "", config.read_text())
            rest = self.with_min_replicas(region, rest)
            if "kafka" in node:
                rest = f'kafka_listen = "{node["kafka"]}"\n{rest}'
            dial = [f'{it["name"]} = "127.0.0.1:{DEAD_PORT}"\n' for it in self.nodes(OTHER[region])] if apart else []
            config.write_text(f'listen = "{node["address"]}"\nhttp_listen = "{node["http"]}"\n{rest}\n[dial]\n' + "".join(dial))
            self.spawn(region, "node", "--config", config)
        return self.processes[first:]

    def start(self, apart=False):
        for region in self.regions():
            self.start_region(region, apart)
        for region in self.regions():
            self.serving(region)

    def serving(self, region):
        self.wait(
            lambda: self.run(region, "read", "--shard", "0-7", "--from", "end", "--timeout", "5s").returncode == 0,
            f"{region} to serve",
        )

    def stop(self, how=signal.SIGTERM):
        for process in self.processes:
            process.send_signal(how)
        while self.processes:
            process = self.processes.pop()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(15)
            process.kill()
            process.wait()

    def kill_nodes(self):
        """They are frozen first, so that none sees another die."""
        pids = [node["pid"] for node in self.status()["nodes"]]
        for how in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, how)
        self.stop()

    def wait(self, condition, what):
        def attempt():
            said = (self.top / f"{self.dir.name}.log").read_text()[-600:]
            need(all(it.poll() is None for it in self.processes), f"the cluster does not start: {said}")
            return (self.dir / "admin.token").exists() and condition()

        try:
            until(attempt, what)
        except Broken as error:
            with contextlib.suppress(Exception):
                error = Broken(f"{error}; status says {self.status()['problems'][:3]}")
            raise error from None

    def healthy(self):
        self.wait(lambda: self.run(None, "status", "--wait", 5).returncode == 0, "a healthy cluster")

    def uploaded(self):
        self.wait(lambda: all(it["bucket"] and it["bucket"]["lag_ms"] == 0 for it in self.status()["regions"]), "the uploads")

    def status(self):
        return json.loads(self.run(None, "status", "--json").stdout)

    def admin(self):
        return (self.dir / "admin.token").read_text().strip()

    def run(self, region, *words, input=b"", token=None):
        environment = dict(os.environ, SENNIT_CLUSTER=str(self.dir / "cluster.toml"), SENNIT_TOKEN=token or self.admin())
        command = [self.programs.get(region, self.program), *map(str, words), *(["--region", region] if region else [])]
        return subprocess.run(command, cwd=self.top, env=environment, input=input, capture_output=True, timeout=180)

    def out(self, region, *words, **more):
        result = self.run(region, *words, **more)
        need(result.returncode == 0, f"sennit {' '.join(map(str, words))} in {region}: {result.stderr.decode()[-400:].strip()}")
        return result.stdout.decode().strip()

    def file(self, text=None):
        """A file for the command line's bookmarks and contexts, with this text, or absent."""
        path = self.top / "mark"
        path.write_text(text) if text else path.unlink(missing_ok=True)
        return path

    def nodes(self, region):
        return self.regions()[region]

    def regions(self):
        return {it["name"]: it["nodes"] for it in tomllib.loads((self.dir / "cluster.toml").read_text())["regions"]}

    def tls(self):
        tls = ssl.create_default_context(cafile=self.dir / "authority.pem")
        tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        return tls

    def http(self, region, method, path, data=None, headers=None, token=None, node=0, **query):
        with contextlib.closing(
            http.client.HTTPSConnection(self.nodes(region)[node]["http"], context=self.tls(), timeout=60)
        ) as connection:
            connection.request(
                method,
                f"{path}?{urlencode(query)}",
                data,
                {"Authorization": f"Bearer {token or self.admin()}", **(headers or {})},
            )
            answer = connection.getresponse()
            text = answer.read().decode()
        return answer.status, json.loads(text) if text.startswith("{") else text

    def post(self, region, path, data=None, **more):
        status, answer = self.http(region, "POST", path, data, **more)
        need(status in (200, 201), f"POST {path} in {region}: {status} {answer}")
        return answer

    def entries(self, region, *flags, **more):
        """What a read gives, or "trimmed"."""
        result = self.run(region, "read", "--json", *flags, **more)
        if result.returncode == 1 and b"trim" in result.stderr:
            return "trimmed"
        need(result.returncode == 0, f"a read in {region}: {result.stderr.decode()[-400:].strip()}")
        return [entry_of(line) for line in result.stdout.splitlines()]

    def read(self, region, shards, *flags, **more):
        return self.entries(region, "--shard", ",".join(shards), *flags, **more)

    def mark(self, region, shards):
        """A bookmark at the present end, and what it has passed."""
        file = self.file()
        had = self.read(region, shards, "--from", "oldest", "--bookmark", file)
        return {"shards": shards, "text": file.read_text().strip(), "had": [it["stamp"] for it in had]}

    def exchange(self, shards):
        """Returns once each region has all of the others' entries."""
        for region in self.regions():
            file = self.file()
            self.read(region, shards, "--from", "oldest", "--context", file)
            for other in self.regions().keys() - {region}:
                self.read(other, ["0"], "--context", file)
