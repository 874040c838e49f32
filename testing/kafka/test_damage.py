"""A batch that no disk has whole costs only its own records."""

import os
import re
import time

from confluent_kafka import KafkaError

from members import commit, committed
from wire import Connection, batch

LOST = b"the batch that is damaged"


def test_times_and_commits_work_beside_a_lost_batch(own_cluster):
    """BUG-3704."""
    cluster = own_cluster("--regions", "east", "--nodes", "1", "--lanes", "2")
    topic, broker = cluster.create_topic(), Connection(cluster.bootstrap())
    ahead_ms = int(time.time() + 3600) * 1000
    for number in range(9):
        records = batch([LOST if number == 4 else b"whole"] * 5, timestamp=ahead_ms + number)
        assert broker.produce(topic, records) == (0, 5 * number)
    # A restart closes the segment, so that the damage is no torn write.
    for _ in range(2):
        cluster.run("fault", "restart", "east-1")
        cluster.wait_until_healthy()
        cluster.run("fault", "stop", "east-1")
    for segment in (cluster.folder / "east-1/data").glob("*.log"):
        with segment.open("r+b") as file:
            for found in re.finditer(LOST, file.read()):
                os.pwrite(file.fileno(), b"X", found.start())
    cluster.run("fault", "restart", "east-1")
    cluster.run("append", "--topic", topic, "last")

    broker = Connection(cluster.bootstrap())
    whole, lost = [[(0, 5 * number)] for number in range(9)], [[(KafkaError.INVALID_MSG, -1)]]
    for _ in "reading", "indexed":
        found = [broker.list_offsets(topic, ahead_ms + number) for number in range(9)]
        # Nothing says how late the lost records were dated, so the next batch's time fails too.
        assert found[4:] == 2 * lost + whole[6:]
    commit(cluster.bootstrap(), "billing", topic, {0: 20})
    assert committed(cluster.bootstrap(), "billing") == {0: 20}
