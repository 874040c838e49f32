"""A sarama consumer that has stored an offset of a deleted topic never reads the next topic of that name.

It rejoins its group several times a second, for ever. The error shows only with `Return.Errors`. With release 0.7.0 it resets.

The promise, in docs/KAFKA_GROUPS.md: after a recreation "a consumer finds an old offset out of range, and follows its
`auto.offset.reset`".

The cause is BUG-5306's fix: crates/kafka/src/list_offsets.rs:88 tells sarama that the partition begins at 0, so the old offset
seems in range. Its fetch is then out of range, and sarama never resets after a fetch's error.

With `control`, the topic is not recreated.
"""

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


def shows_bug() -> bool:
    command = go_program(CONSUMER)
    east = KafkaCluster(regions="east", nodes=1, lanes=2).healthy().kafka()
    east.create("orders")
    east.send("orders", range(9))
    if not CONTROL:
        east.delete("orders")
        eventually(lambda: east.create("orders") or True)
    consumer = Program(*command, east.bootstrap, 5)
    assert wait_until(lambda: consumer.all("claimed"), 60), open(consumer.log).read()
    time.sleep(2)
    producer = east.producer()
    producer.produce("orders", "new")
    assert producer.flush(30) == 0
    has_it = wait_until(lambda: any(it[1] == "new" for it in consumer.all("got")), 10)
    say("it joined", len(consumer.all("claimed")), "times, and got", consumer.all("got"), consumer.all("error")[:1])
    return not has_it


judge(shows_bug, 170)
