"""Each request of the three ports, as a function of how many times its growing part is repeated.

A request with several such parts is listed once for each. The granted token has shards 0 to 7, the topic `own`, and the group and
snapshot `mine`.
"""
import gzip
import json
import struct

from aiokafka.record.util import calc_crc32c
from secure_kafka import array, record, string, unsigned


def numbers(*values): return b"".join(map(unsigned, values))
def sized(data): return unsigned(len(data)) + data
def times(n, item): return unsigned(n) + item * n
def each(n, item): return unsigned(n) + b"".join(map(item, range(n)))
def name(number): return f"{number:x}"


def native_append(body, seen=b"\0", placed=b"\0", sequence=0):
    return numbers(2, 0, 7, 1, sequence, 0) + bytes(6) + body + seen + bytes(4) + placed + bytes(2)


def atomic(shards=b"\2\0\1", tagging=b"\0", data=b"x", **more):
    return native_append(b"\1" + shards + b"\0" + tagging + sized(data), sequence=1, **more)


def new_topic(topic=b"own", configs=b"\0", group_topics=b"\0"):
    return numbers(13, 1) + sized(topic) + numbers(4, 0, 0) + configs + group_topics + bytes(2)


def only(n): return b"\1" + times(n, b"\0")


NATIVE = {
    "Ping": lambda n: numbers(0, 1),
    "Echo": lambda n: numbers(1, 1),
    "Append, bytes": lambda n: native_append(b"\0" + sized(b"\0" + sized(bytes(n)))),
    "Append, entries": lambda n: native_append(b"\0" + sized(b"\0\1\0" * n)),
    "Append, commits seen": lambda n: native_append(b"\0" + sized(b"\0\1\0"), seen=times(n, b"\0\1\1\1")),
    "Append, atomic bytes": lambda n: atomic(each(8, unsigned), data=bytes(n)),
    "Append, atomic shards": lambda n: atomic(times(n, b"\0")),
    "Append, tags": lambda n: atomic(tagging=b"\1" + each(n, lambda it: numbers(0, it)) + b"\0"),
    "Append, guards": lambda n: atomic(tagging=b"\1\0" + each(n, lambda it: numbers(0, it, 0, 0))),
    "Append, placements": lambda n: atomic(placed=each(n, lambda it: numbers(0, it))),
    "Fence": lambda n: numbers(3, 1, 0, 7, 1),
    "Read": lambda n: numbers(4, 1, 1, 0, 0) + only(n) + bytes(8) + numbers(2**64 - 1, 2**64 - 1, 2**32 - 1, 2**32 - 1, 1),
    "Subscribe, shards": lambda n: numbers(5, 1, 1, 1, 0, 0, 0) + only(n) + numbers(0, 2**32 - 1, 640),
    "Subscribe, changes": lambda n: numbers(5, 1, 1) + times(n, bytes(3) + only(1)) + numbers(0, 2**32 - 1, 640),
    "Subscribe, removals": lambda n: numbers(5, 1, 1) + times(n, b"\0\0\1" + only(1)) + numbers(0, 2**32 - 1, 640),
    "Cancel": lambda n: numbers(6, 1, 0),
    "AdvanceClock": lambda n: numbers(7, 0, 0, 0),
    "End": lambda n: numbers(8, 1, 0) + only(n),
    "Report": lambda n: numbers(9, 1, 1, 0),
    "Admin": lambda n: numbers(10, 1, 5),
    "Verify": lambda n: numbers(11, 1) + bytes(6),
    "Topics": lambda n: numbers(12, 1, 0, 2**32 - 1),
    "CreateTopic, name": lambda n: new_topic(b"x" * n),
    "CreateTopic, configs": lambda n: new_topic(configs=each(n, lambda it: sized(b"%06x" % it) + b"\0")),
    "CreateTopic, a group's topics": lambda n: new_topic(group_topics=each(n, unsigned)),
    "ChangeTopic": lambda n: numbers(14, 1, 1, 0, 0) + each(n, lambda it: sized(b"%06x" % it) + b"\0"),
    "Trim, cutoffs": lambda n: numbers(15, 1, 0) + times(n, b"\1\0\0\0") + b"\0",
    "Trim, shards": lambda n: numbers(15, 1, 0, 1) + times(n, b"\0") + bytes(3),
    "Trim, commits seen": lambda n: numbers(15, 1, 0, 0) + times(n, b"\0\1\1\1"),
    "Cutoffs": lambda n: numbers(16, 1, 0, 0) + only(n),
    "SetSettings": lambda n: numbers(17, 1, 1, 0, 0, 1) + sized(b"x" * n) + b"\0",
    "MarkBucket": lambda n: numbers(18, 1),
    "DeleteTopic": lambda n: numbers(19, 1, 1),
    "ResizeTopic": lambda n: numbers(20, 1, 1, 1024),
    "LoosenKeys": lambda n: numbers(21, 1, 0, 2**32 - 1),
    "Count": lambda n: numbers(22, 1, 0, 0) + times(n, b"\0") + numbers(1, 0, 1),
    "Clocks": lambda n: numbers(23, 1),
    "OpenEpoch": lambda n: numbers(24, 0),
    "ClaimName": lambda n: numbers(25, 1, 7) + times(n, b"\0\7") + bytes(2),
}


