"""A fetch that is sent after `DeleteRecords` or `sennit erase` has returned still gets the records.

A consumer pages through a backlog. Its records are deleted, or with `erase` erased. For up to 100 ms more it gets them.

The promises: an offset that is trimmed is out of range (docs/KAFKA.md), and `erase` "returns once this region's readers no longer
get the entries" (docs/ERASURE.md).

The cause: crates/kafka/src/read_ahead.rs:48 and :195 trust a check for trims for 100 ms, and neither command waits that out.

With `control`, only fetches from 200 ms after the command count.
"""

import sys
import time

from kafka_requests import Wire
from kafka_rig import KafkaCluster
from script import CONTROL, background, folder, judge, say


def shows_bug() -> bool:
    cluster = KafkaCluster(regions="east")
    kafka, address, late = cluster.kafka(), cluster.endpoints("east", "kafka")[0], []
    for topic in (f"visits{it}" for it in range(5)):
        kafka.create(topic)
        kafka.send(topic, ["x" * 1000] * 10_000)
        bookmark, fetches = f"{folder()}/bookmark", []
        cluster.must("read", "--topic", topic, "--from", "end", "--bookmark", bookmark)

        wire = Wire(address)

        def page(wire: Wire = wire, topic: str = topic, fetches: list[tuple[float, int]] = fetches) -> None:
            offset = error = 0
            while not error and offset < 10_000:
                sent_at = time.monotonic()
                error, _, records = wire.fetch(topic, 0, offset, max_bytes=100)
                fetches.append((sent_at, len(records)))
                offset += len(records)
                time.sleep(0.005)

        pager = background(page)
        time.sleep(0.5)
        if "erase" in sys.argv:
            cluster.must("erase", "--shard", f"{topic}/0", "--before", bookmark, "--yes")
        else:
            assert Wire(address).delete_records(topic, 0, -1) == (0, 10_000)
        done_at = time.monotonic() + 0.2 * CONTROL
        pager.join(30)
        late.append(sum(count for sent_at, count in fetches if sent_at > done_at))
    say("records given to later fetches, in each round:", late)
    return any(late)


judge(shows_bug, 120)
