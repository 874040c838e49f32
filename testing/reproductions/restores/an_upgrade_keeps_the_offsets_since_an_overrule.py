"""Release 0.6.0, in $LAST_RELEASE, overrules a lane, and leaves a hole in Kafka's offsets. The cluster is then upgraded, and overruled again.

The upgrade must keep each offset since the hole, and refuse the lost ones. Groups must skip nothing, and a member that runs
through the second overrule must get no error that Java's consumer would throw.
"""
import os
import time

from confluent_kafka import Consumer, TopicPartition
from loss_rig import Cluster, lane_of
from script import BINARY, main, say


def read(cluster, topic, offset):
    """Returns each value's offset, or the error."""
    consumer = Consumer(cluster.kafka(group_id="none", enable_auto_commit=False, enable_partition_eof=True, auto_offset_reset="error"))
    consumer.assign([TopicPartition(topic, 0, offset)])
    offsets = {}
    while not (record := consumer.poll(30)).error():
        offsets[record.value().decode()] = record.offset()
    consumer.close()
    return offsets if record.error().name() == "_PARTITION_EOF" else record.error().name()


def lose(cluster, topic, consume):
    time.sleep(10)
    nodes = cluster.replicas(0)
    cluster.copy_disks(nodes)
    time.sleep(1)
    cluster.produce(topic, [f"lost{n}" for n in range(50)])
    consume()
    # The other nodes must hear of what the lane will lose.
    time.sleep(2)
    cluster.roll_back(nodes)
    cluster.overrule(0)
    cluster.must("status", "--wait", 60)


def case(folder):
    faults = []

    def expect(label, got, wanted):
        say(label, "is right" if got == wanted else f"is {str(got)[:200]}, not {str(wanted)[:200]}")
        faults.extend([label] * (got != wanted))

    cluster = Cluster(folder, "cluster", {"east": 7})
    cluster.program = os.environ["LAST_RELEASE"]
    cluster.found(lanes=6)
    for topic in (f"orders{n}" for n in range(99)):
        cluster.must("topic", "create", topic, "--shards", 1)
        if lane_of(cluster.run("append", "--topic", topic, "0").stdout.split()[0]) == 0:
            break
    lose(cluster, topic, lambda: cluster.consume("idle", topic))
    new = [f"new{n}" for n in range(100)]
    cluster.produce(topic, new)
    cluster.consume("busy", topic)
    before = {name: read(cluster, name, 0) for name in (topic, f"_merged.{topic}")}

    cluster.kill(*cluster.nodes("east"))
    cluster.program = BINARY
    cluster.start(*cluster.nodes("east"))
    cluster.must("status", "--wait", 60)
    for name, offsets in before.items():
        expect(f"{name} after the hole", read(cluster, name, offsets["new0"]), {it: offsets[it] for it in new})
        expect(f"{name} in the hole", read(cluster, name, 51), "POLICY_VIOLATION")
    expect("the idle group", cluster.consume("idle", topic), (new, []))
    expect("the busy group", cluster.consume("busy", topic), ([], []))

    member, values, errors = Consumer(cluster.kafka(group_id="busy")), [], set()
    member.subscribe([topic])

    def take(last):
        deadline = time.monotonic() + 60
        while last not in values and time.monotonic() < deadline:
            if (record := member.poll(0.2)) is not None:
                errors.add(record.error().name()) if record.error() else values.append(record.value().decode())

    lose(cluster, topic, lambda: take("lost49"))
    cluster.produce(topic, ["later", "last"])
    take("last")
    member.close()
    expect("the running member", (values[-3:], "POLICY_VIOLATION" in errors), (["lost49", "later", "last"], False))
    expect("an offset from before the second overrule", read(cluster, topic, before[topic]["new0"]), "POLICY_VIOLATION")
    return faults


main(case, seconds=285)
