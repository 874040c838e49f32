"""In a topic that 0.6.0 made, one region's offset is taken in another, where it names another record.

Two regions of $LAST_RELEASE each append five records in a split, so they order them differently, and the cluster is upgraded.
A consumer that stores its own offsets reads east's five in east, and goes on in far. It gets those five again, and never far's.
With `control`, $SENNIT makes the topic, and far refuses the offset.

Promise: an offset of another region is refused (OFFSETS.md).
Cause: such a topic's offsets begin at 0 in every region, since its consumers hold those.
"""

import os

from kafka_requests import Wire
from plain_rig import PlainCluster
from script import CONTROL, judge, say, wait_until


class Cluster(PlainCluster):
    listeners = {"kafka": 100}
    release = os.environ["SENNIT" if CONTROL else "LAST_RELEASE"]

    def command(self, *words, program=None, **options):
        return super().command(*words, program=self.release, **options)

    def start(self, *nodes, program=None):
        super().start(*nodes, program=self.release)

    def fetch(self, region, offset):
        wire, records = Wire(f"127.0.0.1:{self.ports[region + '-1'] + 100}"), []
        for _ in range(6):
            error, _, more = wire.fetch("orders", 0, records[-1][0] + 1 if records else offset)
            records += more
        return error, records


def shows_bug():
    cluster = Cluster({"east": 3, "far": 3}, lanes=2)
    cluster.must("topic", "create", "orders", "--shards", 1)
    cluster.healthy()
    for here, there in [("east", "far"), ("far", "east")]:
        cluster.stop(*cluster.nodes(there))
        cluster.start(*set(cluster.nodes(here)) - set(cluster.running()))
        assert wait_until(lambda here=here: not cluster.run("--region", here, "append", "--topic", "orders", input=f"{here}\n" * 5).returncode, 30)
    cluster.stop(*cluster.running())
    cluster.release = os.environ["SENNIT"]
    cluster.start(*cluster.nodes())
    cluster.healthy()
    assert wait_until(lambda: len(cluster.fetch("east", 0)[1]) == 10, 20)
    _, in_east = cluster.fetch("east", 0)
    error, in_far = cluster.fetch("far", in_east[5][0])
    say("east gave", in_east[:5], "and far then", error, in_far)
    return not error and [it[1] for it in in_far] != [it[1] for it in in_east[5:]]


judge(shows_bug, 150)