def int32(*values): return struct.pack(f">{len(values)}i", *values)
def blob(data): return int32(len(data)) + data
def named(n, rest=b""): return array(string(name(it)) + rest for it in range(n))
def partitions(n, rest): return array([string("own") + array(int32(it % 4) + rest for it in range(n))])


def batch(records, count=1, codec=0):
    summed = struct.pack(">hiqqqhii", codec, count - 1, 1, 1, -1, -1, -1, count) + (gzip.compress(records, 1) if codec else records)
    return blob(struct.pack(">qiibI", 0, len(summed) + 9, -1, 2, calc_crc32c(summed)) + summed)


def produce(n, data): return 0, 3, struct.pack(">hhi", -1, -1, 30_000) + partitions(n, data)
def records(n, value): return b"".join(record(value, it) for it in range(n))
def fetch(topics): return 1, 4, int32(-1, 0, 0, 2**31 - 1) + b"\0" + topics
def commit(topics): return 8, 2, string("mine") + int32(-1) + string("") + bytes(8) + topics
def join(protocols): return 11, 4, string("mine") + int32(6000, 6000) + string("") + string("consumer") + protocols


# Each gives the request's key, its version and its body.
KAFKA = {
    "Produce, bytes": lambda n: produce(n, batch(record(bytes(1_000_000)))),
    "Produce, batches": lambda n: produce(n, batch(record(b""))),
    "Produce, records": lambda n: produce(n, batch(records(100_000, b""), 100_000)),
    "Produce, compressed": lambda n: produce(min(n, 4), batch(records(60, bytes(1_000_000)), 60, codec=1)),
    "Fetch, partitions": lambda n: fetch(partitions(n, bytes(8) + int32(2**31 - 1))),
    "Fetch, topics": lambda n: fetch(named(n, array([bytes(12) + int32(2**31 - 1)]))),
    "ListOffsets, ends": lambda n: (2, 1, int32(-1) + partitions(n, struct.pack(">q", -1))),
    "ListOffsets, times": lambda n: (2, 1, int32(-1) + array([string("own") + array(struct.pack(">iq", it % 4, it) for it in range(n))])),
    "ListOffsets, topics": lambda n: (2, 1, int32(-1) + named(n, array([bytes(12)]))),
    "Metadata, topics": lambda n: (3, 1, named(n)),
    "Metadata, one topic": lambda n: (3, 1, array([string("wide")] * n)),
    "OffsetCommit, partitions": lambda n: commit(partitions(n, bytes(10))),
    "OffsetCommit, topics": lambda n: commit(named(n, array([bytes(14)]))),
    "OffsetFetch, partitions": lambda n: (9, 1, string("mine") + array([string("own") + array(map(int32, range(n)))])),
    "OffsetFetch, topics": lambda n: (9, 1, string("mine") + named(n, array([bytes(4)]))),
    "FindCoordinator": lambda n: (10, 0, string("x" * min(n, 32767))),
    "JoinGroup, protocols": lambda n: join(named(n, blob(b""))),
    "JoinGroup, topics": lambda n: join(array([string("range") + blob(bytes(2) + named(n) + bytes(4))])),
    "Heartbeat": lambda n: (12, 0, string("mine") + int32(1) + string("x" * min(n, 32767))),
    "LeaveGroup": lambda n: (13, 3, string("mine") + named(n, b"\xff\xff")),
    "SyncGroup": lambda n: (14, 0, string("mine") + int32(1) + string("0") + named(n, blob(b""))),
    "DescribeGroups": lambda n: (15, 0, named(n)),
    "ListGroups": lambda n: (16, 0, b""),
    "ApiVersions": lambda n: (18, 3, b"\0" + unsigned(n + 1) + b"x" * n + b"\2x\0"),
    "CreateTopics, topics": lambda n: (19, 2, named(n, struct.pack(">ihii", 4, -1, 0, 0)) + int32(5000) + b"\0"),
    "CreateTopics, one topic": lambda n: (19, 2, array([string("own") + struct.pack(">ihii", 4, -1, 0, 0)] * n) + int32(5000) + b"\0"),
    "CreateTopics, configs": lambda n: (19, 2, array([string("own") + struct.pack(">ihi", 4, -1, 0) + named(n, string(""))]) + bytes(5)),
    "DeleteTopics": lambda n: (20, 1, named(n) + int32(5000)),
    "DeleteRecords": lambda n: (21, 0, partitions(n, bytes(8)) + int32(5000)),
    "InitProducerId": lambda n: (22, 0, struct.pack(">hi", -1, 0)),
    "DescribeConfigs, topics": lambda n: (32, 1, array(b"\2" + string(name(it)) + int32(-1) for it in range(n)) + b"\1"),
    "DescribeConfigs, brokers": lambda n: (32, 1, array(b"\4" + string(name(it)) + int32(-1) for it in range(n)) + b"\1"),
    "DescribeConfigs, keys": lambda n: (32, 1, array([b"\2" + string("own") + named(n)]) + b"\1"),
    "CreatePartitions": lambda n: (37, 0, array([string("own") + int32(4, -1)] * n) + int32(5000) + b"\0"),
    "DeleteGroups, groups": lambda n: (42, 0, named(n)),
    "DeleteGroups, one group": lambda n: (42, 0, array([string("mine")] * n)),
    "IncrementalAlterConfigs, topics": lambda n: (44, 0, array([b"\2" + string("own") + int32(0)] * n) + b"\0"),
    "IncrementalAlterConfigs, keys": lambda n: (44, 0, array([b"\2" + string("own") + named(n, b"\0" + string(""))]) + b"\0"),
}


