"""One member of one group, and one reader of a joined bookmark, get an effect and only later its cause.

Promise 4 says that no reader does, and docs/PROMISES.md lists no such limit. No fault is injected.
It also checks that a member's result is after its input in another region, which holds.
"""

import sennit
from dev_cluster import Cluster, eventually


def open_bug_a_member_gets_an_effect_before_its_cause():
    with Cluster(regions="east,far") as cluster:
        client = cluster.connect()
        events, results = client.create_topic("events", 2), client.create_topic("results", 4)
        eventually(lambda: client.topic("events").settled)
        events, writer = client.topic("events"), client.session()
        stays, leaves = (client.session().join_group("workers", events) for _ in range(2))
        eventually(lambda: len(stays.shards) == len(leaves.shards) == 1)
        (own,), (other,) = stays.shards, leaves.shards
        writer.append(other, "cause")
        writer.append(own, "effect")
        writer.append([own, other], "atomic")

        got = []
        for _ in range(3):
            got.append(next(stays).data.decode())
            stays.commit_with(results, f"result of {got[-1]}")
            leaves.leave()
        print("one member gets", got)

        (far := cluster.connect("far").session()).follow(writer.context)
        eventually(lambda: len(list(far.read(results))) == 3)
        order = [entry.data.decode() for entry in far.read([events, results])]
        print("a plain reader in far gets", order)
        assert all(order.index(entry) < order.index(f"result of {entry}") for entry in got)

        ahead, behind = writer.read(own), writer.read(other)
        joined = [entry.data.decode() for entry in ahead]
        joined += [it.data.decode() for it in writer.read(events, start=sennit.join_bookmarks([ahead.bookmark, behind.bookmark]))]
        print("a reader of one shard, and then of a joined bookmark, gets", joined)
        return got.index("effect") < got.index("cause")
