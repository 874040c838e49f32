"""Apache Kafka's own programs: its brokers, to compare with, and Connect and MirrorMaker, to run against Sennit."""

import json
import os
import signal
import subprocess
import sys
import urllib.request
from collections.abc import Callable
from functools import partial
from typing import Any

from kafka_rig import Kafka, KafkaCluster, dotted, eventually
from script import CLEAN_UPS, PORT, folder

# By a broker's port, a function that stops, kills or restarts it.
Faults = dict[int, Callable[[str], None]]


def java(*words: object, log: str) -> subprocess.Popen[bytes]:
    """Starts one of Apache Kafka's programs. $KAFKA_CLIENTS is the folder that `testing/kafka/check install` fills."""
    jars = os.environ["KAFKA_CLIENTS"] + "/java"
    command = ["java", "-Xmx700m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{jars}:{jars}/lib/*"]
    process = subprocess.Popen([*command, *map(str, words)], stdout=open(log, "a"), stderr=subprocess.STDOUT)
    CLEAN_UPS.extend([process.wait, process.kill])
    return process


class ApacheBroker:
    def __init__(self, top: str) -> None:
        self.top = top
        self.fault("restart")

    def fault(self, kind: str) -> None:
        if kind == "restart":
            self.process = java("kafka.Kafka", f"{self.top}/kafka.properties", log=f"{self.top}/log")
        else:
            self.process.send_signal({"stop": signal.SIGTERM, "kill": signal.SIGKILL}[kind])
            self.process.wait()


def apache_brokers(count: int) -> tuple[Kafka, Faults]:
    ports = [PORT + 90 + 2 * it for it in range(count)]
    faults: Faults = {}
    voters = ",".join(f"{id}@127.0.0.1:{port + 1}" for id, port in enumerate(ports))
    for id, port in enumerate(ports):
        top, address = folder(), f"127.0.0.1:{port}"
        lines = [f"node.id={id}", "process.roles=broker,controller", "controller.listener.names=CONTROLLER", f"log.dirs={top}/data"]
        lines += [f"controller.quorum.voters={voters}", f"listeners=PLAINTEXT://{address},CONTROLLER://127.0.0.1:{port + 1}"]
        lines += [f"advertised.listeners=PLAINTEXT://{address}", "offsets.topic.num.partitions=1", "group.initial.rebalance.delay.ms=300"]
        lines += [f"offsets.topic.replication.factor={count}", f"default.replication.factor={count}"]
        open(f"{top}/kafka.properties", "w").write("\n".join(lines))
        formatting = ["kafka.tools.StorageTool", "format", "-t", "c2Vubml0LWNvbXBhcmUtMQ", "-c", f"{top}/kafka.properties"]
        assert java(*formatting, log=f"{top}/log").wait() == 0
        faults[port] = ApacheBroker(top).fault
    kafka = Kafka(",".join(f"127.0.0.1:{port}" for port in ports))
    eventually(lambda: len(kafka.admin.list_topics(timeout=2).brokers) == count, 120)
    return kafka, faults


def apache_kafka() -> Kafka:
    return apache_brokers(1)[0]


def lone_apache_broker(*settings: str) -> Kafka:
    """Unlike `apache_kafka`, it can run transactions, and takes more settings."""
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


def brokers() -> tuple[Kafka, Faults]:
    """A region, or with `apache` three of Apache Kafka's brokers, and by port, a function that stops, kills or restarts each."""
    if "apache" in sys.argv[1:]:
        return apache_brokers(3)
    cluster = KafkaCluster(regions="east", nodes=4)

    def fault(node: str, kind: str) -> None:
        cluster.fault(kind, node)

    return cluster.kafka(), {int(node["kafka"].split(":")[1]): partial(fault, name) for name, node in cluster.nodes.items()}


def one_region(*flags: object) -> Kafka:
    """Sennit, or with the argument `apache`, Apache Kafka for comparison."""
    return apache_kafka() if "apache" in sys.argv[1:] else KafkaCluster(*flags, regions="east").kafka()


class Worker:
    """One worker of distributed Connect, in a folder of its own, as if on its own machine."""

    def __init__(self, kafka: Kafka, number: int, group: str = "workers", storage: str = "connect", **more: object) -> None:
        self.top, self.url = folder(), f"http://127.0.0.1:{PORT + 80 + number}"
        settings: dict[str, object] = {"bootstrap.servers": kafka.bootstrap, "group.id": group, "plugin.discovery": "service_load"}
        settings |= {"listeners": self.url, "rest.advertised.host.name": "127.0.0.1", "offset.flush.interval.ms": 1000}
        settings |= {f"{it}.converter": "org.apache.kafka.connect.storage.StringConverter" for it in ("key", "value")}
        settings |= {f"{it}.storage.topic": f"{storage}-{it}" for it in ("config", "offset", "status")}
        with open(f"{self.top}/worker", "w") as file:
            file.writelines(f"{name}={value}\n" for name, value in (settings | dotted(more)).items())
        self.start()

    def start(self) -> None:
        self.process = java("org.apache.kafka.connect.cli.ConnectDistributed", f"{self.top}/worker", log=f"{self.top}/log")

    def call(self, method: str, path: str, body: Any = None) -> Any:
        """None if it failed."""
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), method=method)
        request.add_header("Content-Type", "application/json")
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as answer:
                return json.loads(answer.read() or "true")
        except OSError:
            return None

    def add(self, name: str, kind: str, **config: object) -> None:
        eventually(lambda: self.call("PUT", f"/connectors/{name}/config", {"connector.class": kind} | dotted(config)), 90)


def mirror_maker(kafka: Kafka, sennit: Kafka, *more: str) -> str:
    """Runs the file of docs/KAFKA_MIGRATION.md, in the checkout that $SENNIT_SOURCE names. Returns the path of its log."""
    guide = open(os.environ.get("SENNIT_SOURCE", ".") + "/docs/KAFKA_MIGRATION.md").read()
    settings, top = guide.split("```")[1].removeprefix("properties"), folder()
    settings = settings.replace("kafka-1:9092", kafka.bootstrap).replace("east-1:9400", sennit.bootstrap)
    open(f"{top}/mirror.properties", "w").write("\n".join([settings, *more]))
    java("org.apache.kafka.connect.mirror.MirrorMaker", f"{top}/mirror.properties", log=f"{top}/log")
    return f"{top}/log"
