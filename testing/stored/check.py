"""Asks a program for all that record.py stored.

It first opens the disks with the regions apart and no bucket, so that neither can make up for what has become unreadable.
"""

import contextlib
import json
import re
import shutil
import signal
import time

from cluster import NUMBERED, OTHER, REGIONS, Broken, Cluster, brief, entry_of, need, until
from contents import EVERY_SHARD, GROUPS, KEYS, kept, list_topics, on, shard_for, shards_of


def by_stamp(entries):
    return sorted(entries, key=lambda it: it["stamp"])


def since(when, entries):
    return [it for it in entries if it["time"] >= when]


class Checker:
    def __init__(self, program, told):
        self.program, self.told, self.count, self.failures = program, told, 0, 0

    def begin(self, stage):
        print(f"{stage}…", flush=True)

    def same(self, what, got, due):
        self.count += 1
        if got == due:
            return
        self.failures += 1
        if isinstance(got, list) and isinstance(due, list):
            n = next((n for n, (a, b) in enumerate(zip(got, due, strict=False)) if a != b), min(len(got), len(due)))
            what, got, due = f"{what} ({len(got)} for {len(due)}, the first difference at {n})", got[n : n + 1], due[n : n + 1]
        print(f"  BROKEN {what}: got {str(got)[:300]}, not {str(due)[:300]}", flush=True)

    def backlog(self, origin):
        return [it for it in self.told["order"][origin] if it["stamp"] in self.told["backlog"][origin]["stamps"]]

    def reads(self, c, region, order, trimmed):
        """All that can be asked without changing anything. `order` has what the region should give."""
        told = self.told

        def same(what, got, due):
            self.same(f"{region}: {what}", got, due)

        def after(mark):
            return [it for it in kept(order, mark["shards"], trimmed) if it["stamp"] not in mark["had"]]

        same("the whole order", c.read(region, EVERY_SHARD, "--from", "oldest"), order)
        for shard in EVERY_SHARD:
            same(f"shard {shard}", c.read(region, [shard]), "trimmed" if shard in trimmed else on([shard], order))
        for shard in trimmed:
            same(f"what is left of {shard}", c.read(region, [shard], "--from", "oldest"), kept(order, [shard], trimmed))
        numbered = on(NUMBERED, order)
        page = c.http(region, "GET", "/v1/read", shards="0-7", limit=10_000)[1]
        same("a read over HTTP", [entry_of(json.dumps(it)) for it in page.get("entries", [])], numbered)
        same("the last 20", c.read(region, NUMBERED, "--last", 20), numbered[-20:])
        self.filters(c, region, order)
        for guard in told["guards"]:
            if guard["region"] == region:
                at = [it["stamp"] for it in numbered].index(guard["stamp"])
                same("a read from a stamp", c.read(region, NUMBERED, "--from", guard["stamp"]), numbered[at:])
                when = numbered[at]["time"]
                same("a read from a time", since(when, c.read(region, ["0"], "--from", when)), since(when, on(["0"], order)))
        for n, mark in enumerate(told["bookmarks"]):
            same(f"bookmark {n}", c.read(region, mark["shards"], "--bookmark", c.file(mark["text"])), after(mark))
        for name, snapshot in told["snapshots"].items():
            file = c.file()
            same(
                f"the snapshot {name}",
                brief(c.run(region, "snapshot", "load", name, "--bookmark", file).stdout),
                snapshot["data"],
            )
            same(f"a read after the snapshot {name}", c.read(region, snapshot["shards"], "--bookmark", file), after(snapshot))
        for context in told["contexts"]:
            same("a read with a context", c.read(region, ["2"], "--context", c.file(context)), on(["2"], order))
        with contextlib.suppress(Broken):
            until(lambda: list_topics(c, region) == told["topics"][region], "the topics to settle", 15)
        same("the topics", list_topics(c, region), told["topics"][region])
        for topic in ("orders", "rival"):
            same(
                f"the shards of {topic}'s keys",
                [json.loads(c.out(region, "topic", "describe", topic, "--key", key, "--json"))["key_shard"] for key in KEYS],
                [shard_for(self.told, region, topic, key) for key in KEYS],
            )

    def only(self, c, region, key, *flags):
        """The stamps that a filtered read of the key gives, and then "refused" if it stops at an older entry."""
        result = c.run(region, "read", "--json", "--topic", "orders", "--key", key, *flags)
        stamps = [entry_of(line)["stamp"] for line in result.stdout.splitlines()]
        is_refused = result.returncode == 1 and b"from before release 0.7" in result.stderr
        need(is_refused or result.returncode == 0, f"a filtered read in {region}: {result.stderr.decode()[-400:].strip()}")
        return stamps + ["refused"] * is_refused

    def filters(self, c, region, order):
        """Before format 8 an entry could name a key and not record it, so a filter may pass over only newer ones."""
        old = {it["stamp"] for entries in self.told["order"].values() for it in entries if max(self.told["formats"]) < 8}
        for key in KEYS[:4]:
            entries = on([shard_for(self.told, region, "orders", key)], order)
            due = [it["stamp"] if it["key"] == key else "refused" for it in entries if it["key"] == key or it["stamp"] in old]
            self.same(f"{region}: the latest of {key}", self.only(c, region, key, "--last", 1), due[-1:])
            due = due[: due.index("refused") + 1] if "refused" in due else due
            self.same(f"{region}: only {key}", self.only(c, region, key, "--only"), due)

    def keys(self, c, orders):
        """A reader of a key gets its entries by every count of shards that any region has had."""
        for region, order in orders.items():
            for key in KEYS:
                got = [it for it in c.entries(region, "--topic", "rival", "--key", key) if it["key"] == key]
                self.same(
                    f"{region}: the entries of {key}", got, [it for it in on(shards_of("rival"), order) if it["key"] == key]
                )

    def groups(self, c, orders):
        for name, (topic, _, region) in GROUPS.items():
            got = c.entries(region, "--topic", topic, "--group", name)
            due = [it for it in orders[region] if it["stamp"] not in self.told["committed"][name]]
            for shard in shards_of(topic):
                self.same(f"the group {name} resumes {shard}", on([shard], got), on([shard], due))
            self.same(f"the group {name} commits", c.entries(region, "--topic", topic, "--group", name), [])

    def tokens(self, c, region):
        def status(token, method, path, **query):
            return c.http(region, method, path, token=self.told[token], **query)[0]

        self.same(
            f"{region}: the token's grants, and the revoked one",
            (
                status("token", "GET", "/v1/read", topic="orders"),
                status("token", "GET", "/v1/read", shards=0),
                status("token", "POST", "/v1/append", shards=0),
                status("revoked", "GET", "/v1/read", shards=0),
            ),
            (200, 403, 403, 401),
        )

    def retries(self, c):
        """Keys were promised for 30 days. After that, "too old" is right too. The reads that follow show that nothing was appended."""
        may_forget = time.time() > self.told["made"] + 30 * 86400
        for it in self.told["keys"]:
            for data, due in ((it["data"], (200, it["stamp"])), ("another entry", (422, None))):
                status, answer = c.http(
                    it["region"],
                    "POST",
                    "/v1/append",
                    data.encode(),
                    {"Idempotency-Key": it["key"]},
                    it["token"],
                    shards=",".join(it["shards"]),
                )
                got = status, answer["stamp"] if status == 200 else None
                due = (400, None) if it["is_refused"] else due
                self.same(
                    f"{it['region']}: {data!r} under a stored key", got, (410, None) if may_forget and status == 410 else due
                )

    def guarded(self, c, guard, mark):
        return c.http(guard["region"], "POST", "/v1/append", b"guarded", shards=6, tag=guard["tag"], unless_changed=guard[mark])

    def damage(self, c):
        for region in REGIONS:
            for n, node in enumerate(c.nodes(region)):
                found = re.findall(r"^sennit_disk_damage_total\S* (\S+)", c.http(region, "GET", "/metrics", node=n)[1], re.M)
                self.same(f"the damage that {node['name']} found on its disk", tuple(map(float, found)), (0,))

    def writes(self, c, orders):
        """Appends to the old cluster, and returns the new orders."""
        new = {}
        c.entries("east", "--topic", "orders", "--key", KEYS[0], "--bookmark", file := c.file())
        upgrade = file.read_text()
        for guard in self.told["guards"]:
            status, answer = self.guarded(c, guard, "after")
            self.same("a guard from after the tag", status, 200)
            new.update({answer["stamp"]: ["6"]} if status == 200 else {})
        for region in REGIONS:
            new[
                c.post(region, "/v1/append", b"new", shards="1,2", context=self.told["backlog"][OTHER[region]]["context"])[
                    "stamp"
                ]
            ] = ["1", "2"]
            new[c.out(region, "append", "--shard", 3, "--writer", "importer", "new")] = ["3"]
            new[c.out(region, "append", "--shard", 5, "new", token=self.told["token"])] = ["5"]
            for topic in ("orders", "rival"):
                new.update(
                    {
                        c.post(region, "/v1/append", b"new", topic=topic, key=key)["stamp"]: [
                            shard_for(self.told, region, topic, key)
                        ]
                        for key in KEYS
                    }
                )
        c.exchange(EVERY_SHARD)
        now = {region: c.read(region, EVERY_SHARD, "--from", "oldest") for region in REGIONS}
        self.same(
            "a filtered read from after the old entries",
            self.only(c, "east", KEYS[0], "--only", "--bookmark", c.file(upgrade)),
            [it["stamp"] for it in on(shards_of("orders"), now["east"]) if it["stamp"] in new and it["key"] == KEYS[0]],
        )
        for region, old in orders.items():
            self.same(f"{region}: old entries stay first", now[region][: len(old)], old)
            self.same(
                f"{region}: new entries and their shards",
                sorted((it["stamp"], it["shards"]) for it in now[region][len(old) :]),
                sorted(new.items()),
            )
        return now

    def run_restore(self, top, bucket, name):
        """Makes the cluster `name`, and returns whether that worked."""
        made = Cluster(self.program, top, name).restore(bucket, REGIONS)
        self.same("restore", made.stderr[-290:] if made.returncode else "success", "success")
        return made.returncode == 0

    def restore(self, top, bucket, source, orders):
        """Every region gets the source's entries and trims, in its own order."""
        self.begin(f"restoring {bucket}")
        name, trimmed = f"from-{bucket}", self.told["trimmed"][source]
        if not self.run_restore(top, bucket, name):
            return
        with Cluster(self.program, top, name) as c:
            c.start()
            c.healthy()
            stamps = {it["stamp"] for it in orders[source]}
            for region in REGIONS:
                # What only this region had trimmed comes back, and its place in this region's order was not recorded.
                got, known = (
                    c.read(region, EVERY_SHARD, "--from", "oldest"),
                    [it for it in orders[region] if it["stamp"] in stamps],
                )
                self.same(f"{region}: the restored entries", by_stamp(got), by_stamp(orders[source]))
                self.same(f"{region}: their order", [it for it in got if it in known], known)
                self.reads(c, region, got, trimmed)
            if bucket.startswith("stored"):
                self.groups(c, orders)

    def open(self, top):
        told = self.told
        with Cluster(self.program, top) as c:
            self.begin("opening the disks, with the regions apart and no bucket")
            c.take_ports()
            c.start(apart=True)
            self.retries(c)
            for guard in told["guards"]:
                status, answer = self.guarded(c, guard, "before")
                self.same("a guard from before the tag", (status, answer.get("conflict")), (409, guard["stamp"]))
            for region in REGIONS:
                self.tokens(c, region)
                self.reads(c, region, told["order"][region], told["trimmed"][region])
                early = c.run(
                    region,
                    "read",
                    "--shard",
                    0,
                    "--timeout",
                    "2s",
                    "--context",
                    c.file(told["backlog"][OTHER[region]]["context"]),
                )
                self.same(f"{region}: a context holds a read until its entries come", (early.returncode, early.stdout), (1, b""))
            self.damage(c)
            c.stop(signal.SIGKILL)

            self.begin("joining the regions, and their buckets")
            c.start()
            for region in REGIONS:
                shutil.copytree(top / f"stored-{region}", top / f"continued-{region}")
            c.out(None, "admin", "set", "--bucket", top / "continued-{region}", "--copied")
            c.healthy()
            c.exchange(EVERY_SHARD)
            self.retries(c)
            orders = {region: told["order"][region] + self.backlog(OTHER[region]) for region in REGIONS}
            for region in REGIONS:
                self.reads(c, region, orders[region], told["trimmed"][region])
            self.keys(c, orders)
            self.groups(c, orders)

            self.begin("writing, and starting once more")
            orders = self.writes(c, orders)
            self.damage(c)
            c.stop(signal.SIGKILL)
            c.start()
            c.healthy()
            self.retries(c)
            for region in REGIONS:
                self.reads(c, region, orders[region], told["trimmed"][region])
            c.uploaded()
            c.healthy()
            self.damage(c)
        return orders

    def check(self, top):
        for region in REGIONS:
            (top / f"bucket-{region}").rename(top / f"stored-{region}")
        orders = self.open(top)
        for region in REGIONS:
            self.restore(top, f"stored-{region}", region, self.told["order"])
        self.restore(top, "continued-east", "east", orders)
