"""One record with no timestamp changes the timestamps that sarama gives for other producers' records.

The first record has the timestamp -1, which is Kafka's "none". Another producer then sends 100 ordinary records.
sarama must give those with the timestamps that were sent.

With `micros`, the first record's timestamp is in microseconds by mistake. With `control`, it is an ordinary one.
With `apache`, it runs on Apache Kafka.
"""

import sys
import time

from apache_rig import one_region
from kafka_programs import Program, go_program
from script import CONTROL, judge

GO = r"""
package main
import ("fmt"; "os"; "strings"; "github.com/IBM/sarama")
func main() {
  consumer, err := sarama.NewConsumer(strings.Split(os.Args[1], ","), nil)
  if err != nil { panic(err) }
  partition, err := consumer.ConsumePartition("orders", 0, sarama.OffsetOldest)
  if err != nil { panic(err) }
  for range 101 {
    it := <-partition.Messages()
    fmt.Printf("[\"got\", %d, %q]\n", it.Timestamp.UnixMilli(), it.Timestamp.UTC())
  }
}
"""


def test():
    program, kafka, now = go_program(GO), one_region(), int(time.time() * 1000)
    kafka.create("orders")
    ordinary = [now + it for it in range(100)]
    for timestamps in [now if CONTROL else now * 1000 if "micros" in sys.argv else -1], ordinary:
        producer, errors = kafka.producer(), []
        for timestamp in timestamps:
            producer.produce("orders", "order", timestamp=timestamp, on_delivery=lambda error, _: errors.append(error))  # noqa: B023
        assert producer.flush(30) == 0 and not any(errors), errors[:1]
    consumer = Program(*program, kafka.bootstrap)
    consumer.stop()
    got = consumer.all("got")[1:]
    assert len(got) == 100
    changed = sum(ms != sent for (ms, _), sent in zip(got, ordinary, strict=False))
    print(f"{changed} of the 100 ordinary records have another timestamp. The first has {got[0][1]}")
    return changed > 0


judge(test)
