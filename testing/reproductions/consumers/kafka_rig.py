"""A private `sennit dev` cluster, and a few calls of Kafka's clients. It needs confluent-kafka.

$SENNIT is the binary, and $PORT the first port. A script exits 1 if its bug shows, 0 if not, and 2 if its set-up failed.
"""

import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

BINARY = os.environ.get("SENNIT", "sennit")
PORT = int(os.environ.get("PORT", "13000"))
CONTROL = "control" in sys.argv[1:]
QUIET = {"log_level": 0, "error_cb": lambda error: None}
CLEAN_UPS = []


def main(test, seconds=280):
    """`test` returns whether the bug showed."""

    def stop(*_):
        raise TimeoutError("the script was stopped, or ran out of time")

    for number in signal.SIGALRM, signal.SIGTERM:
        signal.signal(number, stop)
    signal.alarm(seconds)
    try:
        status = 1 if test() else 0
        print("THE BUG SHOWS" if status else "passed")
    except BaseException:
        traceback.print_exc()
        status = 2
    signal.alarm(0)
    for clean_up in reversed(CLEAN_UPS):
        try:
            clean_up()
        except Exception:
            traceback.print_exc()
    sys.stdout.flush()
    os._exit(status)


def eventually(condition, seconds=40):
    deadline = time.monotonic() + seconds
    while True:
        try:
            if found := condition():
                return found
        except KafkaException:
            pass
        assert time.monotonic() < deadline, "the set-up timed out"
        time.sleep(0.2)


def folder():
    path = tempfile.mkdtemp(prefix="sennit-")
    CLEAN_UPS.append(lambda: shutil.rmtree(path, ignore_errors=True))
    return path


class Cluster:
    def __init__(self, *flags, regions="east,far", nodes=3):
        self.top = folder()
        self.dir, log = f"{self.top}/dev", f"{self.top}/dev.log"
        self.file, self.paused = f"{self.dir}/cluster.toml", set()
        self.env = dict(os.environ, SENNIT_CLUSTER=self.file)
        command = [BINARY, "dev", "--dir", self.dir, "--port", PORT, "--regions", regions, "--nodes", nodes, "--lanes", 4]
        self.process = subprocess.Popen(list(map(str, [*command, *flags])), stdout=open(log, "w"), stderr=subprocess.STDOUT)
        CLEAN_UPS.append(self.close)
        eventually(lambda: "Ready" in open(log).read() or self.process.poll() is not None, 90)
        assert "Ready" in open(log).read(), open(log).read()
        with open(self.file, "rb") as file:
            self.nodes = {node["name"]: node for region in tomllib.load(file)["regions"] for node in region["nodes"]}

    def close(self):
        for node in list(self.paused):
            self.fault("resume", node)
        self.process.terminate()
        self.process.wait(40)

    def run(self, *words, input=None):
        done = subprocess.run(
            [BINARY, *map(str, words)], env=self.env, cwd=self.top, input=input, capture_output=True, text=True, timeout=90
        )
        assert done.returncode == 0, (words, done.stderr)
        return done.stdout

    def fault(self, kind, *words):
        self.run("fault", kind, *words)
        if kind == "pause":
            self.paused.add(words[0])
        elif kind == "resume":
            self.paused.discard(words[0])

    def kafka(self, region="east"):
        origin = list(dict.fromkeys(name.rsplit("-", 1)[0] for name in self.nodes)).index(region)
        return Kafka(",".join(node["kafka"] for name, node in self.nodes.items() if name.startswith(region)), origin << 39)

    def node_at(self, port):
        return next(name for name, node in self.nodes.items() if node["kafka"].endswith(f":{port}"))


