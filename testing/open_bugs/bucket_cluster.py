"""Real `sennit node` processes, with folders as buckets."""

import atexit
import base64
import glob
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time

SENNIT = os.environ.get("SENNIT", "sennit")
# A loopback address that no other script has, since it is made of the process's id.
HOST, PORT = f"127.{128 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}", 5400
# Nodes keep so little that a few MB of entries push the oldest ones out to the bucket.
SMALL_CACHE = {"local_bytes": "1MiB", "compact_after": "1s"}

_began, _clusters = time.time(), []
TOP = tempfile.mkdtemp(prefix="sennit-")


class SetUpFailed(Exception):
    pass


def log(*words):
    print(f"[{time.time() - _began:6.1f}]", *words, flush=True)


def need(holds, what):
    if not holds:
        raise SetUpFailed(what)


def until(condition, seconds, step=0.3):
    """Whether the condition came to hold in that time."""
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(step)
    return True


def folder(name):
    os.makedirs(f"{TOP}/{name}", exist_ok=True)
    return f"{TOP}/{name}"


def copy(source, target):
    """Copies a bucket that may be in use. Files that are replaced meanwhile are passed over."""
    os.makedirs(target, exist_ok=True)
    subprocess.run(["cp", "-a", f"{source}/.", target], stderr=subprocess.DEVNULL)


def empty(path):
    subprocess.run(["find", path, "-mindepth", "1", "-delete"], stderr=subprocess.DEVNULL)


def objects(bucket, lane=0, origin=0):
    """One stream's objects, oldest first."""
    return sorted(it for it in glob.glob(f"{bucket}/*/{lane}/{origin}/*") if not it.endswith(".draft"))


class Cluster:
    """Made by `sennit init`, or by `sennit restore` if `restore_from` is given. `regions` has each one's count of nodes."""

    def __init__(self, name, regions, port=0, flags=(), storage=None, tuning=None, bucket=None, restore_from=None):
        self.dir, self.regions, self.processes = f"{TOP}/{name}", regions, {}
        self.storage, self.tuning = storage or {}, tuning or {}
        self.nodes = [f"{region}-{n + 1}" for region, count in regions.items() for n in range(count)]
        self.url = bucket or f"{TOP}/{name}-bucket-{{region}}"
        for region in regions if not bucket else ():
            os.makedirs(self.bucket(region), exist_ok=True)
        ports = iter(range(PORT + port, PORT + 50))
        sites = [f"{it}=" + ",".join(f"{HOST}:{next(ports)}" for _ in range(n)) for it, n in regions.items()]
        command = ["restore", "--from", restore_from] if restore_from else ["init"]
        command += ["--dir", self.dir, "--bucket", self.url, *map(str, flags), *sites]
        self.made = subprocess.run([SENNIT, *command], capture_output=True, text=True)
        _clusters.append(self)
        if restore_from:
            said = self.made.stderr if self.made.returncode else self.made.stdout
            log(f"restore exits with {self.made.returncode}:", " ".join(said.split())[:420])
        else:
            need(self.made.returncode == 0, self.made.stderr)

    def bucket(self, region="east"):
        return self.url.replace("{region}", region)

    def data(self, node):
        return f"{self.dir}/{node}/data"

    def start(self, *nodes):
        """Each node runs in its own folder, so a bucket under /proc/self/cwd is a mount of its own."""
        for node in nodes or self.nodes:
            path = f"{self.dir}/{node}/node.toml"
            text = open(path).read().split("\n# Added\n")[0] + "\n# Added\n"
            for name, table in [("storage", self.storage), ("tuning", self.tuning)]:
                text += f"[{name}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
            open(path, "w").write(text)
            output = open(f"{self.dir}/{node}.log", "a")
            self.processes[node] = subprocess.Popen(
                [SENNIT, "node", "--config", path], cwd=f"{self.dir}/{node}", stdout=output, stderr=output
            )
        return self

    def found(self):
        self.start()
        need(until(lambda: self.run("admin", "found").returncode == 0, 30), "cannot found the cluster")
        return self.healthy()

    def healthy(self, seconds=60):
        result = self.run("status", "--wait", seconds)
        need(result.returncode == 0, f"the cluster is not healthy:\n{result.stdout}")
        return self

    def kill(self, *nodes, how=signal.SIGKILL):
        stopped = [self.processes.pop(node) for node in nodes or list(self.processes)]
        for process in stopped:
            process.send_signal(how)
        for process in stopped:
            process.wait()

    def run(self, *words, input=None):
        token = open(f"{self.dir}/admin.token").read().strip()
        env = dict(os.environ, SENNIT_CLUSTER=f"{self.dir}/cluster.toml", SENNIT_TOKEN=token)
        return subprocess.run([SENNIT, *map(str, words)], env=env, input=input, capture_output=True, text=True, timeout=300)

    def say(self, *words):
        result = self.run(*words)
        log("$ sennit", *words, f"-> {result.returncode}:", " ".join((result.stdout + result.stderr).split())[-300:])
        return result

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def is_backed_up(self):
        """Healthy, with no upload lag."""
        status = self.status()
        buckets = [it["bucket"] for it in status["regions"] if not it["retired"]]
        return status["healthy"] and all(it and it["lag_ms"] == 0 for it in buckets)

    def backed_up(self, seconds=60):
        need(until(self.is_backed_up, seconds), f"the uploads do not catch up: {self.status()['problems']}")

    def append(self, label, count=1, size=10, shard=0, region="east"):
        """Appends entries that do not compress, and returns their names once all are acknowledged."""
        names = [f"{label}-{n}" for n in range(count)]
        lines = "".join(f"{it}|{base64.b64encode(os.urandom(size * 3 // 4)).decode()}\n" for it in names)
        result = self.run("append", "--region", region, "--shard", shard, input=lines)
        need(result.returncode == 0, result.stderr)
        return names

    def read(self, *flags, shard=0, region="east"):
        """The names of the entries that a read gives, and its error if it ends with one."""
        result = self.run("read", "--region", region, "--shard", shard, "--json", "--timeout", "4s", *flags)
        names = [json.loads(line)["data"].split("|")[0] for line in result.stdout.splitlines()]
        return names, result.stderr.strip() if result.returncode else None

    def evict(self, label="filler", shard=0, region="east"):
        """With SMALL_CACHE: pushes all earlier entries off every disk. Returns the names of what it appended."""
        names = []
        for round in range(4):
            names += self.append(f"{label}{round}", 100, 10_000, shard, region)
            self.backed_up()
        time.sleep(3)
        return names


@atexit.register
def _clean_up():
    for cluster in _clusters:
        cluster.kill()
    shutil.rmtree(TOP, ignore_errors=True)
