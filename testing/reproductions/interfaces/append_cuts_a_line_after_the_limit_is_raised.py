"""A running `sennit append` cuts lines at the `max_entry_bytes` that it started with, and counts on the cut line being
refused. Once a rolling restart has raised the limit, the piece is appended and acknowledged as the whole line, every later
line is dropped, and the exit status is 0.

docs/reference/settings.md: "Running clients follow". The control starts the command after the restart.
"""
import os
import re
import subprocess
import time

from http_rig import ok, run
from script import CONTROL

LINES = [b"first", b"x" * 1_500_000, b"third", b"fourth"]


def check(cluster):
    def start():
        command = [os.environ["SENNIT"], "--cluster", cluster.file, "append", "--shard", "3"]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        process.stdin.write(LINES[0] + b"\n")
        assert process.stdout.readline()
        return process

    process = None if CONTROL else start()
    text, count = re.subn(r"max_entry_bytes = \d+", "max_entry_bytes = 2097152", open(cluster.file).read())
    assert count == 1
    with open(cluster.file, "w") as file:
        file.write(text)
    for node in ("east-1", "east-2", "east-3"):
        cluster.cli("fault", "stop", node)
        cluster.cli("fault", "restart", node)
        cluster.cli("status", "--wait", "60", "--excuse-differing-files")
    time.sleep(3)
    ok(cluster.endpoints()[0], "POST", "/v1/append", LINES[1], shards=4)
    process = process or start()
    stamps, complaints = process.communicate(b"\n".join(LINES[1:]) + b"\n", timeout=60)

    stored = [entry["data"].encode() for entry in ok(cluster.endpoints()[0], "GET", "/v1/read", shards=3)["entries"]]
    print("exit status", process.returncode, "stamps", 1 + len(stamps.split()), "stderr", complaints)
    print("bytes sent  ", [len(line) for line in LINES])
    print("bytes stored", [len(line) for line in stored])
    return any(line not in LINES for line in stored) or process.returncode == 0 and stored != LINES


run(check)
