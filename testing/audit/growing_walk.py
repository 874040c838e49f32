"""The walk, on lanes that keep splitting, with entries that compress and history in a bucket. A restore must then have all that is left.

Usage: SENNIT_BINARY=... python growing_walk.py [SEED]
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from itertools import product
from typing import Any

import sennit
from cluster import Cluster
from crowd import HOME, main
from deployment import Deployment
from walk import KEYS, REGIONS, User, Walk, numbers

CONFIG = '\n[storage]\nlocal_bytes = "1MiB"\ncache_bytes = "64KiB"\ncompact_after = "2s"\n'
MOST_LANES = 24
plain_append = sennit.Session.append


def padded_append(session: sennit.Session, shards: Any, data: Any, **options: Any) -> sennit.Stamp:
    """`int` ignores the spaces."""
    return plain_append(session, shards, data + " " * [0, 500, 9000][int(data) % 3] if data.isdigit() else data, **options)


class GrowingWalk(Walk):
    def __init__(self, cluster: Cluster, seed: int) -> None:
        for node in (f"{region}-1" for region in REGIONS):
            with (cluster.folder / node / "node.toml").open("a") as config:
                config.write(CONFIG)
            cluster.fault("restart", node)
        cluster.await_health()
        super().__init__(cluster, seed)
        self.lanes, self.orders = 1, list[subprocess.Popen[bytes]]()

    def raise_a_count(self, user: User) -> object:
        """The walk goes on while the lanes split."""
        if self.random.random() < 0.5 or self.lanes >= MOST_LANES:
            return super().raise_a_count(user)
        self.lanes += self.random.choice([1, 1, 2, 3])
        command = self.cluster.command("admin", "grow", "--lanes", self.lanes, "--yes")
        self.orders.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        return f"grows to {self.lanes} lanes"

    def run(self) -> list[str]:
        try:
            return super().run() or list(self.judge_a_restore())
        finally:
            for order in self.orders:
                order.kill()

    def judge_a_restore(self) -> Iterator[str]:
        if self.is_split:
            self.split_or_heal(self.users[HOME][0])
        self.settle()
        self.orders[-1].wait(60)
        while any(region["bucket"]["lag_ms"] for region in self.cluster.status()["regions"]):
            time.sleep(0.5)
        (bucket := self.cluster.folder / "restored.bucket").mkdir()
        source = "--from", BUCKET.name, "--source", HOME, "--bucket", bucket
        with Deployment(self.cluster.folder / "restored", dict.fromkeys(REGIONS, 1), restore=source) as new:
            clients = {region: sennit.connect(new.file, region=region, token=new.token) for region in REGIONS}
            for (region, client), life in product(clients.items(), self.lives):
                topic, due = client.topic(life.name), life.left[HOME]
                got, size = numbers(client.session().read(topic, start="remains")), client.topic_size(topic)
                if sorted(got) != sorted(due) or size.entries != len(due):
                    yield f"restored, {region} has {sorted(got)} of {life}, or {size}, and not {sorted(due)}"
            for client, life in product(clients.values(), self.lives):
                for key in KEYS:
                    with (session := client.session()).read(shard := client.topic(life.name).key(key), start="end") as reader:
                        stamp = session.append(shard, "-1", key=key, tag=key, unless_changed=reader.bookmark)
                        if stamp not in [entry.stamp for entry in session.read(shard, start=reader.bookmark)]:
                            yield f"restored, {client.region} does not give a new entry of {life}"
            if (lanes := [region["lanes"] for region in new.status()["regions"]]) != [self.lanes] * len(REGIONS):
                yield f"the restored regions have {lanes} lanes, and not {self.lanes}"


if __name__ == "__main__":
    sennit.Session.append = padded_append  # type: ignore[method-assign, assignment]
    with (BUCKET := tempfile.TemporaryDirectory()):
        shape = "--regions", ",".join(REGIONS), "--nodes", "1", "--lanes", "1", "--rtt", "10ms", "--direct", "--bucket", BUCKET.name
        sys.exit(main(__doc__, lambda cluster, seed: GrowingWalk(cluster, seed).run(), *shape))
