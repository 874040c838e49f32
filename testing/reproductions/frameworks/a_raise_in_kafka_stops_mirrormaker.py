"""MirrorMaker runs with the migration guide's settings, and one of Kafka's topics goes from 3 partitions to 4. Sennit
refuses that count, and MirrorMaker stops copying the other topic too. With `control`, it goes to 6.
"""

import time

from apache_rig import apache_kafka, java
from confluent_kafka.admin import NewPartitions
from kafka_rig import Kafka, KafkaCluster, eventually
from script import CONTROL, folder, judge, within

# The last line only saves waiting ten minutes.
SETTINGS = """
clusters = kafka, sennit
kafka.bootstrap.servers = {source}
sennit.bootstrap.servers = {target}
kafka->sennit.enabled = true
kafka->sennit.topics = .*
kafka.consumer.isolation.level = read_committed
replication.policy.class = org.apache.kafka.connect.mirror.IdentityReplicationPolicy
emit.heartbeats.enabled = false
offset-syncs.topic.location = target
sync.group.offsets.enabled = true
sync.group.offsets.interval.seconds = 5
emit.checkpoints.interval.seconds = 5
sennit.offset.flush.interval.ms = 5000
offset.lag.max = 0
sync.topic.acls.enabled = false
config.properties.exclude = (?!(cleanup.policy|retention.ms)$).*
refresh.topics.interval.seconds = 10
"""


def test():
    source, target, top = apache_kafka(), KafkaCluster(regions="east").kafka(), folder()
    with open(f"{top}/settings", "w") as file:
        file.write(SETTINGS.format(source=source.bootstrap, target=target.bootstrap))
    source.create("orders", 3)
    source.create("other")
    source.send("other", range(10))
    java("org.apache.kafka.connect.mirror.MirrorMaker", f"{top}/settings", log=f"{top}/log")
    eventually(lambda: target.has("other") and target.range("other")[1] == 10, 90)
    source.admin.create_partitions([NewPartitions("orders", 6 if CONTROL else 4)])["orders"].result()
    time.sleep(2)
    Kafka(source.bootstrap).send("orders", range(10), 3)
    time.sleep(40)
    source.send("other", range(10))
    within(100, lambda: target.range("other")[1] >= 20)
    copied = target.range("other")[1]
    print(f"100 s later, the other topic has {copied} of its 20 records")
    print(*{line[:200] for line in open(f"{top}/log") if "InvalidPartitions" in line or "Partition 3" in line})
    return copied < 20


judge(test)
