"""`sennit read --follow --links` exits with 1 if an outage comes while it has entries left to print.

docs/TOPICS.md: "A reader that follows the log waits out failures for ever." The control leaves out --links.
"""
import os
import subprocess
import threading
import time

from http_rig import ok, run
from script import CONTROL


def check(cluster):
    node = cluster.endpoints()[0]
    for _ in range(30):
        ok(node, "POST", "/v1/append", "x" * 20_000, shards=3)
        time.sleep(0.05)
    command = [os.environ["SENNIT"], "--cluster", cluster.file, "--timeout", "3s", "read", "--shard", "3", "--follow"]
    follower, lines = subprocess.Popen(command + ["--links"] * (not CONTROL), stdout=subprocess.PIPE), []
    try:
        time.sleep(1)
        for number in (1, 2, 3):
            cluster.cli("fault", "kill", f"east-{number}")
        threading.Thread(target=lambda: [lines.append(line) for line in follower.stdout], daemon=True).start()
        time.sleep(6)
        for number in (1, 2, 3):
            cluster.cli("fault", "restart", f"east-{number}")
        cluster.cli("status", "--wait", "60")
        ok(node, "POST", "/v1/append", "last", shards=3)
        time.sleep(5)
        print(f"it printed {len(lines)} of 31 entries; exit status: {follower.poll()}")
        return len(lines) != 31
    finally:
        follower.kill()


run(check)
