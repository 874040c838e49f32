"""Java's producer, with its idempotence turned off, has acknowledged records stored out of order when a lane's head moves.

It has `retries=0`, and asks for metadata five times a second. There is no fault: nodes are drained and enlisted, behind a proxy
that delays each request by up to 30 ms. With `control`, it has one request in flight.

The cause: Java's client is told that each shard's head leads it (crates/kafka/src/metadata.rs), since by default it is idempotent.
"""

import random
import time
from itertools import pairwise

from kafka_programs import Program, java_program
from kafka_proxy import proxied
from kafka_requests import values_of
from kafka_rig import KafkaCluster
from script import CONTROL, judge, say

PARTITIONS = 16
PRODUCER = r"""
import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class Main {
  public static void main(String[] words) throws Exception {
    var settings = Map.<String, Object>of("bootstrap.servers", words[0], "enable.idempotence", false, "retries", 0, "linger.ms", 0,
        "metadata.max.age.ms", 200, "max.in.flight.requests.per.connection", words[1]);
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int number = 0; ; number++) {
        producer.send(new ProducerRecord<>("prices", number % 16, null, "" + number), (done, error) -> {
          if (error != null) System.out.println("[\"failed\"]");
        });
        if (number % 16 == 0) Thread.sleep(10);
      }
    }
  }
}
"""


def shows_bug() -> bool:
    command, cluster = java_program(PRODUCER), KafkaCluster(regions="east", nodes=4, lanes=16)
    kafka = cluster.kafka()
    kafka.create("prices", PARTITIONS)
    with proxied(kafka.bootstrap.split(","), edit_request=lambda it: time.sleep(random.uniform(0, 0.03)) or it) as bootstrap:
        producer = Program(*command, bootstrap, 1 if CONTROL else 5)
        for node in cluster.nodes:
            for order in "drain", "enlist":
                time.sleep(4)
                cluster.must("admin", order, node)
        assert not producer.all("failed")
        producer.kill()
    stored = [list(map(int, values_of(kafka, "prices", it))) for it in range(PARTITIONS)]
    late = sum(one > other for numbers in stored for one, other in pairwise(numbers))
    say(sum(map(len, stored)), "are stored, and the order breaks", late, "times")
    assert all(stored)
    return late > 0


judge(shows_bug, 170)
