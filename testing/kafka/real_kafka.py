"""Starts Apache Kafka itself, to compare Sennit with it and to copy from it."""

import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

START_TIMEOUT_S = 90
CLUSTER_ID = "c2Vubml0LWNvbXBhcmUtMQ"


@dataclass
class Brokers:
    addresses: list[str]
    pids: list[int]

    def bootstrap(self) -> str:
        return ",".join(self.addresses)


def free_addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        probes = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{probe.getsockname()[1]}" for probe in probes]


@contextmanager
def real_kafka(folder: Path, java: Sequence[str], nodes: int, settings: Sequence[str] = ()) -> Iterator[Brokers]:
    """`java` is the command, with a class path that has Kafka's jars. The first broker is also the controller."""
    controller, *addresses = free_addresses(nodes + 1)
    shared = ["controller.listener.names=CONTROLLER", f"controller.quorum.voters=0@{controller}"]
    shared += [f"offsets.topic.replication.factor={nodes}", "group.initial.rebalance.delay.ms=300", *settings]
    with ExitStack() as stack:
        processes = []
        for node, address in enumerate(addresses):
            own = [f"node.id={node}", f"log.dirs={folder}/kafka-{node}", f"advertised.listeners=PLAINTEXT://{address}"]
            if node == 0:
                own += ["process.roles=broker,controller", f"listeners=PLAINTEXT://{address},CONTROLLER://{controller}"]
            else:
                own += ["process.roles=broker", f"listeners=PLAINTEXT://{address}"]
            config = folder / f"kafka-{node}.properties"
            config.write_text("\n".join(own + shared))
            log = stack.enter_context(config.with_suffix(".log").open("w"))
            formatting = [*java, "kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", str(config)]
            subprocess.run(formatting, stdout=log, check=True)
            processes.append(stack.enter_context(subprocess.Popen([*java, "kafka.Kafka", config], stderr=log)))
            stack.callback(processes[-1].kill)

        listing = [*java, "org.apache.kafka.tools.ClusterTool", "list-endpoints", "--bootstrap-server", addresses[0]]
        deadline = time.monotonic() + START_TIMEOUT_S
        while subprocess.run(listing, capture_output=True, check=False).stdout.count(b"127.0.0.1") < nodes:
            if time.monotonic() > deadline or any(process.poll() is not None for process in processes):
                raise RuntimeError(f"Kafka did not start; its logs are in {folder}")
        yield Brokers(addresses, [process.pid for process in processes])
