"""What the main cluster of a recording holds, and where each entry belongs."""

import json

from cluster import NUMBERED
from wire import crc32c

TOPICS = {"orders": 4, "rival": 6, "ledger": 2, "scratch": 2, "results": 1}
RIVAL_COUNTS = {"east": 4, "far": 6}
KEYS = ["alice", "account-17", "123456789", "ключ", *(f"k{n}" for n in range(8))]
# The topic of each, the region that it commits in, and the one that it resumes in.
GROUPS = {"billing": ("orders", "east", "east"), "moving": ("orders", "east", "far"), "rivals": ("rival", "far", "far")}


def shards_of(*topics):
    return [f"{topic}/{n}" for topic in topics for n in range(TOPICS[topic])]


UNTRIMMED = NUMBERED + shards_of("orders", "rival", "results")
EVERY_SHARD = NUMBERED + shards_of(*TOPICS)


def on(shards, entries):
    return [it for it in entries if set(it["shards"]) & set(shards)]


def murmur2(data):
    """MurmurHash2 with Kafka's seed, and the top bit cleared."""

    def mix(word):
        return word * 0x5BD1E995 & 0xFFFFFFFF

    state, whole = 0x9747B28C ^ len(data), len(data) // 4 * 4
    for start in range(0, whole, 4):
        word = mix(int.from_bytes(data[start : start + 4], "little"))
        state = mix(state) ^ mix(word ^ word >> 24)
    if data[whole:]:
        state = mix(state ^ int.from_bytes(data[whole:], "little"))
    state = mix(state ^ state >> 13)
    return (state ^ state >> 15) & 0x7FFFFFFF


def shard_for(told, region, topic, key):
    key_hash = murmur2 if min(told["formats"]) >= 6 else crc32c
    count = told["rival_counts"][region] if topic == "rival" else TOPICS[topic]
    return f"{topic}/{key_hash(key.encode()) % count}"


def list_topics(c, region):
    topics = map(json.loads, c.out(region, "topic", "list", "--json").splitlines())
    return {it["name"]: {field: it.get(field) for field in ("shards", "retain", "settled")} for it in topics}


def kept(entries, shards, trimmed):
    """Those that a trim has left on any of these shards."""
    return [it for it in entries if any(shard in shards and it["stamp"] not in trimmed.get(shard, ()) for shard in it["shards"])]
