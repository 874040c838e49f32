"""A token that may read only shard 0 of a topic tries to join a group on the topic, and is refused.
The topic's own application must still be able to trim behind its snapshot. In the control, the token may read only shard 1."""
from script import CONTROL, main, say
from secure_rig import SecureCluster


def case(folder):
    cluster, bookmark = SecureCluster(folder), folder / "bookmark"
    cluster.must("topic", "create", "orders", "--shards", 4)
    cluster.must("append", "--topic", "orders", "x")
    owner = cluster.add_token("shop", "--read", "orders,_snapshot.s", "--append", "_snapshot.s", "--trim", "orders,_snapshot.s")
    other = cluster.add_token("other", "--read", f"orders/{int(CONTROL)},_group.x", "--append", "_group.x")
    cluster.must("read", "--topic", "orders", "--bookmark", bookmark, token=owner)
    cluster.must("snapshot", "save", "s", "--bookmark", bookmark, token=owner, input="state")
    assert cluster.http("east-1", "POST", "/v1/groups/x/members?topic=orders", token=other)[0] == 403
    say("groups:", cluster.must("group", "list").split(), "| group delete x:", cluster.http("east-1", "DELETE", "/v1/groups/x"))
    done = cluster.run("snapshot", "trim", "s", "--topic", "orders", token=owner)
    return [done.stderr.strip()] if done.returncode else []


main(case)
