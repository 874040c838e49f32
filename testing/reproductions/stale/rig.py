"""Real `sennit node` processes on loopback, in the 200 ports from $PORT."""
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

import sennit

sys.path.append(os.path.dirname(os.path.dirname(os.path.realpath(__file__))))
from one_copy import accept_one_copy  # noqa: E402


class SetUpFailed(Exception):
    pass


class Cluster:
    live = []

    def __init__(self, regions, lanes=8, settings=""):
        """`settings` is the end of each node's file, or a function that gives it for a name."""
        self.binary, port = os.environ["SENNIT"], int(os.environ["PORT"])
        self.dir, self.processes = tempfile.mkdtemp(prefix="sennit-"), {}
        Cluster.live.append(self)
        self.file = f"{self.dir}/cluster.toml"
        self.names = [f"{region}-{n + 1}" for region, count in regions.items() for n in range(count)]
        self.ports = {name: port + n for n, name in enumerate(self.names)}
        text = f'id = "{random.getrandbits(63):016x}"\nshards = 400\nlanes = {lanes}\n'
        for region in regions:
            text += f'[[regions]]\nname = "{region}"\n'
            for name in self.nodes(region):
                text += f'[[regions.nodes]]\nid = {self.names.index(name) + 1}\nname = "{name}"\n'
                text += f'address = "127.0.0.1:{self.ports[name]}"\nhttp = "127.0.0.1:{self.ports[name] + 100}"\n'
        with open(self.file, "w") as file:
            file.write(text)
        for name in self.names:
            os.makedirs(self.data(name))
            own = settings(name) if callable(settings) else settings
            with open(f"{self.dir}/{name}/node.toml", "w") as file:
                file.write(f'name = "{name}"\ncluster = "../cluster.toml"\ndata = "data"\n{own}')
            self.start(name)
        time.sleep(1.5)
        self.must("admin", "found", "--bucket", "none")
        self.healthy()

    def nodes(self, region):
        return [name for name in self.names if name.rsplit("-", 1)[0] == region]

    def data(self, name):
        return f"{self.dir}/{name}/data"

    def start(self, *names):
        for name in names:
            with open(f"{self.dir}/{name}/log", "a") as log:
                command = [self.binary, "node", "--config", f"{self.dir}/{name}/node.toml"]
                accept_one_copy(command[-1])
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def wipe(self, name):
        shutil.rmtree(self.data(name))
        os.mkdir(self.data(name))

    def cli(self, *words, stdin=""):
        command = [self.binary, "--cluster", self.file, *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, timeout=150, input=stdin)

    def must(self, *words):
        done = self.cli(*words)
        if done.returncode:
            raise SetUpFailed(f"{words}: {done.stdout}{done.stderr}")
        return done.stdout.strip()

    def healthy(self, seconds=60):
        self.must("status", "--wait", seconds)

    def status(self):
        return json.loads(self.cli("status", "--json").stdout)

    def connect(self, region="east", **options):
        return sennit.connect(self.file, region=region, **options)

    def http(self, node, path, body=None, headers=None, timeout=20):
        request = urllib.request.Request(f"http://127.0.0.1:{self.ports[node] + 100}{path}", body, headers or {})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def stop(self):
        self.kill(*self.processes)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


def run(scenario):
    """Exits with 1 if `scenario(is_control)` says that the bug showed, 0 if not, and 2 if it could not tell."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = int(bool(scenario("control" in sys.argv[1:])))
    except BaseException:
        traceback.print_exc()
        code = 2
    for cluster in Cluster.live:
        cluster.stop()
    print(["the bug did not show", "THE BUG SHOWED", "the set-up failed"][code], flush=True)
    os._exit(code)
