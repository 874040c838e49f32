"""Twelve groups each have a default franz-go member in east and one in far. An operator moves each to far, unforced.
A member whose automatic commit is refused before its heartbeat is keeps its partitions, and consumes beside far for ever.
With `control`, east is idle during the moves, so no commit is sent, and each member hears of the move by a heartbeat.
"""

import itertools
import threading
import time

from kafka_programs import Program, go_program
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, judge

GO = r"""
package main
import ("context"; "fmt"; "os"; "strings"; "github.com/twmb/franz-go/pkg/kgo")
func main() {
  c, _ := kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Args[1], ",")...), kgo.ConsumerGroup(os.Args[2]), kgo.ConsumeTopics("orders"))
  for { for _, r := range c.PollFetches(context.Background()).Records() { fmt.Printf("[\"got\", %q]\n", r.Value) } }
}
"""


def test():
    go, cluster = go_program(GO), KafkaCluster()
    east, far, groups = cluster.kafka(), cluster.kafka("far"), [f"billing-{n}" for n in range(12)]
    east.create("orders")
    is_quiet = threading.Event()

    def produce():
        for number in itertools.takewhile(lambda _: not is_quiet.wait(0.1), itertools.count()):
            east.send("orders", [number])

    threading.Thread(target=produce, daemon=True).start()
    homes = [Program(*go, east.bootstrap, group) for group in groups]
    eventually(lambda: all(it.all("got") for it in homes))
    standbys = [Program(*go, far.bootstrap, group) for group in groups]
    if CONTROL:
        is_quiet.set()
    time.sleep(12)
    for group in groups:
        cluster.must("group", "move", group, "--kafka", "--region", "far")
    time.sleep(60)
    is_quiet.set()
    cluster.kafka().send("orders", ["late"])
    eventually(lambda: all(["late"] in it.all("got") for it in standbys))
    time.sleep(5)
    both = sum(["late"] in it.all("got") for it in homes)
    print(f"a record that was sent a minute after the moves was processed in both regions by {both} of {len(groups)} groups")
    return both > 0


judge(test)