class Kafka:
    """Its commits, ranges and trims count from the region's first offset."""

    def __init__(self, bootstrap, first_offset=0):
        self.bootstrap, self.first_offset = bootstrap, first_offset
        self.config = {"bootstrap.servers": bootstrap, **QUIET}
        self.admin = AdminClient({**self.config, "allow.auto.create.topics": False})

    def create(self, topic, partitions=1, **configs):
        configs = {name.replace("_", "."): str(value) for name, value in configs.items()}
        self.admin.create_topics([NewTopic(topic, partitions, config=configs)])[topic].result()

    def delete(self, topic):
        self.admin.delete_topics([topic])[topic].result()

    def has(self, topic):
        return topic in self.admin.list_topics(timeout=10).topics

    def producer(self, **more):
        return Producer({**self.config, "enable.idempotence": True, "linger.ms": 1, "allow.auto.create.topics": False, **dotted(more)})

    def send(self, topic, values, partition=0):
        """Returns the offsets that were acknowledged."""
        if not hasattr(self, "sender"):
            self.sender = self.producer()
        acks = []
        for value in values:
            self.sender.produce(topic, str(value), partition=partition, on_delivery=lambda *ack: acks.append(ack))
        assert self.sender.flush(60) == 0 and not any(error for error, _ in acks), acks[:3]
        return [message.offset() for _, message in acks]

    def consumer(self, group, **more):
        return Consumer({**self.config, "group.id": group, "enable.auto.commit": False, **dotted(more)})

    def committed(self, group):
        found = self.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group].result()
        return {(it.topic, it.partition): it.offset - self.first_offset for it in found.topic_partitions}

    def describe(self, group):
        return self.admin.describe_consumer_groups([group], request_timeout=10)[group].result()

    def range(self, topic, partition=0):
        consumer = self.consumer("unused")
        try:
            return tuple(it - self.first_offset for it in consumer.get_watermark_offsets(TopicPartition(topic, partition), timeout=20))
        finally:
            consumer.close()

    def delete_records(self, topic, before, partition=0):
        (done,) = self.admin.delete_records([TopicPartition(topic, partition, before + self.first_offset * (before >= 0))]).values()
        return done.result().low_watermark - self.first_offset

    def work(self, group, topic, count, seconds=20, **more):
        """Joins, takes up to `count` records in so long after its assignment, commits them, and leaves."""
        consumer, values, deadline = self.consumer(group, **more), [], [time.monotonic() + 90]
        consumer.subscribe([topic], on_assign=lambda *_: deadline.append(time.monotonic() + seconds))
        while len(values) < count and time.monotonic() < deadline[-1]:
            if (message := consumer.poll(0.2)) is None:
                continue
            if message.error():
                print("  the consumer was told:", message.error())
            else:
                values.append(message.value().decode())
        assert len(deadline) > 1, "the member got no partition"
        if values:
            consumer.commit(asynchronous=False)
        consumer.close()
        return values


class Member(threading.Thread):
    """A consumer that runs until it is stopped. `got` has the time, partition, offset and value of each record."""

    def __init__(self, kafka, group, topic, **more):
        super().__init__(daemon=True)
        self.consumer = kafka.consumer(group, **{"enable_auto_commit": True, **more})
        self.got, self.events, self.stops = [], [], False
        def note(kind):
            return lambda _, partitions: self.events.append((time.time(), kind, len(partitions)))
        self.consumer.subscribe([topic], on_assign=note("assign"), on_revoke=note("revoke"), on_lost=note("lost"))
        self.start()

    def run(self):
        while not self.stops:
            if (message := self.consumer.poll(0.1)) is None:
                continue
            if message.error():
                self.events.append((time.time(), "error", message.error().str()))
            else:
                self.got.append((time.time(), message.partition(), message.offset(), message.value().decode()))
        self.consumer.close()

    def values(self):
        return [it[3] for it in self.got]

    def stop(self):
        self.stops = True
        self.join(60)


def dotted(settings):
    return {name.replace("_", "."): value for name, value in settings.items()}


def java(*words, log):
    """Starts one of Apache Kafka's programs. $KAFKA_CLIENTS is the folder that `testing/kafka/check install` fills."""
    jars = os.environ["KAFKA_CLIENTS"] + "/java"
    command = ["java", "-Xmx700m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{jars}:{jars}/lib/*"]
    process = subprocess.Popen([*command, *map(str, words)], stdout=open(log, "a"), stderr=subprocess.STDOUT)
    CLEAN_UPS.append(lambda: (process.kill(), process.wait()))
    return process


