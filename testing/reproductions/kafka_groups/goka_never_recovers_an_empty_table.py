"""A goka processor never starts in a second region, or on a recreated table, since sarama is told of records that do not exist.

goka is a stream processor on sarama. It loads each partition of its table from the earliest offset to the latest, and begins work
once it has had the last of those. For an empty partition it is told 0 and 2^39, so it waits for ever, with no error. Only it writes
that table. Any program on sarama that reads "to the end" or asks "is it empty?" goes wrong in the same way. Release 0.7.0 works.

The promise, in docs/KAFKA.md: sarama is a tested client, and offsets "have no holes but for those that trims leave".

The cause is BUG-5306's fix: crates/kafka/src/list_offsets.rs:88 gives sarama 0 as the earliest offset of an empty partition too,
but does not give 0 as its latest.

  control    it runs in the first region
  recreated  it runs in the first region, after its table was deleted and created again
"""

import sys

from kafka_programs import Program, go_program
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge, say, wait_until

PROCESSOR = r"""
package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/IBM/sarama"
	"github.com/lovoo/goka"
	"github.com/lovoo/goka/codec"
	"github.com/lovoo/goka/storage"
)

func main() {
	brokers := strings.Split(os.Args[1], ",")
	config := goka.DefaultConfig()
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	goka.ReplaceGlobalConfig(config)
	client, err := sarama.NewClient(brokers, config)
	if err != nil {
		panic(err)
	}
	oldest, _ := client.GetOffset("counts-table", 0, sarama.OffsetOldest)
	newest, _ := client.GetOffset("counts-table", 0, sarama.OffsetNewest)
	fmt.Printf("[\"range\", %d, %d]\n", oldest, newest)
	count := func(ctx goka.Context, message any) {
		ctx.SetValue(message)
		fmt.Printf("[\"got\", %q]\n", message)
	}
	graph := goka.DefineGroup("counts", goka.Input("orders", new(codec.String), count), goka.Persist(new(codec.String)))
	processor, err := goka.NewProcessor(brokers, graph, goka.WithStorageBuilder(storage.MemoryBuilder()))
	if err == nil {
		err = processor.Run(context.Background())
	}
	fmt.Printf("[\"error\", %q]\n", fmt.Sprint(err))
}
"""


def shows_bug() -> bool:
    command = go_program(PROCESSOR, "github.com/lovoo/goka@v1.1.11")
    cluster = KafkaCluster(nodes=1, lanes=2).healthy()
    kafka = cluster.kafka("east" if CONTROL or "recreated" in sys.argv else "far")
    kafka.create("orders")
    kafka.create("counts-table", cleanup_policy="compact")
    if "recreated" in sys.argv:
        kafka.delete("counts-table")
        eventually(lambda: kafka.create("counts-table", cleanup_policy="compact") or True)
    producer = kafka.producer()
    producer.produce("orders", "order", key="customer")
    assert producer.flush(30) == 0
    processor = Program(*command, kafka.bootstrap)
    wait_until(lambda: processor.all("got") or processor.all("error"), 25)
    assert processor.all("range") and not processor.all("error"), (processor.lines, open(processor.log).read())
    say("the empty table's range is", processor.all("range"), "and the processor has handled", processor.all("got"))
    return not processor.all("got")


judge(shows_bug, 170)
