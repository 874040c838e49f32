"""In a topic that has a deleted one's name, sarama again skips in silence from a lower numbering's offset, or from 0.

`orders` is deleted and made again, and gets 200 records, of which none is trimmed. A consumer that stores its own offsets has handled 100
in east, and is started in far. It gets no error, and only the next new record. With `zero`, its store says 0, and it stays in east.
With `control` the topic is the first of its name, and it is refused, or with `zero` gets all.

Promise: KAFKA.md, "Offsets that you store yourself": "none skips in silence", and 0 starts at the beginning. BUG-5306 is listed as open
only for a higher numbering or a trimmed partition, and BUG-5301 (offset 0 in a recreated topic) as fixed.
Cause: the last change for BUG-5306 (crates/kafka/src/list_offsets.rs:92) tells sarama a recreated topic's real earliest offset.
"""

import sys
import time

from kafka_programs import Program, go_program
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge, say, wait_until

CONSUMER = r"""
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/IBM/sarama"
)

type handler struct{ stored int64 }

func (h handler) Setup(session sarama.ConsumerGroupSession) error {
	session.MarkOffset("orders", 0, h.stored, "")
	session.ResetOffset("orders", 0, h.stored, "")
	return nil
}

func (handler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (handler) ConsumeClaim(_ sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	fmt.Printf("[\"claimed\", %d]\n", claim.InitialOffset())
	for it := range claim.Messages() {
		fmt.Printf("[\"got\", %d, %q]\n", it.Offset, it.Value)
	}
	return nil
}

func main() {
	config := sarama.NewConfig()
	config.Consumer.Return.Errors = true
	config.Consumer.Offsets.AutoCommit.Enable = false
	group, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), "billing", config)
	if err != nil {
		panic(err)
	}
	stored, _ := strconv.ParseInt(os.Args[2], 10, 64)
	go func() {
		for err := range group.Errors() {
			fmt.Printf("[\"error\", %q]\n", err)
		}
	}()
	ctx, stop := context.WithCancel(context.Background())
	go func() { io.ReadAll(os.Stdin); stop() }()
	for ctx.Err() == nil {
		if err := group.Consume(ctx, []string{"orders"}, handler{stored}); err != nil {
			fmt.Printf("[\"error\", %q]\n", err)
			break
		}
	}
	group.Close()
}
"""


def shows_bug():
    command = go_program(CONSUMER)
    cluster = KafkaCluster().healthy()
    is_zero, other = "zero" in sys.argv, "far"
    if not CONTROL:
        cluster.must("topic", "create", "orders", "--shards", 1)
        cluster.must("topic", "delete", "orders", "--yes")
    cluster.must("topic", "create", "orders", "--shards", 1)
    kafka = cluster.kafka("east")
    offsets = kafka.send("orders", range(200))
    eventually(lambda: len(cluster.run("read", "--topic", "orders", "--region", other).stdout.splitlines()) == 200)

    region, handled, stored = ("east", 0, 0) if is_zero else (other, 100, offsets[100])
    consumer = Program(*command, cluster.bootstrap(region), stored)
    assert wait_until(lambda: consumer.all("claimed") or consumer.all("error"), 60), open(consumer.log).read()
    time.sleep(2)
    kafka.send("orders", [200])
    wait_until(lambda: consumer.all("error") or any(it[1] == "200" for it in consumer.all("got")), 20)
    consumer.stop()
    got, errors = [int(it[1]) for it in consumer.all("got")], consumer.all("error")
    missed = set(range(handled, 201)) - set(got)
    say(f"from offset {stored}, in {region}: it got {len(got)}, missed {len(missed)}, and had the errors {errors}")
    return bool(missed) and not errors


judge(shows_bug, 170)
