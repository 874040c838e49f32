"""A Java idempotent producer has acknowledged records stored twice, and out of order. Its leader's answers stop getting through, and
2 s later that node hangs, with five batches stored and unanswered. The producer refreshes its metadata, and sends later batches to
the new leader. When it retries the old ones, the lane keeps only the five newest, and calls them out of sequence.
With `--control` it does not refresh its metadata until its requests have timed out.
"""

import collections
import sys
import threading
import time

from kafka_programs import Program, java_program
from kafka_proxy import proxied
from kafka_requests import values_of
from kafka_rig import KafkaCluster, eventually
from script import judge, within

CONTROL = bool({"control", "--control"} & set(sys.argv))

JAVA = r"""
import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;
public class Main {
  public static void main(String[] words) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", words[0], "metadata.max.age.ms", words[1]);
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (var input = new Scanner(System.in); input.hasNext();) {
        String topic = input.next(), value = input.next();
        producer.send(new ProducerRecord<>(topic, value), (it, error) ->
          System.out.printf("[\"%s\", \"%s\"]%n", value, error == null ? "acknowledged" : error.getClass().getSimpleName()));
      }
    }
  }
}
"""


def test():
    command = java_program(JAVA)
    cluster = KafkaCluster(regions="east", nodes=4, lanes=1)
    kafka = cluster.kafka()
    kafka.create("orders")
    cluster.must("status", "--wait", 60)
    loses, has_hung = threading.Event(), threading.Event()

    def lose(frame):
        if loses.is_set() and not has_hung.is_set():
            threading.Event().wait()
        return frame

    with proxied(kafka.bootstrap.split(","), edit_answer=lose) as bootstrap:
        java = Program(*command, bootstrap, 300_000 if CONTROL else 3000)

        def send(names, interval):
            for name in names:
                java.tell(f"orders {name}")
                time.sleep(interval)

        send(["first"], 0)
        eventually(lambda: java.all("first"))
        found = kafka.admin.list_topics("orders", timeout=10)
        leader = cluster.node_at(found.brokers[found.topics["orders"].partitions[0].leader].port)
        old = [f"old-{number}" for number in range(5)]
        loses.set()
        send(old[:1], 1.8)
        send(old[1:], 0.05)
        eventually(lambda: old[-1] in values_of(kafka, "orders"), 5)
        cluster.fault("pause", leader)
        has_hung.set()
        time.sleep(8)
        send([f"new-{number}" for number in range(8)], 0.3)
        # Java gives a batch up after two minutes.
        assert within(130, lambda: all(java.all(name) for name in old))
        java.stop()
    cluster.fault("resume", leader)
    time.sleep(5)
    stored = values_of(kafka, "orders")
    print("the producer was told:", {name: outcome for _, (name, outcome) in java.lines if name in old})
    print("refusals as out of order:", open(java.log).read().count("OUT_OF_ORDER"))
    print("stored:", stored)
    return max(collections.Counter(stored).values()) > 1 or any(java.all(name) != [["acknowledged"]] for name in old)


judge(test)
