"""After one record is refused for good, an idempotent aiokafka producer's later sends to that partition never end.

The refused record has used a number, so the next batch leaves a gap. A broker must take that batch or report the gap,
as Kafka does with OUT_OF_ORDER_SEQUENCE_NUMBER. With `control`, no record is too large.
"""

import asyncio
import logging

from aiokafka import AIOKafkaProducer
from dev_rig import DevCluster
from script import CONTROL, judge


class Retries(logging.Handler):
    seen = []

    def emit(self, record):
        self.seen.append(record.getMessage())


async def hangs(bootstrap):
    logging.getLogger("aiokafka").addHandler(Retries())
    producer = AIOKafkaProducer(bootstrap_servers=bootstrap, enable_idempotence=True, max_request_size=4 << 20)
    await producer.start()
    for name, value in [("first", b"first"), ("second", bytes(10 if CONTROL else 2 << 20)), ("third", b"third")]:
        sending = asyncio.ensure_future(producer.send_and_wait("orders", value))
        if not (await asyncio.wait([sending], timeout=90))[0]:
            print(f"{name}: no outcome after 90 s and {len(Retries.seen)} retries. The last: {Retries.seen[-1:]}")
            return True
        print(f"{name}: {sending.exception()!r}" if sending.exception() else f"{name}: stored")
    return False


def shows_bug():
    with DevCluster(ready_s=60).healthy() as cluster:
        cluster.must("topic", "create", "orders", "--shards", 1)
        return asyncio.new_event_loop().run_until_complete(hangs(cluster.bootstrap()))


if __name__ == "__main__":
    judge(shows_bug, seconds=None)
