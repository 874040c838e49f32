"""Two admin clients of one region create a topic at once: one with `retention.ms=2000`, and one with no configs, which keeps
records for ever. Both are told that they created it, and the second one's records expire. Kafka refuses one of them.
With `control` they take turns. It takes `apache`.
"""

import time

from apache_rig import one_region
from confluent_kafka.admin import NewTopic
from kafka_rig import Kafka
from script import CONTROL, judge


def test():
    one = one_region()
    other, both = Kafka(one.bootstrap), []
    one.create("first")
    other.create("second")
    for topic in [f"orders-{n}" for n in range(20)]:
        short = one.admin.create_topics([NewTopic(topic, 1, config={"retention.ms": "2000"})])[topic]
        if CONTROL:
            short.result()
        plain = other.admin.create_topics([NewTopic(topic, 1)])[topic]
        if not plain.exception() and not short.exception():
            both.append(topic)
            other.send(topic, range(10))
    time.sleep(12)
    emptied = sum(other.range(topic)[0] > 0 for topic in both)
    print(f"both creations succeeded for {len(both)} of 20 topics, and {emptied} of those lost their records")
    return bool(both)


judge(test)
