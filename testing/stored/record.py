"""Stores some of everything in two regions, and kills their nodes in a split, with a backlog on each side.

Everything is stored twice: once so that it ends in packs and checkpoints, and once so that it is only in the newest records.
"""

import json
import random
import time

from cluster import BUCKET, NUMBERED, OTHER, REGIONS, Cluster, brief, need, until
from contents import EVERY_SHARD, GROUPS, KEYS, RIVAL_COUNTS, TOPICS, UNTRIMMED, kept, list_topics, shard_for, shards_of


class Maker:
    """Stores things, and notes what was sent. The recorded answers must agree with that."""

    def __init__(self, cluster):
        self.c, self.sent, self.random = cluster, {}, random.Random(1)
        self.told = {
            "bookmarks": [],
            "keys": [],
            "guards": [],
            "contexts": [],
            "committed": {name: [] for name in GROUPS},
            "trimmed": {region: {} for region in REGIONS},
            "backlog": {},
            "rival_counts": dict(RIVAL_COUNTS),
        }

    def note(self, region, stamp, shards, data, key=None, headers=None):
        self.sent[stamp] = {
            "stamp": stamp,
            "origin": region,
            "shards": sorted(shards),
            "key": key,
            "headers": headers or {},
            "data": brief(data),
        }
        return stamp

    def append(self, region, shards, data, **more):
        answer = self.c.post(region, "/v1/append", data, shards=",".join(shards), **more)
        self.note(region, answer["stamp"], shards, data)
        return answer

    def lines(self, region, shards, label, count, *flags):
        lines = [f"{label} {n} {'filler ' * 20}".encode() for n in range(count)]
        for line in self.c.out(
            region, "append", "--shard", ",".join(shards), "--json", *flags, input=b"\n".join(lines) + b"\n"
        ).splitlines():
            self.note(region, json.loads(line)["stamp"], shards, lines[json.loads(line)["line"] - 1])

    def topics(self, label):
        for region in REGIONS:
            for topic in ("orders", "rival", "ledger", "scratch"):
                for key in KEYS:
                    data = f"{label} {topic} {key}".encode()
                    answer = self.c.post(
                        region, "/v1/append", data, headers={"Sennit-Header": f"trace={label}"}, topic=topic, key=key
                    )
                    self.note(region, answer["stamp"], [shard_for(self.told, region, topic, key)], data, key, {"trace": label})
            stamp = self.c.out(
                region, "append", "--topic", "orders,scratch", "--key", "alice", "--header", "a=1", "--header", "b=é", label
            )
            self.note(
                region,
                stamp,
                [shard_for(self.told, region, it, "alice") for it in ("orders", "scratch")],
                label.encode(),
                "alice",
                {"a": "1", "b": "é"},
            )
        self.c.exchange(EVERY_SHARD)

    def entries(self, region, label):
        c, told = self.c, self.told
        self.lines(region, ["0"], f"{label} plain", 100)
        self.lines(region, ["1", "2", "7"], f"{label} atomic", 10)
        self.lines(region, ["3"], f"{label} named", 5, "--writer", "importer")
        for data in (b"", b"\xff\x00\n\xfe", self.random.randbytes(5000) * 4):
            self.append(region, ["4"], data)
        self.keys(region, label)
        before = c.mark(region, ["6"])["text"]
        answer = self.append(region, ["6"], b"tagged", tag=label, unless_changed=before)
        told["guards"].append(
            {"region": region, "tag": label, "stamp": answer["stamp"], "before": before, "after": c.mark(region, ["6"])["text"]}
        )
        told["contexts"].append(self.append(OTHER[region], ["2"], b"a reply", context=answer["context"])["context"])

    def keys(self, region, label):
        c = self.c
        for shards, token in ((["5"], None), (["5", "6"], self.told["token"])):
            name, minted = f"{label}-{len(shards)}", c.post(region, "/v1/keys", token=token)["key"]
            # Each as it is sent now, and as a later release takes it. One that 0.3 minted names no token, and is refused.
            if is_0_3(c):
                forms = [(name, f"undated:{name}", False), (minted, minted, True)]
            else:
                forms = [(key, key, False) for key in (f"undated:{name}", minted, c.out(region, "new-key", token=token))]
            for sent, key, is_refused in forms:
                data = f"{label} keyed {shards}"
                stamp = self.append(region, shards, data.encode(), headers={"Idempotency-Key": sent}, token=token)["stamp"]
                self.told["keys"].append(
                    {
                        "region": region,
                        "key": key,
                        "token": token,
                        "shards": shards,
                        "data": data,
                        "stamp": stamp,
                        "is_refused": is_refused,
                    }
                )

    def groups(self, label):
        c, committed = self.c, self.told["committed"]
        member = "/v1/groups/billing/members/" + c.post("east", "/v1/groups/billing/members", topic="orders")["member"]
        batch = until(lambda: (it := c.post("east", f"{member}/read", limit=5))["entries"] and it, "a batch")
        stamp = c.post("east", f"{member}/commit", label.encode(), batch=batch["batch"], topic="results")["stamp"]
        c.http("east", "DELETE", member)
        self.sent[stamp] = {"stamp": stamp, "origin": "east", "shards": ["_group.billing/0", "results/0"], "data": label}
        committed["billing"] += [it["stamp"] for it in batch["entries"]]
        for name in ("moving", "rivals"):
            topic, region, _ = GROUPS[name]
            committed[name] += [it["stamp"] for it in c.entries(region, "--topic", topic, "--group", name)]

    def trims(self, label):
        """A trim behind a snapshot in both regions, and a plain one of a single shard in east alone."""
        c, told = self.c, self.told
        mark, data = c.mark("east", shards_of("ledger")), self.random.randbytes(1000) * (1200 if label == "packed" else 3)
        c.out("east", "snapshot", "save", "balances", "--bookmark", c.file(mark["text"]), input=data)
        told.setdefault("snapshots", {})["balances"] = {**mark, "data": brief(data)}
        if label == "packed":
            c.out(
                "far", "snapshot", "save", "large", "--bookmark", c.file((whole := c.mark("far", NUMBERED))["text"]), input=data
            )
            told["snapshots"]["large"] = {**whole, "data": brief(data)}
        until(lambda: c.run("far", "snapshot", "load", "balances").stdout == data, "the snapshot in far")
        for region in REGIONS:
            c.out(region, "snapshot", "trim", "balances", "--topic", "ledger")
            told["trimmed"][region].update(
                {shard: told["trimmed"][region].get(shard, []) + mark["had"] for shard in mark["shards"]}
            )
        shard = f"scratch/{int(label != 'packed')}"
        mark = c.mark("east", [shard])
        c.out("east", "trim", "--shard", shard, "--before", c.file(mark["text"]))
        told["trimmed"]["east"][shard] = mark["had"]

    def round(self, label):
        for region in REGIONS:
            self.entries(region, label)
        self.topics(f"{label}-1")
        for region in REGIONS:
            page = self.c.http(region, "GET", "/v1/read", shards="0-7", limit=37 + len(self.sent) // 3)[1]
            midway = {"shards": NUMBERED, "text": page["bookmark"], "had": [it["stamp"] for it in page["entries"]]}
            self.told["bookmarks"] += [self.c.mark(region, UNTRIMMED), midway]
        self.groups(label)
        self.trims(label)
        self.topics(f"{label}-2")


def is_0_3(c):
    return c.out(None, "--version").startswith("sennit 0.3")


def formats(c):
    return sorted({node["version"] for node in c.status()["nodes"]})


def configure(c, compact_after, key_window):
    c.configure(f'[storage]\ncompact_after = "{compact_after}"\n[tuning]\nupload_after = "2s"\nkey_window = "{key_window}"\n')


def record(top, first, second):
    """Runs one program and then the other, with no `finalize`. Returns what clients were told."""
    for region in REGIONS:
        (top / f"bucket-{region}").mkdir(parents=True)
    with Cluster(first, top) as c:
        maker = Maker(c)
        told = maker.told
        shape = ("--regions", "east,far", "--nodes", 3, "--lanes", 4, "--shards", len(NUMBERED))
        c.dev(*shape, "--bucket", BUCKET)
        configure(c, "2s", "10m")
        told.update(
            made=time.time(),
            formats=formats(c),
            revoked=c.out(None, "token", "add", "gone", "--read", "all"),
            token=c.out(None, "token", "add", "billing", "--append", "5-6", "--read", "orders"),
        )
        c.out(None, "token", "revoke", "gone")
        for topic in TOPICS.keys() - {"rival"}:
            c.out(
                "east",
                "topic",
                "create",
                topic,
                "--shards",
                TOPICS[topic],
                "--retain",
                {"ledger": "forever", "results": "3650d"}.get(topic, "default"),
            )
        c.out(None, "fault", "split", *REGIONS)
        for region in REGIONS:
            c.out(region, "topic", "create", "rival", "--shards", RIVAL_COUNTS[region])
            for key in KEYS:
                maker.note(
                    region,
                    c.out(region, "append", "--topic", "rival", "--key", key, "apart"),
                    [shard_for(told, region, "rival", key)],
                    b"apart",
                    key,
                )
        c.out(None, "fault", "heal")
        c.wait(lambda: all(it["settled"] for region in REGIONS for it in list_topics(c, region).values()), "settled topics")
        c.wait(
            lambda: all(
                c.http(region, "GET", "/v1/topics", token=told["token"], node=n)[0] == 200 for region in REGIONS for n in range(3)
            ),
            "the token",
        )

        if is_0_3(c):
            # That release moves a region's keys when its count is raised.
            told["rival_counts"]["east"] = TOPICS["rival"]
            configure(c, "2s", "10m")  # Its HTTP servers would go on for a while with the count that they had looked up.

        maker.round("packed")
        time.sleep(8)
        for kind in ("*.pack", "*.part"):  # A part is a frozen run of idempotency keys.
            c.wait(lambda kind=kind: all(list(data.glob(kind)) for data in c.dir.glob("*/data")), f"{kind} on every node")
        c.uploaded()
        if second != first:
            c.stop()
            c.program = second
            c.dev(*shape)
        configure(c, "1h", "30days")
        maker.round("logged")
        c.uploaded()
        c.healthy()

        c.out(None, "fault", "split", *REGIONS)
        for region in REGIONS:
            answers = [maker.append(region, shards, b"backlog") for shards in (["0"], ["1", "2"], ["3"])]
            told["backlog"][region] = {"stamps": [it["stamp"] for it in answers], "context": answers[-1]["context"]}
        told["topics"] = {region: list_topics(c, region) for region in REGIONS}
        told["order"] = {region: c.read(region, EVERY_SHARD, "--from", "oldest") for region in REGIONS}
        for region, order in told["order"].items():
            need({name: it["shards"] for name, it in told["topics"][region].items()} == TOPICS, f"{region} has other topics")
            due = kept(
                [it for it in maker.sent.values() if it["stamp"] not in told["backlog"][OTHER[region]]["stamps"]],
                EVERY_SHARD,
                told["trimmed"][region],
            )
            need(
                sorted(it["stamp"] for it in order) == sorted(it["stamp"] for it in due),
                f"{region} does not have just what was sent",
            )
            for it in order:
                need(it == {**it, **maker.sent[it["stamp"]]}, f"{it} was sent as {maker.sent[it['stamp']]}")
        time.sleep(3)
        c.uploaded()
        need(formats(c) == told["formats"], "the format has changed, though the upgrade was not finalized")
        c.kill_nodes()
    return told
