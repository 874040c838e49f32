"""Two regions create one topic with 4 and 12 shards during a split. Everything else happens in east, after the heal.

1. Guards on `shard_for(key)`, which is what a program that reads one key's shard must use, do not meet.
2. A group hands one key's entries to two members, so they are committed out of order. That lasts for ever if some of
   the key's entries have tags and some do not, even though every writer has the final count.
"""

import sennit
from dev_cluster import Cluster, eventually


def open_bug_a_raised_count_of_shards_breaks_guards():
    with Cluster(regions="east,far") as cluster:
        cluster.fault("split", "east", "far")
        names = ("bank", "orders")
        old = {name: cluster.connect().create_topic(name, 4) for name in names}
        for name in names:
            cluster.connect("far").create_topic(name, 12)
        cluster.fault("heal")
        client = cluster.connect()
        eventually(lambda: all(client.topic(name).settled for name in names))
        new, session = {name: client.topic(name) for name in names}, client.session()
        key = next(key for key in map(str, range(99)) if new["bank"].shard_for(key) > new["bank"].shards[7])
        assert old["bank"].shard_for(key) != new["bank"].shard_for(key)

        session.append(new["bank"], "100", key=key, tag=key)
        reader = session.read(new["bank"])
        assert sum(int(entry.data) for entry in reader) == 100
        for topic in (old["bank"], new["bank"]):
            try:
                session.append(topic.shard_for(key), "-100", key=key, tag=key, unless_changed=reader.bookmark)
            except sennit.Refused as error:
                print("refused:", error)
        balance = sum(int(entry.data) for entry in session.read(new["bank"]))
        print("two guarded withdrawals from one bookmark leave a balance of", balance)

        members = [client.session().join_group("shipping", new["orders"]) for _ in range(2)]
        eventually(lambda: all(len(member.shards) == 6 for member in members))
        session.append(new["orders"], "created", key=key, tag=key)
        session.append(new["orders"], "cancelled", key=key)
        members.sort(key=lambda member: new["orders"].shard_for(key) not in member.shards)
        first = next(members[0]).data
        members[0].commit()
        print("one key, one writer with the final count; the group first commits", first)
        return balance < 0 or first != b"created"
