"""`retain_bytes` deletes entries early if they have an idempotency key or are atomic, since it counts each several times.

Default settings, and no fault. Two clusters with `--retain-bytes 16MiB` each get 40 MB of entries of 20 kB. In the first they
have one shard and an idempotency key, and in the second three shards. With `control`, both get plain entries.
"""
import random
import time

from disk_rig import DiskCluster
from script import CONTROL, main, say

RETAINED = 16 << 20


def case(folder):
    faults = []
    for kind in ("keyed", "atomic"):
        cluster = DiskCluster(folder, kind, {"east": 3}).found("--retain-bytes", RETAINED, lanes=16)
        client = cluster.connect()
        session = client.session()
        for number in range(2000):
            shards = [(number + step) % 16 for step in range(3 if kind == "atomic" and not CONTROL else 1)]
            key = client.new_key() if kind == "keyed" and not CONTROL else None
            session.append(shards, random.randbytes(20_000), idempotency_key=key)
        time.sleep(5)
        kept = sum(len(entry.data) for entry in session.read(range(16), start="oldest"))
        cluster.kill()
        say(f"{kind}: {kept / 2**20:.1f} MiB of entries are left")
        # The log's own records may take a little of the allowance.
        if kept < 0.85 * RETAINED:
            faults.append(f"only {kept / 2**20:.1f} MiB of {kind} entries are kept, of 16")
    return faults


main(case, seconds=285)
