"""Atomic appends that are under way when the disks fill overrun the reserve, and the region stops until its disks grow.

Three nodes have a filesystem each, which nothing else writes. Clients append entries of 1 MB to 16 shards for 15 s, and
then stop. The disks end with no byte free. No lane serves, so reads, trims and `admin set --retain-bytes` all fail, even
after a restart. "A full region serves reads, takes trims ... and resumes by itself" (promise 8, and OPERATIONS/A full disk).

Cause: a full disk refuses only undecided appends (crates/protocol/src/lane/head/mod.rs:353, `handle_atomic`), and nothing
sets room aside for the decided ones. Each lane may have 16 MiB under way (lane/atomic/coordinator.rs:23, `MAX_BYTES`), counted
once and not once for each shard, so up to 256 MiB a lane must still be written. The reserve is at most 1 GiB, however many lanes
there are (crates/storage/src/options.rs, `reserve_on`), and the ballast at most 16 MiB. A trim is a record, so it then has no room.

The disks are tmpfs, so it needs a mount namespace of its own, and 1 GB of memory. With the argument `large` it needs 4.5 GB: the
reserve is then 1023 MiB, as on a disk of 20 GiB or more, and there are 32 lanes. The control appends to one shard at a time.
"""

import os
import sys
import time

import sennit
from full_rig import FullCluster
from script import CONTROL, background, judge, say

LARGE = "large" in sys.argv[1:]
DISK_MIB, LANES, CLIENTS = (1500, 32, 128) if LARGE else (300, 3, 24)
SHARDS = range(64)


def works(what, call):
    try:
        call()
    except sennit.SennitError as error:
        say(what, "failed:", error)
        return False
    return True


def shows_bug():
    cluster = FullCluster({"east": 3}, LANES, '[storage]\nreserve_bytes = "1023MiB"\n' * LARGE, tmpfs_mib=DISK_MIB)
    session = cluster.connect(timeout=8).session()
    session.append(0, "first")
    reader = session.read(SHARDS)
    list(reader)
    bookmark = reader.bookmark

    def write(number, session):
        shards = [(number + it) % len(SHARDS) for it in range(1 if CONTROL else 16)]
        while time.monotonic() < deadline:
            try:
                for pending in [session.submit(shards, os.urandom(1_000_000)) for _ in range(2)]:
                    pending.result()
            except sennit.SennitError:
                time.sleep(1)

    sessions = [cluster.connect(timeout=8).session() for _ in range(CLIENTS)]
    deadline = time.monotonic() + 15
    for thread in [background(write, *it) for it in enumerate(sessions)]:
        thread.join()
    time.sleep(5)
    say("the clients have stopped, and the disks have", [cluster.free(it) >> 20 for it in cluster.nodes()], "MiB free")

    def serves():
        reads = works("a read", lambda: list(session.read([0], last=1)))
        return works("a trim", lambda: session.trim(SHARDS, bookmark)) and reads

    if serves():
        return False
    cluster.kill(*cluster.nodes())
    cluster.start(*cluster.nodes())
    time.sleep(15)
    say("after a restart,", [cluster.free(it) >> 20 for it in cluster.nodes()], "MiB; exited:", cluster.dead())
    if serves():
        return False
    return cluster.show("--timeout", "8s", "admin", "set", "--retain-bytes", "50MiB", "--yes").returncode != 0


judge(shows_bug)
