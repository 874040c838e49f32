"""A group that is created at, or reset to, a joined bookmark never gets atomic entries that a read from it gives.

Ten transfers are on shards 0 and 1. One reader has read shard 0, and another nothing of shard 1. Their bookmarks are joined.
GROUPS.md: "If the group began beyond the entry on shard 2 ... the home shard is 5". In the control, shard 1 is the one ahead.
"""
import sys

from http_rig import create_settled, ok, run

CONTROL = bool({"control", "--control"} & set(sys.argv))


def check(cluster):
    node = cluster.endpoints()[0]
    ahead, behind = ("ledger/1", "ledger/0") if CONTROL else ("ledger/0", "ledger/1")
    create_settled(node, "ledger", 2)

    def count(*words):
        return cluster.cli("read", "--topic", "ledger", *words).stdout.count(b"\n")

    first = ok(node, "GET", "/v1/read", shards=behind)["bookmark"]
    for number in range(10):
        ok(node, "POST", "/v1/append", f"transfer {number}", shards="ledger/0-1")
    second = ok(node, "GET", "/v1/read", shards=ahead)["bookmark"]
    joined = ok(node, "GET", "/v1/bookmarks/join", bookmarks=f"{first},{second}")["bookmark"]

    assert count("--from", joined) == count("--group", "old") == 10
    created = count("--group", "new", "--from", joined)
    cluster.cli("group", "reset", "old", "--to", joined)
    reset = count("--group", "old")
    print(f"a read gets 10, a new group {created}, and a group that was reset {reset}")
    print(cluster.cli("group", "describe", "new").stdout.decode().splitlines()[0])
    return (created, reset) != (10, 10)


run(check)
