"""Java's consumers and a Streams program run, under load, while a lane is overruled.

Each group must get every record that the log has at the end, with no restart. Streams may stop with an error, and must then go on
once its state folder is deleted. Its counts may not be too low, unless the lane has lost records of its own topics.

  epoch     overrules the epoch lane
  restore   restores the cluster instead, and starts the programs again
"""
import collections
import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import Producer
from loss_rig import Cluster, LosingLane
from script import children, main, say, wait_until

JAVA = ["java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", "{0}/java:{0}/java/lib/*".format(os.environ["KAFKA_CLIENTS"])]
PARTITIONS = 12
OFTEN = '[tuning]\nupload_after = "2s"\n'
GROUPS = {
    "eager": {"session.timeout.ms": "10000"},
    "cooperative": {"session.timeout.ms": "10000", "partition.assignment.strategy": "org.apache.kafka.clients.consumer.CooperativeStickyAssignor"},
    "static": {"group.instance.id": "only", "session.timeout.ms": "10000"},
}
numbers = itertools.count()


class Program:
    def __init__(self, cluster, name, *words):
        self.name, self.lines, self.log = name, [], cluster.home / f"{name}.errors"
        with self.log.open("w") as log:
            self.process = subprocess.Popen([*JAVA, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        children.append(self.process)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            self.lines.append(json.loads(line))

    def has_failed(self):
        if self.process.poll():
            say(self.name, "stopped:", [it[:300] for it in self.log.read_text().splitlines() if "Exception" in it][-2:])
        return bool(self.process.poll())

    def values(self):
        return {it[6] for it in self.lines[:] if it[0] == "got"}


def settings(cluster):
    login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="token" password="{cluster.token}";'
    return {"bootstrap.servers": cluster.kafka()["bootstrap.servers"], "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN",
            "sasl.jaas.config": login, "ssl.truststore.type": "PEM", "ssl.truststore.location": str(cluster.home / "authority.pem")}


def start_members(cluster):
    def start(group, more):
        own = settings(cluster) | {"group.id": group, "client.id": group} | more
        return Program(cluster, group, "Members", "orders", json.dumps([own]))

    return [start(*it) for it in GROUPS.items()]


def start_streams(cluster):
    own = settings(cluster) | {"application.id": "counts", "state.dir": cluster.folder / "state", "commit.interval.ms": 500,
                               "session.timeout.ms": 10_000}
    return Program(cluster, "streams", Path(__file__).with_name("Counts.java"), "\n".join(f"{name}={it}" for name, it in own.items()))


def start_load(cluster):
    """Returns a function that ends it."""
    stop, producer = threading.Event(), Producer(cluster.kafka(message_timeout_ms=5000))

    def produce():
        while not stop.wait(0.003):
            number = next(numbers)
            producer.produce("orders", str(number), partition=number % PARTITIONS)
        producer.flush(20)

    thread = threading.Thread(target=produce, daemon=True)
    thread.start()
    return lambda: (stop.set(), thread.join())


def case(folder):
    is_restore = "restore" in sys.argv
    rig = None if is_restore else LosingLane(folder, is_epoch_lane="epoch" in sys.argv)
    cluster = rig.cluster if rig else Cluster(folder, "cluster", {"east": 3}, OFTEN).found(has_bucket=True)
    cluster.connect().create_topic("orders", PARTITIONS, "forever")
    members, streams = start_members(cluster), start_streams(cluster)
    assert wait_until(lambda: all(sum(it[0] == "committed" for it in one.lines[:]) >= PARTITIONS for one in members), 90, every=0.2)
    end_load = start_load(cluster)
    assert wait_until(lambda: len(dict(streams.lines[:])) == 10, 90, every=0.2)
    time.sleep(3)
    had = [set() for _ in members]
    if rig:
        rig.take_snapshots()
        time.sleep(5)
        rig.lose()
        if "epoch" in sys.argv:
            cluster.must("admin", "set", "--region", "east", "--retain-age", "none")
    else:
        time.sleep(15)
        cluster.kill()
        for program in *members, streams:
            program.process.kill()
        end_load()
        cluster, had = cluster.restore("restored"), [it.values() for it in members]
        cluster.must("status", "--wait", 60)
        end_load = start_load(cluster)
    say("the cluster serves again")
    cluster.must("group", "forget-loss", "--kafka")
    if is_restore:
        members, streams = start_members(cluster), start_streams(cluster)
    time.sleep(25)
    end_load()

    stored = [json.loads(line)["data"] for line in cluster.must("read", "--topic", "orders", "--json").splitlines()]
    due, counts = set(stored), collections.Counter(it[-1] for it in stored)
    wait_until(lambda: all(due <= earlier | it.values() for it, earlier in zip(members, had, strict=True)), 30, every=0.2)
    missed = {it.name: len(due - earlier - it.values()) for it, earlier in zip(members, had, strict=True)}
    say(len(stored), "records, of which the groups missed", missed)
    faults = [f"{name} missed {count} records" for name, count in missed.items() if count]
    faults += [f"{it.name} stopped" for it in members if it.has_failed()]

    if streams.has_failed():
        shutil.rmtree(folder / "state")
        streams = start_streams(cluster)
    before, least = len(streams.lines), counts if is_restore or "epoch" in sys.argv else collections.Counter()
    cluster.produce("orders", [f"last{n}" for n in range(10)])
    is_right = wait_until(lambda: all(dict(streams.lines[before:]).get(key, 0) > least[key] for key in counts), 60, every=0.2)
    say("Streams counted", sum(dict(streams.lines[before:]).values()), "of", len(stored) + 10)
    return faults + ["Streams has stalled, or counted too few"] * (streams.has_failed() or not is_right)


main(case, seconds=400)
