"""A franz-go producer with its default settings sends 20 MB/s of keyed records to 96 partitions, and the region's nodes
are paused for 6 s. It then puts a batch of each partition in one request, of up to Kafka's 100 MiB. Sennit closes the
connection at 16 MiB, and the producer sends as much again, for ever, to a healthy region.
With `control` there is no pause. With `apache`, it runs on Apache Kafka, which passes.
"""

import collections
import signal
import sys
import time

from apache_rig import apache_brokers
from kafka_programs import Program, go_program
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge, within

COUNT = 20_000
GO = r"""
package main
import ("context"; "crypto/rand"; "fmt"; "os"; "strings"; "time"; "github.com/twmb/franz-go/pkg/kgo")
func main() {
  c, _ := kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Args[1], ",")...))
  for n := range 20000 {
    value := make([]byte, 10000)
    rand.Read(value)
    c.Produce(context.Background(), &kgo.Record{Topic: "orders", Key: fmt.Append(nil, n), Value: value}, func(r *kgo.Record, e error) {
      if e == nil { fmt.Printf("[\"ack\", %s]\n", r.Key) } else { fmt.Printf("[\"error\", %q]\n", e.Error()) }
    })
    if n % 20 == 0 { time.Sleep(10 * time.Millisecond) }
  }
  c.Flush(context.Background())
  fmt.Println(`["done"]`)
}
"""


def test():
    go = go_program(GO)
    if "apache" in sys.argv:
        kafka, faults = apache_brokers(1)
        (broker,) = [it.__self__ for it in faults.values()]

        def fault(kind):
            broker.process.send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGCONT)
    else:
        cluster = KafkaCluster(regions="east")
        kafka = cluster.kafka()

        def fault(kind):
            for node in cluster.nodes:
                cluster.fault(kind, node)

    kafka.create("orders", 96)
    producer = Program(*go, kafka.bootstrap)
    eventually(lambda: producer.all("ack"))
    if not CONTROL:
        fault("pause")
        time.sleep(6)
        fault("resume")
    within(60, lambda: producer.all("done"))
    acks, errors = producer.all("ack"), collections.Counter(it[:20] for (it,) in producer.all("error"))
    print(f"after 60 s: {len(acks)} acknowledged, {COUNT - len(acks) - errors.total()} unanswered, and failed: {dict(errors)}")
    return len(acks) < COUNT


judge(test)
