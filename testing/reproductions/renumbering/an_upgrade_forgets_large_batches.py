"""After an upgrade from the release at $RELEASE_0_5, the retry of a stored batch of over five runs never succeeds.

With `control`, $SENNIT stores the batch too, so the restart is no upgrade.
"""

import gzip
import os
import subprocess

from kafka_rig import KafkaCluster, eventually
from wire import Connection, batch
from script import BINARY, CONTROL, judge


def test():
    cluster = KafkaCluster(regions="east", nodes=1, lanes=2, program=BINARY if CONTROL else os.environ["RELEASE_0_5"])
    kafka, log = cluster.kafka(), f"{cluster.top}/again.log"
    kafka.create("orders")
    broker = Connection(kafka.bootstrap)
    large = batch([bytes(700_000)] * 6, broker.new_producer(), 0, codec=1, compress=gzip.compress)
    assert broker.produce("orders", large) == (0, 0)
    cluster.close()
    cluster.process = subprocess.Popen([BINARY, "dev", "--dir", cluster.dir], stdout=open(log, "w"), stderr=subprocess.STDOUT)
    eventually(lambda: "Ready" in open(log).read())
    broker = Connection(kafka.bootstrap)
    answers = [broker.produce("orders", large) for _ in range(4)]
    print("the retries' codes and offsets:", answers)
    return all(code for code, _ in answers)


judge(test)
