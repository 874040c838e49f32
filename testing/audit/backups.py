"""Restoring a cluster from one region's bucket, and the check of what it then holds."""

import os
import subprocess

from clients import EVERY_SHARD
from cluster import BINARY, REGIONS, Cluster, Stuck
from adapters import ClientState, Python
from record import Delivery
from safety import sessions


def restore(recorder, folder, source, is_complete):
    """Makes a cluster of one node a region from the bucket in `folder`, and writes down all that each region gives."""
    cluster = Cluster(folder / f"restored-{'last' if is_complete else 'first'}")
    (bucket := cluster.folder.with_suffix(".bucket")).mkdir()
    hosts = [f"{region}=127.{1 + os.getpid() % 250}.{os.getpid() // 250 % 250}.{1 + number}" for number, region in enumerate(REGIONS)]
    command = [BINARY, "restore", "--dir", cluster.folder, "--from", folder / "bucket", "--source", source, "--bucket", bucket, *hosts]
    if (done := subprocess.run(command, capture_output=True)).returncode != 0:
        raise Stuck(f"restore from {source}: {done.stderr.decode()}")
    with open(cluster.folder / "nodes.log", "w") as log:
        nodes = [subprocess.Popen([BINARY, "node", "--config", cluster.folder / f"{region}-1" / "node.toml"], stderr=log) for region in REGIONS]
    try:
        cluster.await_health()
        for region in REGIONS:
            entries = []
            if not Python(cluster, region).read(ClientState(), EVERY_SHARD, entries.extend):
                raise Stuck(f"{region} was restored from {source}'s bucket, but cannot be replayed")
            recorder.note("restored", region=region, source=source, is_complete=is_complete, entries=recorder.summaries(entries))
    finally:
        for node in nodes:
            node.kill()
            node.wait()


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


CHECKS = [restores_are_consistent]
