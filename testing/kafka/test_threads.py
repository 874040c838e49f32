"""A busy broker moves connections to its other threads."""

import gzip
import os
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

from clients import PATIENCE_S
from wire import GZIP, LATEST, Connection, batch


def test_a_connection_that_moves_keeps_the_order_of_its_requests_and_its_place(own_cluster):
    with patch.dict(os.environ, SENNIT_LOG="info,sennit_kafka=debug"):
        cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic, address, deadline = cluster.create_topic(4), cluster.bootstrap(), time.monotonic() + PATIENCE_S
    # It takes the broker long to decompress, and is then refused, so it fills no disk.
    slow = batch([b""], codec=GZIP, compress=lambda _: gzip.compress(bytes(16 << 20)))

    def moves():
        return (cluster.folder / "east-1/node.log").read_text().count("moved a Kafka connection")

    def work(partition):
        broker, end = Connection(address), 0
        while moves() < 2 or end % 40:
            assert time.monotonic() < deadline
            values = [b"<%d>" % offset for offset in range(end, end + 4)]
            for value in values:
                broker.begin_produce(topic, slow, partition)
                broker.begin_produce(topic, batch([value]), partition)
            for offset in range(end, end + 4):
                assert broker.finish_produce()[0] != 0
                assert broker.finish_produce() == (0, offset)
            while values:
                fetched = broker.fetch(topic, {partition: end})[partition]
                assert fetched.error == 0 and all(value in fetched.batch for value in values[: fetched.count])
                end, values = end + fetched.count, values[fetched.count :]
        assert end > 0 and broker.list_offsets(topic, LATEST, [partition]) == [(0, end)]

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(work, range(4)))
