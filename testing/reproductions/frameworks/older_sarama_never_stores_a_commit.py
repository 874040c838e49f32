"""A group of sarama 1.38 (of 2023), set to Kafka 2.8 and otherwise default, consumes and restarts. No fault.
None of its commits is stored, so it skips what was sent while it was down. With `control`, it is the tested sarama.
"""

import time

from apache_rig import one_region
from kafka_programs import Program, go_program
from kafka_rig import eventually
from script import CONTROL, judge

GO = r"""
package main
import ("context"; "fmt"; "io"; "os"; "strings"; "github.com/IBM/sarama")
type handler struct{}
func (handler) Setup(sarama.ConsumerGroupSession) error { return nil }
func (handler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (handler) ConsumeClaim(s sarama.ConsumerGroupSession, c sarama.ConsumerGroupClaim) error {
  fmt.Println(`["assigned"]`)
  for m := range c.Messages() { fmt.Printf("[\"got\", %q]\n", m.Value); s.MarkMessage(m, "") }
  return nil
}
func main() {
  ctx, cancel := context.WithCancel(context.Background())
  go func() { io.ReadAll(os.Stdin); cancel() }()
  config := sarama.NewConfig()
  config.Version = sarama.V2_8_0_0
  g, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), "billing", config)
  for err == nil && ctx.Err() == nil { err = g.Consume(ctx, []string{"orders"}, handler{}) }
  if err == nil { err = g.Close() }
  if err != nil { fmt.Printf("[\"error\", %q]\n", err.Error()) }
}
"""


def test():
    go = go_program(GO) if CONTROL else go_program(GO.replace("IBM", "Shopify"), "github.com/Shopify/sarama@v1.38.1")
    kafka, got, errors = one_region(), set(), []
    kafka.create("orders")
    for first in 0, 200:
        member = Program(*go, kafka.bootstrap)
        eventually(lambda member=member: member.all("assigned"))
        kafka.send("orders", range(first, first + 100))
        time.sleep(5)
        member.stop()
        got, errors = got | {int(value) for (value,) in member.all("got")}, errors + member.all("error")
        if first == 0:
            kafka.send("orders", range(100, 200))
    print(f"the group got {len(got)} of 300 records; commits: {kafka.committed('billing')}; errors: {errors}")
    return len(got) < 300


judge(test)