def apache_kafka(*settings):
    top, address, controller = folder(), f"127.0.0.1:{PORT + 190}", f"127.0.0.1:{PORT + 191}"
    lines = ["node.id=0", "process.roles=broker,controller", "controller.listener.names=CONTROLLER", f"log.dirs={top}/data"]
    lines += [f"controller.quorum.voters=0@{controller}", f"listeners=PLAINTEXT://{address},CONTROLLER://{controller}"]
    lines += [f"advertised.listeners=PLAINTEXT://{address}", "offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1"]
    lines += ["transaction.state.log.replication.factor=1", "transaction.state.log.min.isr=1", "transaction.state.log.num.partitions=1"]
    open(f"{top}/kafka.properties", "w").write("\n".join([*lines, "group.initial.rebalance.delay.ms=300", *settings]))
    formatting = ["kafka.tools.StorageTool", "format", "-t", "c2Vubml0LWNvbXBhcmUtMQ", "-c", f"{top}/kafka.properties"]
    assert java(*formatting, log=f"{top}/log").wait() == 0
    java("kafka.Kafka", f"{top}/kafka.properties", log=f"{top}/log")
    kafka = Kafka(address)
    eventually(lambda: kafka.admin.list_topics(timeout=2).brokers, 90)
    return kafka


def mirror_maker(kafka, sennit, *more):
    """Runs the file of docs/KAFKA_MIGRATION.md, in the checkout that $SENNIT_SOURCE names. Returns the path of its log."""
    guide = open(os.environ.get("SENNIT_SOURCE", ".") + "/docs/KAFKA_MIGRATION.md").read()
    settings, top = guide.split("```")[1].removeprefix("properties"), folder()
    settings = settings.replace("kafka-1:9092", kafka.bootstrap).replace("east-1:9400", sennit.bootstrap)
    open(f"{top}/mirror.properties", "w").write("\n".join([settings, *more]))
    java("org.apache.kafka.connect.mirror.MirrorMaker", f"{top}/mirror.properties", log=f"{top}/log")
    return f"{top}/log"


class Wire:
    """Single requests to one chosen broker. Each method returns Kafka's error code first."""

    def __init__(self, address, client_id="wire", timeout=15):
        host, port = address.split(":")
        self.socket, self.client_id = socket.create_connection((host, int(port)), timeout), client_id
        self.input = self.socket.makefile("rb")

    @staticmethod
    def text(text):
        return struct.pack(">h", len(text)) + text.encode()

    def call(self, key, version, front, topic, partition, skip=0):
        body = struct.pack(">hhi", key, version, 0) + self.text(self.client_id) + front
        body += struct.pack(">i", 1) + self.text(topic) + struct.pack(">i", 1) + partition
        self.socket.sendall(struct.pack(">i", len(body)) + body)
        length = int.from_bytes(self.input.read(4))
        if not length or len(answer := self.input.read(length)) < length:
            raise ConnectionError("closed")
        return answer[4 + skip + 4 + 2 + len(topic) + 4 + 4 :]

    def offset(self, topic, partition, when):
        error, _, offset = struct.unpack(">hqq", self.call(2, 1, struct.pack(">i", -1), topic, struct.pack(">iq", partition, when)))
        return error, offset

    def commit(self, group, topic, partition, offset):
        front = self.text(group) + struct.pack(">ihq", -1, 0, -1)
        return struct.unpack(">h", self.call(8, 2, front, topic, struct.pack(">iqh", partition, offset, 0)))[0]

    def committed(self, group, topic, partition):
        answer = self.call(9, 1, self.text(group), topic, struct.pack(">i", partition))
        return struct.unpack(">h", answer[-2:])[0], struct.unpack(">q", answer[:8])[0]

    def delete_records(self, topic, partition, before):
        first, error = struct.unpack(">qh", self.call(21, 0, b"", topic, struct.pack(">iqi", partition, before, 10_000), 4))
        return error, first

    def fetch(self, topic, partition, offset, wait_ms=300, max_bytes=1 << 20):
        """The error, the high watermark, and each record's offset and value."""
        front = struct.pack(">iiiib", -1, wait_ms, 1, max_bytes, 0)
        answer = self.call(1, 4, front, topic, struct.pack(">iqi", partition, offset, max_bytes), 4)
        (error, end), at, records = struct.unpack(">hq", answer[:10]), 26, []

        def number():
            nonlocal at
            bits = shift = 0
            while True:
                byte, at = answer[at], at + 1
                bits, shift = bits | (byte & 127) << shift, shift + 7
                if byte < 128:
                    return bits >> 1 ^ -(bits & 1)

        while at < len(answer):
            base, count, at = int.from_bytes(answer[at : at + 8]), int.from_bytes(answer[at + 57 : at + 61]), at + 61
            for _ in range(count):
                after = number() + at
                at += 1
                _, delta, key = number(), number(), number()
                at += max(key, 0)
                size = number()
                records.append((base + delta, answer[at : at + max(size, 0)]))
                at = after
        return error, end, records
