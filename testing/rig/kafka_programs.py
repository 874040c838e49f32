"""Kafka's clients in Java, Go and JavaScript, as child processes.

$KAFKA_CLIENTS is the folder that `testing/kafka/check install` fills, and $NODE_PATH is node/node_modules in it.
"""

import json
import os
import shutil
import subprocess
import threading
import time
from collections.abc import Mapping
from typing import Any

from dev_rig import DevCluster
from kafka_rig import Kafka, dotted
from script import CLEAN_UPS, folder

# The folder of each Java source that has been compiled.
BUILT: dict[str, str] = {}


class Program:
    """A client in another language. Each line that it prints is a JSON list, whose first item is its kind."""

    def __init__(self, *command: object) -> None:
        self.lines: list[tuple[float, list[Any]]] = []
        self.log = f"{folder()}/log"
        self.process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(self.log, "w"), text=True
        )
        CLEAN_UPS.append(self.kill)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            if line.startswith('["') and line.endswith("]\n"):
                self.lines.append((time.time(), json.loads(line)))

    def all(self, kind: str) -> list[list[Any]]:
        return [line[1:] for _, line in list(self.lines) if line[0] == kind]

    def tell(self, line: object) -> None:
        print(line, file=self.process.stdin, flush=True)

    def stop(self, seconds: float = 60) -> None:
        """It ends cleanly when its input does."""
        assert self.process.stdin
        self.process.stdin.close()
        self.process.wait(seconds)
        self.reader.join()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def java_program(source: str) -> list[str]:
    """The command that runs the class `Main`."""
    jars = os.environ["KAFKA_CLIENTS"] + "/java"
    if source not in BUILT:
        top = BUILT[source] = folder()
        open(f"{top}/Main.java", "w").write(source)
        subprocess.run(["javac", "-proc:none", "-nowarn", "-cp", f"{jars}/lib/*", f"{top}/Main.java"], check=True)
    return ["java", "-Xmx500m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{BUILT[source]}:{jars}:{jars}/lib/*", "Main"]


def go_program(source: str, *modules: str) -> list[str]:
    top = folder()
    for name in "go.mod", "go.sum":
        shutil.copy(os.environ["KAFKA_CLIENTS"] + "/go/" + name, top)
    open(f"{top}/main.go", "w").write(source)
    for module in modules:
        subprocess.run(["go", "get", module], cwd=top, check=True, capture_output=True)
    subprocess.run(["go", "build", "-buildvcs=false", "-o", "main", "."], cwd=top, check=True)
    return [f"{top}/main"]


JAVA_MEMBER = r"""
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

public class Main {
  static volatile boolean stops;
  public static void main(String[] words) throws Exception {
    var settings = new Properties();
    for (int i = 1; i < words.length; i++) settings.put(words[i].split("=", 2)[0], words[i].split("=", 2)[1]);
    var input = new Thread(() -> { try { System.in.readAllBytes(); } catch (Exception e) {} stops = true; });
    input.setDaemon(true);
    input.start();
    try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      var listener = new ConsumerRebalanceListener() {
        public void onPartitionsRevoked(Collection<TopicPartition> it) {}
        public void onPartitionsAssigned(Collection<TopicPartition> it) {
          System.out.printf("[\"assigned\", \"%s\"]%n", consumer.assignment());
        }
      };
      if (words[0].startsWith("^")) consumer.subscribe(java.util.regex.Pattern.compile(words[0]), listener);
      else consumer.subscribe(List.of(words[0].split(",")), listener);
      while (!stops)
        for (var it : consumer.poll(Duration.ofMillis(100)))
          System.out.printf("[\"got\", \"%s\", %d, %d, \"%s\"]%n", it.topic(), it.partition(), it.offset(), it.value());
    }
  }
}
"""


def java_member(kafka: Kafka, group: str, topics: str, **more: object) -> Program:
    settings = {"bootstrap.servers": kafka.bootstrap, "group.id": group, "allow.auto.create.topics": "false", **dotted(more)}
    return Program(*java_program(JAVA_MEMBER), topics, *(f"{name}={value}" for name, value in settings.items()))


KAFKAJS = """
const { Kafka, logLevel } = require('kafkajs')
const [brokers, client, options] = JSON.parse(process.argv[1])
;(async () => {
  const producer = new Kafka({ brokers, logLevel: logLevel.NOTHING, ...client }).producer(options)
  await producer.connect()
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    const outcome = await producer.send(JSON.parse(line)).then(ok => ({ ok }), e => ({ error: `${e.type || e.name}: ${e.message}` }))
    console.log(JSON.stringify(outcome))
  }
})()
"""


class KafkaJs:
    """One kafkajs producer. Each send is awaited before the next."""

    def __init__(self, cluster: DevCluster, client: Mapping[str, object] = {}, **options: object) -> None:
        settings = json.dumps([cluster.bootstrap().split(","), client, options])
        environment = os.environ | {"KAFKAJS_NO_PARTITIONER_WARNING": "1", "NODE_NO_WARNINGS": "1"}
        self.process = subprocess.Popen(
            ["node", "-e", KAFKAJS, settings], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
        )
        CLEAN_UPS.append(self.process.kill)

    def send(self, topic: str, messages: list[dict[str, object]]) -> Any:
        """Returns {"ok": the brokers' answers} or {"error": the reason}."""
        print(json.dumps({"topic": topic, "messages": messages}), file=self.process.stdin, flush=True)
        assert self.process.stdout
        return json.loads(self.process.stdout.readline())
