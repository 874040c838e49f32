"""Adds Kafka's clients, overrules and accepted losses to `disk_rig`."""
import os
import re
import shutil
import signal
import sys
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from disk_rig import DiskCluster
from script import say

CONTROL = "--control" in sys.argv or "control" in sys.argv


def attempt(label, call):
    """Prints and returns the call's result or its exception."""
    try:
        result = call()
    except Exception as error:
        result = error
    say(label, "->", repr(result)[:330])
    return result


class Cluster(DiskCluster):
    def produce(self, topic, values, region="east", partition=0):
        producer, errors = Producer(self.kafka(region, enable_idempotence=True)), []
        for value in values:
            producer.produce(topic, value, partition=partition, on_delivery=lambda error, _: errors.append(error))
        assert producer.flush(30) == 0 and not any(errors), errors[:1]

    def consume(self, group, topic, region="east", seconds=20, partitions=1):
        """A member reads to the end, commits and leaves. Returns its values and its errors."""
        consumer = Consumer(self.kafka(region, group_id=group, auto_offset_reset="earliest", enable_auto_commit=False,
                                       enable_partition_eof=True, fetch_wait_max_ms=20))
        consumer.subscribe([topic])
        values, errors, ends, deadline = [], set(), set(), time.monotonic() + seconds
        while len(ends) < partitions:
            record = consumer.poll(0.2)
            if time.monotonic() > deadline:
                errors.add("never reached the end")
                break
            if record is not None and not record.error():
                values.append(record.value().decode())
            elif record is not None and record.error().name() == "_PARTITION_EOF":
                ends.add(record.partition())
            elif record is not None:
                errors.add(record.error().name())
        if values:
            consumer.commit(asynchronous=False)
        consumer.close()
        return values, sorted(errors)

    def committed(self, group, topic, region="east", seconds=8):
        consumer = Consumer(self.kafka(region, group_id=group))
        try:
            return consumer.committed([TopicPartition(topic, 0)], timeout=seconds)[0].offset
        finally:
            consumer.close()

    def replicas(self, lane):
        return self.status()["lanes"][lane]["replicas"]

    def copy_disks(self, nodes):
        """Takes snapshots of these nodes' disks, of one moment."""
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        for node in nodes:
            shutil.copytree(self.data(node), self.folder / f"copy-{node}")
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)

    def roll_back(self, nodes):
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self.data(node))
            shutil.move(self.folder / f"copy-{node}", self.data(node))
        self.start(*nodes)

    def overrule(self, lane):
        time.sleep(5)
        assert self.run("status").returncode != 0, "the lane does not wait"
        self.must("admin", "overrule", lane, "--region", "east", "--yes")

    def damage(self, nodes, mark):
        """Changes a byte of an entry on these nodes' disks, in a closed segment."""
        everyone = self.nodes("east")
        for is_last in (False, True):
            time.sleep(2.5)
            for node in everyone:
                self.processes[node].terminate()
            for node in everyone:
                self.processes[node].wait()
            for node in nodes * is_last:
                files = [it for it in self.data(node).glob("*.log") if mark in it.read_bytes()]
                assert files, f"{node} lacks the entry"
                for file in files:
                    with open(file, "r+b") as opened:
                        for place in re.finditer(mark, file.read_bytes()):
                            os.pwrite(opened.fileno(), b"X", place.start())
            self.start(*everyone)
            session = self.connect(connect_timeout=20).session()
            for shard in range(16):
                session.append(shard, "later")

    def accept_loss(self):
        for _ in range(6):
            if self.run("status", "--wait", 4).returncode == 0:
                break
            self.show("admin", "accept-loss", "--region", "east", "--yes", "--timeout", "10s")
        self.must("status", "--wait", 90)


def lane_of(stamp):
    return int(str(stamp).split(".")[2])


class LosingLane:
    """A region of seven nodes, one of whose lanes has its three disks put back to snapshots, and is overruled.

    With `--control`, only two of the disks are put back, so nothing is lost or overruled.
    """

    def __init__(self, folder, is_epoch_lane=False):
        self.cluster = Cluster(folder, "cluster", {"east": 7}).found(lanes=6)
        self.client = self.cluster.connect()
        status = self.cluster.status()
        sets = [sorted(it["replicas"]) for it in status["lanes"] + status["epoch_lanes"]]
        self.lane = 6 if is_epoch_lane else 0
        self.nodes = sets[self.lane]
        assert sets.count(self.nodes) == 1, "another lane has the same replicas"

    def topic(self, is_on_lane=True):
        """A topic of one shard, which has the entry 0."""
        topics = (self.client.create_topic(f"{'on' if is_on_lane else 'off'}{n}", 1, "forever") for n in range(99))
        return next(it for it in topics if (lane_of(self.client.session().append(it, "0")) == self.lane) == is_on_lane)

    def take_snapshots(self):
        time.sleep(1)
        self.cluster.copy_disks(self.nodes)
        time.sleep(1)

    def lose(self):
        time.sleep(2)
        self.cluster.roll_back(self.nodes[: 2 if CONTROL else 3])
        if not CONTROL:
            self.cluster.overrule(self.lane)
        self.cluster.must("status", "--wait", 60)
