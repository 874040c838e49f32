"""After any refusal, a record that equals an acknowledged one stops its producer, or blocks its partition.

A producer sends a record with its own timestamp, which is acknowledged. A record for another topic is refused as too large,
so the client takes a new epoch. It then sends the first record again on purpose, and ten others. No answer is lost.

With `control`, the second copy's timestamp is a millisecond later. With `java`, only Java's client is judged.
"""

import sys

from confluent_kafka import KafkaException
from kafka_programs import Program, java_program
from kafka_requests import values_of
from kafka_rig import KafkaCluster
from script import CONTROL, judge, within

JAVA = r"""
import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;
public class Main {
  public static void main(String[] words) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", words[0], "max.request.size", 4 << 20);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    long now = System.currentTimeMillis();
    producer.send(new ProducerRecord<>("java", 0, now, "door", "open")).get();
    try { producer.send(new ProducerRecord<>("other", "x".repeat(2 << 20))).get(); } catch (Exception e) {}
    producer.send(new ProducerRecord<>("java", 0, now + Long.parseLong(words[1]), "door", "open"));
    for (int n = 0; n < 10; n++) producer.send(new ProducerRecord<>("java", "later " + n));
    System.out.println("[\"sent\"]");
    producer.flush();
    System.out.println("[\"done\"]");
  }
}
"""


def test():
    kafka = KafkaCluster(regions="east", nodes=1, lanes=2).kafka()
    for topic in "java", "librdkafka", "other":
        kafka.create(topic)
    java = Program(*java_program(JAVA), kafka.bootstrap, int(CONTROL))
    producer = kafka.producer(message_max_bytes=4 << 20)
    try:
        producer.produce("librdkafka", "open", "door", timestamp=1_790_000_000_000)
        producer.flush(20)
        producer.produce("other", bytes(2 << 20))
        producer.flush(20)
        producer.produce("librdkafka", "open", "door", timestamp=1_790_000_000_000 + CONTROL)
        for n in range(10):
            producer.produce("librdkafka", f"later {n}")
        producer.flush(20)
    except (KafkaException, SystemError) as error:
        print("librdkafka:", error)
    assert within(30, lambda: java.all("sent"))
    print("Java has finished:", bool(within(12, lambda: java.all("done"))))
    stored = {topic: len(values_of(kafka, topic)) for topic in ("java", "librdkafka")}
    print("stored, of 12:", stored)
    return stored["java"] != 12 if "java" in sys.argv else set(stored.values()) != {12}


judge(test)
