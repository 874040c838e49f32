"""A Streams program sums payments by account, and then sums the accounts, through a repartition topic.

In a split, east finishes its work and purges that topic, as Streams does. The group is forced to far, whose instance joins but stops
before it commits. After the heal the group is moved back to east. No payment may be missing from the total.
With `control`, no instance starts in far.
"""

import time

from kafka_programs import Program, java_program
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, folder, judge

JAVA = r"""
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.*;

public class Main {
  static String add(String one, String other) { return "" + (Long.parseLong(one) + Long.parseLong(other)); }

  public static void main(String[] words) throws Exception {
    var settings = new Properties();
    settings.put("bootstrap.servers", words[0]);
    settings.put("state.dir", words[1]);
    settings.put("application.id", "sums");
    settings.put("commit.interval.ms", 5000);
    settings.put("repartition.purge.interval.ms", 1000);
    settings.put("session.timeout.ms", 6000);
    settings.put("heartbeat.interval.ms", 1000);
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    var builder = new StreamsBuilder();
    builder.<String, String>stream("payments").groupByKey().reduce(Main::add).toStream()
      .groupBy((account, sum) -> "all", Grouped.as("all")).aggregate(() -> "0", (key, sum, total) -> {
        System.out.println("[\"total\", " + add(sum, total) + "]");
        return add(sum, total);
      });
    try (var streams = new KafkaStreams(builder.build(), settings)) {
      streams.start();
      System.in.readAllBytes();
    }
  }
}
"""
REPARTITION = "sums-all-repartition"


def pay(kafka, accounts):
    producer = kafka.producer()
    for account in accounts:
        producer.produce("payments", "1", key=str(account))
    assert producer.flush(30) == 0


def test():
    java, cluster = java_program(JAVA), KafkaCluster()
    east, far = cluster.kafka(), cluster.kafka("far")
    east.create("payments")
    pay(east, range(10))
    home = Program(*java, east.bootstrap, folder())
    eventually(lambda: far.committed("sums").get(("payments", 0)) == 10, 60)
    cluster.fault("split", "east", "far")
    assert far.committed("sums").get((REPARTITION, 0), 0) < 10
    eventually(lambda: east.committed("sums").get((REPARTITION, 0)) == 10)
    # Streams now tries to purge the topic.
    time.sleep(8)
    home.stop()
    cluster.must("group", "move", "sums", "--kafka", "--region", "far", "--force")
    if not CONTROL:
        moved = Program(*java, far.bootstrap, folder())
        eventually(lambda: any("StreamThread" in it.client_id for it in far.describe("sums").members))
        moved.kill()
    cluster.fault("heal")
    cluster.must("status", "--wait", 60)
    time.sleep(2)
    cluster.must("group", "lower-offsets", "sums", "accept", "--kafka")
    cluster.must("group", "move", "sums", "--kafka", "--region", "east")
    back = Program(*java, east.bootstrap, folder())
    pay(east, [10])
    eventually(lambda: back.all("total"), 60)
    time.sleep(12)
    time.sleep(2)
    (total,) = back.all("total")[-1]
    print(f"11 payments of 1 were acknowledged, and their total is {total}")
    return total < 11


judge(test)
