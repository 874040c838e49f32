"""A Streams program with default settings sums payments by account. East is cut off, an operator forces the group to far,
and far sums and commits 100 more payments. After the heal, east's older changelog record lands behind far's newer ones.
A clean restart of far's instance, with its state folder intact, restores that record: the 100 payments are gone for good.
With `control`, east's changelog record is written and shipped before the split.
"""

import time

from kafka_programs import Program, java_program
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, folder, judge

JAVA = r"""
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;

public class Main {
  public static void main(String[] words) throws Exception {
    var settings = new Properties();
    settings.put("bootstrap.servers", words[0]);
    settings.put("state.dir", words[1]);
    settings.put("application.id", "sums");
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    var builder = new StreamsBuilder();
    builder.<String, String>stream("payments").groupByKey().reduce((sum, payment) -> {
      var next = Long.parseLong(sum) + Long.parseLong(payment);
      System.out.println("[\"sum\", " + next + "]");
      return "" + next;
    });
    try (var streams = new KafkaStreams(builder.build(), settings)) {
      streams.start();
      System.in.readAllBytes();
    }
  }
}
"""


def pay(kafka, count):
    producer = kafka.producer()
    for _ in range(count):
        producer.produce("payments", "1", key="alice")
    assert producer.flush(30) == 0


def test():
    java, cluster, state = java_program(JAVA), KafkaCluster(), folder()
    east, far = cluster.kafka(), cluster.kafka("far")
    east.create("payments")
    pay(east, 10)
    home = Program(*java, east.bootstrap, folder())
    eventually(lambda: [10] in home.all("sum"))
    if CONTROL:
        eventually(lambda: east.committed("sums"), 60)
    time.sleep(2)
    cluster.fault("split", "east", "far")
    # Streams writes its changelog when it commits, every 30 s. East's instance is then stopped, so the two never work at once.
    eventually(lambda: east.committed("sums"), 60)
    home.stop()
    cluster.must("group", "move", "sums", "--kafka", "--region", "far", "--force")
    moved = Program(*java, far.bootstrap, state)
    pay(far, 100)
    eventually(lambda: far.committed("sums").get(("payments", 0)) == 110, 90)
    assert moved.all("sum")[-1] == [110]
    cluster.fault("heal")
    cluster.must("status", "--wait", 60)
    time.sleep(5)
    moved.stop()
    restarted = Program(*java, far.bootstrap, state)
    pay(far, 1)
    (total,) = eventually(lambda: restarted.all("sum"), 90)[-1]
    print(f"111 payments of 1 were acknowledged, and their sum is {total}")
    return total < 111


judge(test)
