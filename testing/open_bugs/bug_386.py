"""Shards that have ever lost an entry to retention cost every later trim, and shorten everybody's retention.

Each trim that a lane commits logs its whole `Trim`, which has a stamp for every such shard. Those records count towards `retain_bytes`.
One token appends one byte to each of TOPICS x SHARDS shards, and is revoked. TOPICS=1 SHARDS=16 is the control.
"""
import re
from hostile_cluster import *

TOPICS, SHARDS = int(os.environ.get("TOPICS", 1000)), int(os.environ.get("SHARDS", 1024))
RETAIN_MIB = 256


def touch_every_shard(dev, token):
    connection, lanes = dev.connection("east-1"), [[] for _ in range(dev.lanes)]
    for number in range(TOPICS):
        connection.request("PUT", f"/v1/topics/t{number}?shards={SHARDS}", headers={"Authorization": "Bearer " + token})
        response = connection.getresponse()
        assert (response.read(), response.status)[1] == 200
        first = shard(f"t{number}", 0)
        for each in range(first, first + SHARDS):
            lanes[dev.lane_of(each)].append(v(each, 1, 0))
    for lane, entries in enumerate(lanes):
        for at in range(0, len(entries), 32768):
            for _ in range(20):  # It is told to retry if the lane has moved.
                node = Native(dev, Native(dev, "east-1", token).heads[lane], token)
                node.send(append_request(lane, 1000 + at, 0, 0, node.clock, b"".join(entries[at:at + 32768])))
                if node.expect(2, 3)[0] == 2:
                    break


def written_mb(dev):
    return float(re.search(r"^sennit_disk_written_bytes\S* (\S+)", dev.http("east-1", "GET", "/metrics")[1].decode(), re.M)[1]) / 1e6


def open_bug_many_shards_shorten_retention():
    with Dev("--direct", "--retain-bytes", f"{RETAIN_MIB}MiB") as dev:
        tenant, other = dev.token("tenant", "--append", "all"), dev.token("other", "--append", "0-31", "--read", "0-31")
        touch_every_shard(dev, tenant)
        dev.must("token", "revoke", "tenant")
        connection = dev.connection("east-1")
        for number in range(RETAIN_MIB * 10):  # Ordinary traffic, until retention has passed those entries.
            connection.request("POST", f"/v1/append?shards={number % 16}", os.urandom(128 << 10), {"Authorization": "Bearer " + other})
            connection.getresponse().read()
        before, began = written_mb(dev), time.time()
        for number in range(6000):
            connection.request("POST", f"/v1/append?shards={number % 16}", os.urandom(8 << 10), {"Authorization": "Bearer " + other})
            connection.getresponse().read()
            time.sleep(max(0, began + number / 200 - time.time()))
        print(f"{TOPICS * SHARDS} shards. For 49 MB of appends, east-1 wrote {written_mb(dev) - before:.0f} MB.")
        time.sleep(2)
        kept, start, page = 0, "start=oldest", {"at_end": False}
        while not page["at_end"]:
            status, page = dev.http("east-1", "GET", "/v1/read?shards=0-15&" + start, token=other)
            assert status == 200, page
            kept, start = kept + sum(len(entry["data_base64"]) * 3 // 4 for entry in page["entries"]), "bookmark=" + page["bookmark"]
        print(f"{kept >> 20} MiB of entries are left, with retain_bytes of {RETAIN_MIB} MiB. Memory:", [megabytes(dev.pid(node)) for node in dev.nodes], "MB")
        return kept >> 20 < RETAIN_MIB * 3 // 4
