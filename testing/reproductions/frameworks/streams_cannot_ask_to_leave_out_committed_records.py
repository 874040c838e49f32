"""Streams has `client.id=_group.sums`, as KAFKA_GROUPS.md says, so that its group repeats nothing committed when it moves.
Streams adds a suffix to that id, so nothing is left out, and an unforced move counts 100 committed payments twice.
With `control`, no record is concurrent.
"""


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
    settings.put("client.id", "_group.sums");
    settings.put("commit.interval.ms", 500);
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
    java, cluster = java_program(JAVA), KafkaCluster()
    east, far = cluster.kafka(), cluster.kafka("far")
    east.create("payments")
    pay(east, 2)
    home = Program(*java, east.bootstrap, folder())
    eventually(lambda: far.committed("sums"))
    cluster.fault("split", "east", "far")
    pay(far, 0 if CONTROL else 1)
    pay(east, 100)
    eventually(lambda: east.committed("sums").get(("payments", 0)) == 102)
    home.stop()
    cluster.fault("heal")
    cluster.must("group", "move", "sums", "--kafka", "--region", "far")
    pay(far, 1 if CONTROL else 0)
    moved = Program(*java, far.bootstrap, folder())
    eventually(lambda: far.committed("sums").get(("payments", 0)) == 103, 90)
    (total,) = moved.all("sum")[-1]
    print(f"103 payments of 1 were acknowledged, and their sum is {total}")
    return total != 103


judge(test)
