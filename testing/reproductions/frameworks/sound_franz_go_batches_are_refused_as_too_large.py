"""A default franz-go producer (idempotent, Snappy) sends records of 30 KB of JSON to 400 partitions. The nodes hang for
8 s, and are restarted. The backlog's request decompresses to over 64 MiB, so sound batches get MESSAGE_TOO_LARGE, which is
final. Some are retries that are in the log already. With `pause` the nodes only pause. With `control` the disks are only slow.
With `older`, it is franz-go 1.18.
"""

import collections
import sys
import time

from confluent_kafka import OFFSET_BEGINNING, TopicPartition
from kafka_programs import Program, go_program
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge

PARTITIONS = 400
GO = r"""
package main
import ("context"; "fmt"; "os"; "strings"; "time"; "github.com/twmb/franz-go/pkg/kgo")
func main() {
  c, _ := kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Args[1], ",")...))
  value := []byte(strings.Repeat(`{"price": 1234567}, `, 1500))
  for n := range 16000 {
    c.Produce(context.Background(), &kgo.Record{Topic: "orders", Key: fmt.Append(nil, n), Value: value}, func(r *kgo.Record, e error) {
      if e == nil { fmt.Printf("[\"ack\", %s]\n", r.Key) } else { fmt.Printf("[\"error\", %s, %q]\n", r.Key, e.Error()) }
    })
    if n % 20 == 0 { time.Sleep(10 * time.Millisecond) }
    if n == 14000 { c.Flush(context.Background()) }
    if n > 14000 { time.Sleep(2 * time.Millisecond) }
  }
  c.Flush(context.Background())
  fmt.Println(`["done"]`)
}
"""


def stored_keys(kafka):
    consumer, keys, left = kafka.consumer("unused", enable_partition_eof=True), collections.Counter(), set(range(PARTITIONS))
    total = sum(consumer.get_watermark_offsets(TopicPartition("orders", it), timeout=20)[1] for it in left)
    consumer.assign([TopicPartition("orders", it, OFFSET_BEGINNING) for it in left])
    while keys.total() < total:
        keys.update(int(it.key()) for it in consumer.consume(1000, 0.2) if not it.error())
    return keys


def test():
    older = ["github.com/twmb/franz-go@v1.18.1", "github.com/twmb/franz-go/pkg/kmsg@v1.9.0"] * ("older" in sys.argv)
    go, cluster = go_program(GO, *older), KafkaCluster(regions="east")
    kafka = cluster.kafka()
    kafka.create("orders", PARTITIONS)
    producer = Program(*go, kafka.bootstrap)
    eventually(lambda: len(producer.all("ack")) > 500)
    # So that some batches are written, and not yet acknowledged.
    for node in cluster.nodes:
        cluster.fault("slow-disk", node, "--sync-delay", "50ms")
    time.sleep(0.3)
    if not CONTROL:
        for node in cluster.nodes:
            cluster.fault("pause", node)
        time.sleep(8)
        for node in cluster.nodes:
            cluster.fault("resume" if "pause" in sys.argv else "restart", node)
        cluster.paused.clear()
    eventually(lambda: producer.all("done"), 120)
    acks, errors, stored = [key for (key,) in producer.all("ack")], producer.all("error"), stored_keys(kafka)
    lost, twice = [key for key in acks if key not in stored], sum(count > 1 for count in stored.values())
    print(f"{len(acks)} acknowledged, of which {len(lost)} are not in the log {lost[:5]}; {twice} are there twice")
    print("failed, and whether in the log:", dict(collections.Counter((why[:17], key in stored) for key, why in errors)))
    return bool(lost or twice or errors)


judge(test)
