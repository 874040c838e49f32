"""Two admin clients change a topic at once, in one region: one sets cleanup.policy=compact, and one retention.ms.
In either order the topic is then compacted, and so keeps every record. With `control` they take turns, in both orders.
"""

import time

from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource
from kafka_rig import KafkaCluster
from script import CONTROL, judge


def alter(kafka, topic, name, value):
    entry = ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET)
    (done,) = kafka.admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=[entry])]).values()
    if CONTROL:
        done.result()
    return done


def test():
    cluster = KafkaCluster(regions="east")
    one, other, topics = cluster.kafka(), cluster.kafka(), [f"table-{n}" for n in range(20)]
    for n, topic in enumerate(topics):
        one.create(topic)
        one.send(topic, range(10))
        assert other.has(topic)
        changes = [(one, topic, "cleanup.policy", "compact"), (other, topic, "retention.ms", "2000")]
        for done in [alter(*it) for it in changes[:: 1 if n % 2 else -1]]:
            done.result()
    time.sleep(15)
    emptied = [topic for topic in topics if one.range(topic)[0] > 0]
    print(f"{len(emptied)} of {len(topics)} topics lost their records, though both changes succeeded")
    return bool(emptied)


judge(test)
