"""A private `sennit dev` cluster, for scripts that use the Python package."""

import http.client
import json
import os
import shutil
import subprocess
import tempfile
import time
import tomllib

import sennit

BINARY = os.environ.get("SENNIT", "sennit")


class Cluster:
    def __init__(self, *flags, regions="east"):
        self.top = tempfile.mkdtemp(prefix="sennit-")
        self.dir, log = f"{self.top}/dev", f"{self.top}/dev.log"
        self.file = f"{self.dir}/cluster.toml"
        command = [BINARY, "dev", "--direct", "--dir", self.dir, "--port", "0", "--regions", regions, "--nodes", "3"]
        command += [] if "--lanes" in flags else ["--lanes", "16"]
        self.process = subprocess.Popen([*command, *flags], stdout=open(log, "w"), stderr=subprocess.STDOUT)
        for _ in range(600):
            if "Ready" in open(log).read() or self.process.poll() is not None:
                break
            time.sleep(0.1)
        if "Ready" not in (said := open(log).read()):
            self.close()
            raise RuntimeError(f"the cluster did not start: {said}")
        with open(self.file, "rb") as file:
            self.nodes = {node["name"]: node for region in tomllib.load(file)["regions"] for node in region["nodes"]}
        self.admin = open(f"{self.dir}/admin.token").read().strip() if "--tls" in flags else None
        self.env = dict(os.environ, SENNIT_CLUSTER=self.file, SENNIT_TOKEN=self.admin or "")
        if not self.admin:
            del self.env["SENNIT_TOKEN"]

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        self.process.terminate()
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.process.kill()
        shutil.rmtree(self.top, ignore_errors=True)

    def connect(self, region="east", token=None, **options):
        return sennit.connect(self.file, region=region, token=token or self.admin, **options)

    def cli(self, *arguments, input=None, timeout=90):
        command = [BINARY, *map(str, arguments)]
        return subprocess.run(
            command, env=self.env, cwd=self.top, input=input, capture_output=True, text=True, timeout=timeout
        )

    def must(self, *arguments, **options):
        done = self.cli(*arguments, **options)
        assert done.returncode == 0, (arguments, done.stderr)
        return done.stdout

    def fault(self, *arguments):
        self.must("fault", *arguments)

    def on_every_node(self, fault, region="east"):
        for name in self.nodes:
            if name.startswith(region):
                self.fault(fault, name)

    def token(self, name, *grants):
        token = self.must("token", "add", name, *grants).strip()
        time.sleep(2)
        return token

    def http(self, method, path, body=None, node="east-1", headers={}):
        host, port = self.nodes[node]["http"].rsplit(":", 1)
        connection = http.client.HTTPConnection(host, int(port), timeout=60)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()


def eventually(condition, seconds=30):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "the set-up timed out"
        time.sleep(0.1)