def json_lines(n, entry): return (json.dumps(entry, separators=(",", ":")).encode() + b"\n") * n


def http_requests(description, bookmark):
    """Each gives a method, a path and a body. They are made from /openapi.json, so a new path cannot be left out."""
    def resolve(parameter):
        return description["components"]["parameters"][parameter["$ref"].rsplit("/", 1)[1]] if "$ref" in parameter else parameter

    plain = {"topic": "own", "before": bookmark, "to": "oldest", "stamp": "1.0.0.0", "retain": "forever", "batch": "1", "limit": "10000"}
    repeated = {"shards": "0-7,own/0-3,", "topic": "own,", "bookmarks": bookmark + ",", "tag": "a&tag=", "guard": "a&guard=",
                "header": "a:b&header=", "key": "a&key="}
    requests = {}
    for template, methods in description["paths"].items():
        path = template.replace("{name}", "own" if "topics" in template else "mine").replace("{member}", "1")
        for method in methods.keys() - {"parameters"}:
            query = [it["name"] for it in map(resolve, methods[method].get("parameters", [])) if it["in"] == "query"]
            target = path.replace("own", "absent") if method == "delete" else path
            for long in [it for it in query if it in [*repeated, "context", "bookmark"]] or [None]:
                def make(n, method=method, target=target, query=query, long=long):
                    values = {it: plain[it] for it in query if it in plain and (it, long) != ("topic", "shards")}
                    values |= {long: (repeated.get(long, "x") * n).rstrip(",")} if long else {}
                    return method.upper(), target + "?" + "&".join(f"{key}={value}" for key, value in values.items()), b""
                requests[f"{method.upper()} {template}" + (f", {long}" if long else "")] = make
    batches = "/v1/append/batch?shards=0"
    return requests | {
        "POST /v1/append, body": lambda n: ("POST", "/v1/append?shards=0-7", bytes(n)),
        "POST /v1/append/batch, entries": lambda n: ("POST", batches, json_lines(n, {"data": "x" * 300})),
        "POST /v1/append/batch, atomic entries": lambda n: ("POST", batches + "-7", json_lines(n, {"data": ""})),
        "POST /v1/append/batch, headers": lambda n: ("POST", batches, json_lines(1, {"data": "", "raw_headers": [{"name": ""}] * n})),
        "POST /v1/append/batch, no entry": lambda n: ("POST", batches, b'["' + b"\x7f" * n + b'"]'),
        "PUT /v1/snapshots/{name}, body": lambda n: ("PUT", f"/v1/snapshots/mine?bookmark={bookmark}", bytes(n)),
        "GET /v1/snapshots/{name}/data, large": lambda n: ("GET", "/v1/snapshots/mine/data", b""),
        "GET /v1/read, large": lambda n: ("GET", "/v1/read?shards=0-7&start=oldest&limit=10000", b""),
        "GET /v1/read, last": lambda n: ("GET", "/v1/read?shards=0-7&last=100000&limit=10000", b""),
        "GET /v1/follow, large": lambda n: ("GET", "/v1/follow?shards=0-7&start=oldest", b""),
    }
