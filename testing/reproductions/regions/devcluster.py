"""Runs a check on a `sennit dev` cluster. Exit status: 1 the bug shows, 0 it does not, 2 the set-up failed."""
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback

CONTROL = sys.argv[1:] == ["control"]


class Cluster:
    def __init__(self, folder):
        self.file = f"{folder}/c/cluster.toml"

    def cli(self, *args, check=True):
        done = subprocess.run([os.environ["SENNIT"], *args, "--cluster", self.file], capture_output=True, text=True, timeout=90)
        assert not check or done.returncode == 0, (args, done.stderr)
        return done

    def client(self, region):
        import sennit
        return sennit.connect(self.file, region=region)

    def brokers(self, region):
        regions = tomllib.load(open(self.file, "rb"))["regions"]
        return ",".join(n["kafka"] for r in regions if r["name"] == region for n in r["nodes"])


def run(check, regions, nodes=3):
    status, dev, folder = 2, None, tempfile.mkdtemp()
    try:
        signal.signal(signal.SIGALRM, lambda *_: sys.exit("out of time"))
        signal.alarm(240)
        dev = subprocess.Popen(
            [os.environ["SENNIT"], "dev", "--dir", f"{folder}/c", "--regions", regions, "--nodes", str(nodes), "--lanes", "16", "--port", os.environ["PORT"]],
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
                dev.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(dev.pid, signal.SIGKILL)
        shutil.rmtree(folder, ignore_errors=True)
        sys.stdout.flush()
        os._exit(status)
