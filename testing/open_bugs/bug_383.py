"""Each HTTP follower can hold hundreds of MB, where SECURITY.md says "a few MiB". A node admits 256 of them.

A reader has a cursor for each part of its bookmark, each cursor fetches at least one record, and no pool counts those.
A follower that does not read is never polled, so it has no timeout, and outlives the revocation of its token.
The script stops opening followers once the node has grown by LIMIT_MB. Nothing in the node would stop it there.
"""
from hostile_cluster import *

SHARDS, LIMIT_MB = 128, int(os.environ.get("LIMIT_MB", 3000))


def open_bug_http_followers_take_gigabytes():
    with Dev("--direct") as dev:
        writer, reader = dev.token("writer", "--append", f"0-{SHARDS - 1}"), dev.token("reader", "--read", f"0-{SHARDS - 1}")
        for number in range(SHARDS):
            assert dev.http("east-1", "POST", f"/v1/append?shards={number}", b"x" * 1_000_000, writer)[0] == 200
        # As `bookmark join` makes from readers of one shard each, all of them still before their first entry.
        parts = [ranges([(number, number)]) + vec([]) + vec([stamp(1, number + 1)]) + vec([]) for number in range(SHARDS)]
        bookmark = text("b1.", v(dev.id) + ranges([(0, SHARDS - 1)]) + vec([]) * 3 + vec(parts))
        pid, followers = dev.pid("east-1"), []
        time.sleep(2)
        before = megabytes(pid)
        while len(followers) < 64 and megabytes(pid) - before < LIMIT_MB:
            connection = dev.connection("east-1")
            connection.request("GET", f"/v1/follow?shards=0-{SHARDS - 1}&bookmark={bookmark}", headers={"Authorization": "Bearer " + reader})
            response = connection.getresponse()
            assert response.status == 200, response.read()
            followers.append((connection, response))  # It reads no further.
            time.sleep(1)
        time.sleep(3)
        grown = megabytes(pid) - before
        print(f"{len(followers)} followers, with a bookmark of {len(bookmark)} bytes: the node grew from {before} MB by {grown} MB,")
        print(f"which is {grown // len(followers)} MB each.")
        dev.must("token", "revoke", "reader")
        time.sleep(40)
        pools = [line for line in dev.http("east-1", "GET", "/metrics")[1].decode().splitlines() if line.startswith("sennit_pool_used") and "http" in line]
        print(f"40 s after their token was revoked, the node has {megabytes(pid)} MB, and its pools say:", *pools, sep="\n")
        return grown / len(followers) > 32
