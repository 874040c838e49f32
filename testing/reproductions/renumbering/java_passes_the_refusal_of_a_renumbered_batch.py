"""A Java idempotent producer's acknowledged record is stored twice. Slow disks stall its lane until the broker answers with a timeout,
and the partition's next record is refused as too large, so Java renumbers the first. With `control`, the next record is small.
"""

import time

from kafka_programs import Program, java_program
from kafka_requests import values_of
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge, within

JAVA = r"""
import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;
public class Main {
  public static void main(String[] words) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", words[0], "max.request.size", 24 << 20);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    for (var input = new Scanner(System.in); input.hasNext();) {
      var name = input.next();
      var record = new ProducerRecord<String, String>("orders", name.equals("large") ? "x".repeat(9 << 20) : name);
      producer.send(record, (it, error) -> System.out.printf("[\"%s\", %b]%n", name, error == null));
    }
  }
}
"""


def test():
    cluster = KafkaCluster(regions="east", lanes=1)
    kafka = cluster.kafka()
    kafka.create("orders")
    java = Program(*java_program(JAVA), kafka.bootstrap)
    java.tell("first")
    eventually(lambda: java.all("first"))
    for node in cluster.nodes:
        cluster.fault("slow-disk", node, "--sync-delay", "12s")
    second, began = "small" if CONTROL else "large", time.time()
    java.tell("payment")
    time.sleep(0.2)
    java.tell(second)
    within(14, lambda: java.all(second))
    cluster.fault("heal")
    eventually(lambda: java.all("payment") and java.all(second), 60)
    stored = values_of(kafka, "orders")
    print("acknowledged:", [(round(at - began), *line) for at, line in java.lines], "stored:", stored)
    return stored.count("payment") > 1


judge(test)
