"""What the main cluster of a recording holds, and where each entry belongs."""

import json

from cluster import NUMBERED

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


def home_of(key, count):
    """CRC-32C, as TOPICS.md gives it."""
    crc = 0xFFFFFFFF
    for byte in key.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return (crc ^ 0xFFFFFFFF) % count


def shard_for(told, region, topic, key):
    return f"{topic}/{home_of(key, told['rival_counts'][region] if topic == 'rival' else TOPICS[topic])}"


def list_topics(c, region):
    topics = map(json.loads, c.out(region, "topic", "list", "--json").splitlines())
    return {it["name"]: {field: it.get(field) for field in ("shards", "retain", "settled")} for it in topics}


def kept(entries, shards, trimmed):
    """Those that a trim has left on any of these shards."""
    return [it for it in entries if any(shard in shards and it["stamp"] not in trimmed.get(shard, ()) for shard in it["shards"])]
