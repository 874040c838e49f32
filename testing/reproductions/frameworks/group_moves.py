"""Java, franz-go and sarama each have a group with `client.id=_group.NAME`, and members in two regions that both write.
An operator moves the groups to and fro, with splits in between. Each member commits what it polls, and says which commits
were acknowledged. No record may be skipped, or come again after its commit. With `nodes`, nodes are killed too.
"""

import random
import sys
import threading
import time

from kafka_programs import Program, go_program, java_program
from kafka_rig import KafkaCluster
from script import judge, within

GO = r"""
package main
import ("context"; "fmt"; "os"; "strings"; "time"; "github.com/IBM/sarama"; "github.com/twmb/franz-go/pkg/kgo")
func say(kind string, v []byte) { fmt.Printf("[%q, %q, %d]\n", kind, v, time.Now().UnixMilli()) }
type handler struct{}
func (handler) Setup(sarama.ConsumerGroupSession) error { return nil }
func (handler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (handler) ConsumeClaim(s sarama.ConsumerGroupSession, c sarama.ConsumerGroupClaim) error {
  for m := range c.Messages() { say("got", m.Value); s.MarkMessage(m, "") }
  return nil
}
func main() {
  brokers, ctx := strings.Split(os.Args[2], ","), context.Background()
  if os.Args[1] == "franz" {
    c, _ := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.ConsumerGroup("franz"), kgo.ConsumeTopics(os.Args[3]),
      kgo.ClientID("_group.franz"), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll())
    for {
      records := c.PollRecords(ctx, 100).Records()
      for _, r := range records { say("got", r.Value) }
      if c.CommitRecords(ctx, records...) == nil { for _, r := range records { say("committed", r.Value) } }
      c.AllowRebalance()
    }
  }
  config := sarama.NewConfig()
  config.ClientID, config.Consumer.Offsets.Initial = "_group.sarama", sarama.OffsetOldest
  g, err := sarama.NewConsumerGroup(brokers, "sarama", config)
  if err != nil { panic(err) }
  for { g.Consume(ctx, []string{os.Args[3]}, handler{}); time.Sleep(200 * time.Millisecond) }
}
"""
JAVA = r"""
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.errors.*;
import org.apache.kafka.common.serialization.StringDeserializer;

public class Main {
  static void say(String kind, ConsumerRecords<String, String> records) {
    for (var it : records) System.out.println("[\"" + kind + "\", \"" + it.value() + "\", " + System.currentTimeMillis() + "]");
  }
  public static void main(String[] words) {
    Map<String, Object> settings = Map.of("bootstrap.servers", words[1], "group.id", "java", "client.id", "_group.java",
      "enable.auto.commit", false, "auto.offset.reset", "earliest",
      "partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
    var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of(words[2]));
    while (true) {
      var records = consumer.poll(Duration.ofMillis(100));
      say("got", records);
      try {
        consumer.commitSync();
        say("committed", records);
      } catch (CommitFailedException | RebalanceInProgressException | TimeoutException e) {}
    }
  }
}
"""


def test():
    go, java = go_program(GO), java_program(JAVA)
    cluster = KafkaCluster()
    regions = {name: cluster.kafka(name) for name in ("east", "far")}
    regions["east"].create("orders", 3)
    time.sleep(2)
    topic = "_merged.orders" if "merged" in sys.argv else "orders"
    commands = {"java": java, "franz": go, "sarama": go}
    groups = {name: [Program(*it, name, kafka.bootstrap, topic) for kafka in regions.values()] for name, it in commands.items()}
    deadline, acks = time.monotonic() + 130, set()

    def note(error, message):
        if not error:
            acks.add(message.value().decode())

    def produce():
        producers, number = [it.producer() for it in regions.values()], 0
        while time.monotonic() < deadline:
            producer, number = random.choice(producers), number + 1
            producer.produce("orders", str(number), partition=number % 3, on_delivery=note)
            producer.poll(0)
            time.sleep(0.01)
        for producer in producers:
            producer.flush(60)

    for name in groups:
        cluster.must("group", "lower-offsets", name, "accept", "--kafka")
    sender = threading.Thread(target=produce, daemon=True)
    sender.start()
    while time.monotonic() < deadline:
        for region in regions:
            time.sleep(6)
            if "nodes" in sys.argv:
                cluster.fault("restart", random.choice(list(cluster.nodes)))
            if random.random() < 0.5:
                cluster.fault("split", "east", "far")
                time.sleep(3)
                cluster.fault("heal")
            for name in groups:
                cluster.must("group", "move", name, "--kafka", "--region", region)
    sender.join()

    def lines(name, kind):
        return [line for it in groups[name] for line in it.all(kind)]

    within(40, lambda: time.sleep(2) or all(acks <= {value for value, _ in lines(name, "got")} for name in groups))
    wrong = False
    for name, members in groups.items():
        committed = dict(sorted(lines(name, "committed"), key=lambda it: -it[1]))
        skipped = acks - {value for value, _ in lines(name, "got")}
        again = [value for value, at in lines(name, "got") if at > committed.get(value, at)]
        dead = [open(it.log).read()[-800:] for it in members if it.process.poll() is not None]
        print(f"{name}: of {len(acks)}, {len(skipped)} were skipped and {len(again)} came after their commit", again[:8], dead)
        wrong |= bool(skipped or again or dead)
    return wrong


judge(test, 320)
