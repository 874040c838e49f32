"""Runs a check on a `sennit dev` cluster. Exit status: 1 the bug shows, 0 it does not, 2 the set-up failed."""
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.parse

CONTROL = sys.argv[1:] == ["control"]


def call(node, method, path, body=None, headers={}, timeout=40, **query):  # noqa: B006
    """One request on a connection of its own. Returns the status and the JSON."""
    connection = http.client.HTTPConnection(node, timeout=timeout)
    try:
        query = urllib.parse.urlencode({k: v for k, v in query.items() if v is not None}, doseq=True)
        connection.request(method, path + ("?" + query if query else ""), body, headers)
        answer = connection.getresponse()
        return answer.status, json.loads(answer.read())
    finally:
        connection.close()


def ok(*args, **options):
    status, answer = call(*args, **options)
    assert status == 200, (args[:3], status, answer)
    return answer


def create_settled(node, name, shards):
    """Creates a topic, and waits until every region has heard of it."""
    for _ in range(100):
        status, answer = call(node, "PUT", f"/v1/topics/{name}", shards=shards)
        if status == 200 and ok(node, "GET", f"/v1/topics/{name}")["settled"]:
            return
        time.sleep(0.2)
    raise AssertionError(answer)


class Cluster:
    def __init__(self, folder):
        self.folder, self.file = folder, f"{folder}/c/cluster.toml"

    def cli(self, *args, check=True, stdin=b""):
        command = [os.environ["SENNIT"], "--cluster", self.file, *args]
        done = subprocess.run(command, input=stdin, capture_output=True, timeout=90)
        assert not check or done.returncode == 0, (args, done.stderr)
        return done

    def nodes(self, region="east", port="http"):
        regions = tomllib.load(open(self.file, "rb"))["regions"]
        return [node[port] for it in regions if it["name"] == region for node in it["nodes"]]


def run(check, regions="east", nodes=3, flags=(), seconds=280):
    status, dev, folder = 2, None, tempfile.mkdtemp()
    try:
        signal.signal(signal.SIGALRM, lambda *_: sys.exit("out of time"))
        signal.alarm(seconds)
        dev = subprocess.Popen(
            [os.environ["SENNIT"], "dev", "--dir", f"{folder}/c", "--regions", regions, "--nodes", str(nodes),
             "--port", os.environ["PORT"], *flags, *([] if "--lanes" in flags else ["--lanes", "16"])],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        cluster = Cluster(folder)
        while cluster.cli("status", "--wait", "5", check=False).returncode:
            assert dev.poll() is None, "the cluster did not start"
            time.sleep(0.5)
        status = int(bool(check(cluster)))
    except BaseException:
        traceback.print_exc()
    finally:
        signal.alarm(0)
        if dev and dev.poll() is None:
            dev.send_signal(signal.SIGINT)
            try:
                dev.wait(15)
            except subprocess.TimeoutExpired:
                os.killpg(dev.pid, signal.SIGKILL)
        shutil.rmtree(folder, ignore_errors=True)
        sys.stdout.flush()
        os._exit(status)
