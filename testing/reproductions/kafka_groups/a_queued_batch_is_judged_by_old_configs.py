"""A batch that has waited 250 ms on its connection is judged by configs that were changed long before.

A topic is made compacted through one broker. Three seconds after that has returned, another broker gets a fetch that waits for
500 ms, and behind it a record with no key. It stores the record. There is no fault. sarama does not pipeline these two, so this
sends single requests.

The promise, in docs/KAFKA_GROUPS.md: "A broker judges batches by configs that it looked up within the last second", unless the
epoch lane is slow or down. This is BUG-5312, which is listed as fixed.

The cause: crates/kafka/src/config_refresh.rs:64 counts its 250 ms from the request's arrival, so a request that was queued for
that long does not wait for the lookup at all.

With `control`, there is no fetch.
"""

import struct
import time

from kafka_rig import KafkaCluster
from script import CONTROL, judge, say
from wire import FETCH, Connection, batch, one_topic, text

INCREMENTAL_ALTER_CONFIGS = 44


def shows_bug() -> bool:
    east = KafkaCluster(regions="east", lanes=2).healthy().kafka()
    east.create("orders")
    east.create("totals")
    broker, other = map(Connection, east.bootstrap.split(",")[:2])
    assert broker.produce("totals", batch([b"before"]))[0] == 0
    change = struct.pack(">ib", 1, 2) + text("totals") + struct.pack(">i", 1) + text("cleanup.policy") + b"\0" + text("compact") + b"\0"
    assert other.call(INCREMENTAL_ALTER_CONFIGS, 0, change).take("iih")[2] == 0
    time.sleep(3)
    if not CONTROL:
        broker.send(FETCH, 4, struct.pack(">iiiib", -1, 500, 1, 1 << 20, 0) + one_topic("orders", [struct.pack(">iqi", 0, 0, 1 << 20)]))
    broker.begin_produce("totals", batch([b"no key"]))
    if not CONTROL:
        broker.receive()
    say("the record with no key gets the code and the offset", answer := broker.finish_produce())
    return answer[0] == 0


judge(shows_bug, 90)
