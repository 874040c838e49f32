"""A group's commit goes back. Members commit only forwards, one commit at a time, with a request timeout of half a second.
One node is paused. A commit that waits for that node's lanes times out, and its member hangs up and commits later offsets.
The coordinator still stores the first commit, last. With `--control` the members have the default timeout.
"""

import random
import sys
import time

from kafka_programs import Program, java_program
from kafka_requests import Wire
from kafka_rig import KafkaCluster, eventually
from script import judge

CONTROL = bool({"control", "--control"} & set(sys.argv))
GROUPS, PARTITIONS = 8, 8

JAVA = r"""
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
public class Main {
  public static void main(String[] words) {
    for (int i = 0; i < Integer.parseInt(words[1]); i++) {
      var group = "group-" + i;
      new Thread(() -> {
        Map<String, Object> settings = Map.of("bootstrap.servers", words[0], "group.id", group, "enable.auto.commit", false,
          "auto.offset.reset", "earliest", "max.poll.records", 6, "fetch.max.wait.ms", 100, "request.timeout.ms", words[2]);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("orders"));
        for (;;) {
          if (consumer.poll(Duration.ofMillis(50)).isEmpty()) continue;
          consumer.commitAsync((offsets, error) -> {
            if (error == null) offsets.forEach((it, at) -> System.out.printf("[\"%s\", %d, %d]%n", group, it.partition(), at.offset()));
          });
          try { Thread.sleep(100); } catch (InterruptedException e) {}
        }
      }).start();
    }
  }
}
"""


def test():
    command = java_program(JAVA)
    cluster = KafkaCluster(regions="east", nodes=5, lanes=8)
    kafka = cluster.kafka()
    kafka.create("orders", PARTITIONS)
    for partition in range(PARTITIONS):
        kafka.send("orders", range(5000), partition)
    java = Program(*command, kafka.bootstrap, GROUPS, 30_000 if CONTROL else 500)
    eventually(lambda: len({line[0] for _, line in list(java.lines)}) == GROUPS, 90)
    acknowledged, read, back = {}, 0, []
    for node in list(cluster.nodes) * 3:
        wire = Wire(next(it["kafka"] for name, it in cluster.nodes.items() if name != node), timeout=30)
        cluster.fault("pause", node)
        deadline = time.time() + 5
        while time.time() < deadline:
            lines = java.lines[read:]
            read += len(lines)
            acknowledged |= {(group, partition): offset for _, (group, partition, offset) in lines}
            (group, partition), wanted = random.choice([it for it in acknowledged.items() if 0 < it[1] < 5000])
            error, offset = wire.committed(group, "orders", partition)
            if error == 0 and offset < wanted:
                back.append(f"{group}, partition {partition}: {wanted} was acknowledged, and then the commit was {offset}")
        cluster.fault("resume", node)
        print("paused", node, len(back), back[:2])
        if back:
            break
        time.sleep(4)
    return bool(back)


judge(test)
