"""One HTTP follower can hold hundreds of MB.

A reader has a cursor for each part of its bookmark, and each cursor fetches at least one record. The node counts those
cursors, and so admits only a few such followers, but it does not bound what one of them holds.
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
            if response.status == 429 and followers:
                break
            assert response.status == 200, response.read()
            followers.append((connection, response))  # It reads no further.
            time.sleep(1)
        time.sleep(3)
        grown = megabytes(pid) - before
        print(f"{len(followers)} followers, with a bookmark of {len(bookmark)} bytes: the node grew from {before} MB by {grown} MB,")
        print(f"which is {grown // len(followers)} MB each.")
        return grown / len(followers) > 32
