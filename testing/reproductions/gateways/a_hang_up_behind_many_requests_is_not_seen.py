"""After a pause of 2.4 s, a broker appends the requests of a producer that has hung up, behind that producer's later records.

A librdkafka producer without idempotence sends many small requests to a paused broker. It gives up, closes its connection,
and `last` is appended through another node. Its hang-up is in the broker's socket before that wakes.
With `control`, it sends 3 requests instead of 1,500.
"""

import sys
import time

import sennit
from kafka_rig import KafkaCluster
from script import CONTROL, judge

REQUESTS = next((int(word) for word in sys.argv[1:] if word.isdigit()), 3 if CONTROL else 1500)


def test():
    cluster = KafkaCluster(regions="east", nodes=4, lanes=1)
    kafka = cluster.kafka()
    kafka.create("prices")
    client = sennit.connect(cluster.file)
    session, topic = client.session(), client.topic("prices")
    producer = kafka.producer(enable_idempotence=False, linger_ms=0, batch_num_messages=1)
    producer.produce("prices", "first")
    assert producer.flush(20) == 0
    metadata = producer.list_topics("prices", timeout=20)
    node = cluster.node_at(metadata.brokers[metadata.topics["prices"].partitions[0].leader].port)

    began = time.monotonic()
    cluster.fault("pause", node)
    for number in range(REQUESTS):
        producer.produce("prices", f"old {number}")
    time.sleep(0.1)
    producer.purge()
    del producer
    session.append(topic, "last")
    assert time.monotonic() - began < 2.4, "the failover was slow"
    time.sleep(began + 2.4 - time.monotonic())
    cluster.fault("resume", node)
    time.sleep(12)
    values = [entry.data.decode() for entry in session.read(topic)]
    late = values[values.index("last") + 1 :]
    print(f"{len(late)} abandoned records follow the last:", late[:5])
    return bool(late)


judge(test)
