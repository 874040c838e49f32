"""The Go client's appends to one shard stop for ten minutes, at a fiftieth of the rate that its guide states.

In a region of 64 lanes with default settings, sessions of the Go client append small entries to a topic of one shard. After
150,000 appends every further one waits, and then fails, until the first keys expire. That is 250 a second over the window.
`status` is healthy, and the other lanes' room for keys is unused.

It breaks "by default a token can spend about 13,000 a second" (docs/guides/other-languages.md), and the same in docs/PROMISES.md.

Cause: each lane has room for `max_keys` divided by the number of lanes (crates/protocol/src/context/mod.rs:152), and a batch's key
lives in the batch's own lane, not in the one that its hash chooses (crates/protocol/src/state/keys/mod.rs:3). The Go and Java clients
send every append as a keyed batch (clients/go/deliver.go).

The control spreads the same appends over 64 shards.
"""
import os
import shutil
import subprocess
from pathlib import Path

from plain_rig import PlainCluster
from script import CONTROL, children, folder, judge, say

LANES, STATED_PER_S, WINDOW_S = int(os.environ.get("LANES", 64)), 13_000, 600


def build():
    top = Path(folder())
    shutil.copy(Path(__file__).with_name("small_appends.go"), top / "main.go")
    source = Path(os.environ["SENNIT_SOURCE"], "clients/go").resolve()
    (top / "go.mod").write_text(f"module user\ngo 1.23\nrequire sennit v0.0.0\nreplace sennit => {source}\n")
    subprocess.run(["go", "build", "-buildvcs=false", "-o", "main", "."], cwd=top, check=True)
    return top / "main"


def shows_bug():
    program, cluster = build(), PlainCluster({"east": 3}, lanes=LANES)
    nodes = [f"http://127.0.0.1:{port + 100}" for port in cluster.ports.values()]
    children.append(writers := subprocess.Popen([program, str(LANES if CONTROL else 1), *nodes], stdout=subprocess.PIPE, text=True))
    history = [0]
    for line in writers.stdout:
        done, failed, error = line.rstrip("\n").split(" ", 2)
        history.append(int(done))
        if len(history) % 10 == 0:
            say(f"{done} appended, {failed} failed {error}")
        if len(history) > 40 and history[-1] == history[-40]:
            say(f"nothing for 40 s, after {done} appends: {int(done) // WINDOW_S} a second of the window, where {STATED_PER_S} is stated")
            cluster.show("status")
            return int(done) < STATED_PER_S * WINDOW_S / 4
        if int(done) > 16_000_000 // LANES:
            return False
    raise AssertionError("the writers ended")


judge(shows_bug, 175)
