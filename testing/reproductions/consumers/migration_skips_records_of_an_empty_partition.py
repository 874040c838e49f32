"""Follows docs/KAFKA_MIGRATION.md for a topic of which one partition is empty, as its consumed records have been deleted.
After step 3 the group, with the default auto.offset.reset, must get every record that the producers then write.

    control     the partition still has its records
"""

import time

from apache_rig import java, lone_apache_broker, mirror_maker
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, folder, judge


def test():
    kafka, sennit = lone_apache_broker(), KafkaCluster(regions="east").kafka()
    kafka.create("orders", 2)
    for partition in 0, 1:
        kafka.send("orders", range(10), partition)
    assert len(kafka.work("billing", "orders", 20, auto_offset_reset="earliest")) == 20
    if not CONTROL:
        assert kafka.delete_records("orders", 10, partition=1) == 10
    print("the commits in Kafka:", kafka.committed("billing"))
    mirror_maker(kafka, sennit)
    eventually(lambda: sennit.has("orders") and sennit.committed("billing").get(("orders", 0)) == 10, 150)
    time.sleep(20)
    output = folder() + "/described"
    tool = "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand"
    java(tool, "--bootstrap-server", sennit.bootstrap, "--describe", "--group", "billing", log=output).wait()
    print("step 2 shows:", open(output).read())
    assert {row.split()[5] for row in open(output) if row.startswith("billing")} == {"0"}
    java(tool, "--bootstrap-server", sennit.bootstrap, "--group", "billing", "--topic", "orders", "--reset-offsets", "--to-current", "--execute", log=output).wait()
    # Step 4. The producers are ready a moment before the consumers have joined.
    new = {partition: [f"new-{partition}-{n}" for n in range(5)] for partition in (0, 1)}
    for partition, values in new.items():
        sennit.send("orders", values, partition)
    missed = sorted({*new[0], *new[1]} - set(sennit.work("billing", "orders", 30, seconds=10)))
    print("the group never got", missed)
    return bool(missed)


judge(test)
