"""Restoring a cluster from one region's bucket, and the check of what it then holds."""

import json
import os
import shutil
import subprocess
import time
from collections import defaultdict

import sennit
from applications import KEEPER, TOPICS, apply, contents, fold, names_by_shard
from clients import EVERY_SHARD
from cluster import BINARY, PORT, REGIONS, Cluster, Stuck
from adapters import ClientState, Python
from record import Delivery
from safety import sessions


def restore(recorder, folder, origin, source, is_complete, has_applications):
    """Makes a cluster of one node a region from the bucket at `origin`, and writes down all that each region gives."""
    cluster = Cluster(folder / f"restored-{time.monotonic_ns()}")
    (bucket := cluster.folder.with_suffix(".bucket")).mkdir()
    hosts = [f"{region}=127.{1 + os.getpid() % 250}.{os.getpid() // 250 % 250}.{1 + number}:{PORT}" for number, region in enumerate(REGIONS)]
    command = [BINARY, "restore", "--dir", cluster.folder, "--from", origin, "--source", source, "--bucket", bucket, *hosts]
    if (done := subprocess.run(command, capture_output=True)).returncode != 0:
        raise Stuck(f"restore from {source}: {done.stderr.decode()}")
    cluster.use_adjacent_ports()
    for region in REGIONS:
        with open(cluster.folder / f"{region}-1" / "node.toml", "a") as config:
            config.write("\n[tuning]\nmin_replicas = 1\n")
    with open(cluster.folder / "nodes.log", "w") as log:
        nodes = [subprocess.Popen([BINARY, "node", "--config", cluster.folder / f"{region}-1" / "node.toml"], stderr=log) for region in REGIONS]
    try:
        cluster.await_health()
        for region in REGIONS:
            entries = []
            if not Python(cluster, region).read(ClientState(), EVERY_SHARD, entries.extend):
                raise Stuck(f"{region} was restored from {source}'s bucket, but cannot be replayed")
            recorder.note("restored", region=region, source=source, is_complete=is_complete, entries=recorder.summaries(entries))
        for region in REGIONS if has_applications else []:
            stock = take_stock(Python(cluster, region).client, region)
            recorder.note("restored_stock", region=region, source=source, is_complete=is_complete, **stock)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    shutil.rmtree(bucket)
    for region in REGIONS:
        shutil.rmtree(cluster.disk(f"{region}-1"))


def take_stock(client, group):
    """Goes on with the region's applications where the restore left them. Gives what each part ends with, or its error."""
    def finish_the_group():
        session, work, results = client.session(), client.topic("work"), client.topic("results")
        with session.join_group(group, work, follow=False) as member:
            while batch := member.batch(30):
                member.commit_with(results, json.dumps(["restored", group, names_by_shard(batch)]), key=group)
        batches = [batch for _, owner, batch in (json.loads(entry.data) for entry in session.read(results)) if owner == group]
        return {"work": [entry.data.decode() for entry in session.read(work)],
                "done": [name for batch in batches for names in batch.values() for name in names]}

    def load(snapshot):
        reader = client.session().load_snapshot(snapshot)
        if not reader:
            return None
        data = reader.read_to_end()
        list(client.session().read(client.topic("work"), start=reader.snapshot.bookmark))
        name = data.split(b" ")[0].decode(errors="replace")
        return [name, data == contents(name)]

    parts = {
        "topics": lambda: {topic.name: [topic.shard_count, topic.retain] for topic in client.topics() if topic.name in TOPICS},
        "group": finish_the_group,
        "snapshots": lambda: {snapshot: load(snapshot) for snapshot in REGIONS},
        "accounts": lambda: client.session().state_machine("bank", client.topic("bank"), {}, apply, snapshot_every=None).state,
    }
    stock = {"errors": {}}
    for part, work in parts.items():
        try:
            stock[part] = work()
        except (sennit.SennitError, TimeoutError) as error:
            stock["errors"][part] = repr(error)
    return stock


def restores_are_consistent(record):
    """17: A restored region has whole entries, each after its causes, with no hole in a chain. With no upload lag, it has them all."""
    originals = {got.name: got for leg in record.readers[f"last-{REGIONS[0]}"] for got in leg.deliveries}
    stories = list(sessions(record))
    for restored in record.marks["restored"]:
        who = f"{restored['region']}, restored from {restored['source']} at {restored['at']:.3f},"
        place = {entry[0]: place for place, entry in enumerate(restored["entries"])}
        yield len(place) != len(restored["entries"]) and f"{who} has an entry twice"
        for entry in restored["entries"]:
            original = originals.get(entry[0])
            yield not (original and original == Delivery(original.at, *entry)) and f"{who} has {entry}, not {original}"
        for (region, shard), order in record.on_shard.items():
            chain = [name for name in order if record.appends[name].region == region]
            places = [place[name] for name in chain if name in place]
            is_whole = all(name in place for name in chain[:None if restored["is_complete"] else len(places)])
            yield not (is_whole and places == sorted(places)) and f"{who} lacks or reorders entries of {region} on shard {shard}"
        for story in stories:
            newest = -1
            for _, step, append in story:
                if step == "saw":
                    newest = max(newest, place.get(append.name, len(place)))
                elif step == "sent" and append.name in place:
                    yield place[append.name] < newest and f"{who} has {append.name} without a cause, or before it"


def applications_outlast_a_restore(record):
    """14 to 17: After a restore, topics are as they were, a group processes each entry once, and snapshots and state machines load."""
    states = defaultdict(lambda: [None])
    for name, key, _ in next(stock["bank"] for stock in record.marks["stock"] if stock["region"] == KEEPER):
        states[key].append(fold(states[key][-1], name))
    finished = {each["name"] for each in record.marks["finishing"]}
    for stock in record.marks["restored_stock"]:
        who = f"{stock['region']}, restored from {stock['source']} at {stock['at']:.3f},"
        yield from (f"{who} cannot use its {part}: {error}" for part, error in stock["errors"].items())
        if "topics" in stock:
            yield stock["topics"] != {name: [count, "forever"] for name, count in TOPICS.items()} and f"{who} has the topics {stock['topics']}"
        if group := stock.get("group"):
            yield sorted(group["work"]) != sorted(group["done"]) and f"{who} has {len(group['done'])} results for {len(group['work'])} entries"
        for snapshot, loaded in stock.get("snapshots", {}).items():
            yield loaded and not (loaded[0] in finished and loaded[1]) and f"{who} loaded {loaded}, which was never saved so"
            saves = [each["name"] for each in record.marks["saved"] if each["snapshot"] == snapshot]
            yield stock["is_complete"] and saves and (not loaded or loaded[0] in saves[:-1]) and f"{who} has {loaded}, not {saves[-1]}"
        for key, history in states.items() if "accounts" in stock else []:
            due = history[-1:] if stock["is_complete"] else history
            yield stock["accounts"].get(key) not in due and f"{who} has {stock['accounts'].get(key)} for {key}, which ended as {history[-1]}"


CHECKS = [restores_are_consistent]
APPLICATION_CHECKS = [applications_outlast_a_restore]
