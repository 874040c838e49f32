"""A load for at-least-once Streams, with a repartition topic and a changelog. Each key gets 30 inputs within a second, and
its state is the set of those that it has had, so repeats are harmless. In the end, each key's last changelog record must
have all of its acknowledged inputs, and no instance may have died. The arguments name the faults, and may be combined:

`nodes` kills, stops, pauses, wipes and isolates nodes. `outage` restarts a whole region, or fills its disks.
`moves` has an operator move the group, unforced. `instances` kills and stops the instances. `both` writes in both regions.
"""

import collections
import random
import sys
import threading
import time

from confluent_kafka import OFFSET_BEGINNING, TopicPartition
from kafka_programs import Program, java_program
from kafka_rig import KafkaCluster, eventually
from script import folder, judge, within

SECONDS, PARTITIONS, INPUTS = 150, 4, 30
JAVA = r"""
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.*;
import org.apache.kafka.streams.state.Stores;

public class Main {
  public static void main(String[] words) throws Exception {
    var settings = new Properties();
    settings.put("bootstrap.servers", words[0]);
    settings.put("state.dir", words[1]);
    settings.put("application.id", "app");
    settings.put("commit.interval.ms", 1000);
    settings.put("statestore.cache.max.bytes", 0);
    settings.put("session.timeout.ms", 10000);
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    var builder = new StreamsBuilder();
    builder.<String, String>stream("inputs").map((key, value) -> KeyValue.pair(value.split(" ")[0], value.split(" ")[1])).groupByKey()
      .reduce((all, one) -> "" + (Long.parseLong(all) | Long.parseLong(one)), Materialized.as(Stores.inMemoryKeyValueStore("sets")));
    try (var streams = new KafkaStreams(builder.build(), settings)) {
      streams.setStateListener((now, before) -> System.out.println("[\"state\", \"" + now + "\"]"));
      streams.start();
      System.in.readAllBytes();
    }
  }
}
"""


def table(kafka):
    consumer, found, left = kafka.consumer("unused", enable_partition_eof=True), {}, set(range(PARTITIONS))
    consumer.assign([TopicPartition("app-sets-changelog", it, OFFSET_BEGINNING) for it in left])
    while left:
        for it in consumer.consume(10_000, 0.2):
            if it.error():
                left.discard(it.partition())
            else:
                found[int(it.key())] = int(it.value())
    consumer.close()
    return found


def test():
    java, cluster = java_program(JAVA), KafkaCluster(nodes=4 if "nodes" in sys.argv else 3)
    regions = {name: cluster.kafka(name) for name in ("east", "far")}
    regions["east"].create("inputs", PARTITIONS)
    homes, started, wanted = ["east", "east", "far"], [], collections.defaultdict(int)

    def start(region):
        started.append(Program(*java, regions[region].bootstrap, folder()))
        return started[-1]

    instances = [start(it) for it in homes]
    eventually(lambda: any(["RUNNING"] in it.all("state") for it in instances), 60)
    deadline = time.monotonic() + SECONDS

    def note(error, message):
        key, bit = map(int, message.value().split())
        wanted[key] |= 0 if error else bit

    def produce():
        producers, number = [regions[it].producer() for it in ["east"] + ["far"] * ("both" in sys.argv)], 0
        while time.monotonic() < deadline:
            producer, value = random.choice(producers), f"{number // INPUTS} {1 << number % INPUTS}"
            producer.produce("inputs", value, partition=number % PARTITIONS, on_delivery=note)
            producer.poll(0)
            number += 1
            time.sleep(0.005)
        for producer in producers:
            producer.flush(60)

    cluster.must("group", "lower-offsets", "app", "accept", "--kafka")
    sender, faults = threading.Thread(target=produce, daemon=True), collections.Counter()
    sender.start()
    kinds = [it for it in ("nodes", "outage", "moves", "instances") if it in sys.argv]
    while time.monotonic() < deadline and kinds:
        time.sleep(random.uniform(4, 9))
        kind, region = random.choice(kinds), random.choice(list(regions))
        nodes = [it for it in cluster.nodes if it.startswith(region)]
        if kind == "moves":
            cluster.must("group", "move", "app", "--kafka", "--region", list(regions)[faults[kind] % 2])
        elif kind == "instances":
            index = random.randrange(len(homes))
            random.choice([instances[index].kill, instances[index].stop])()
            instances[index] = start(homes[index])
        elif kind == "outage":
            kind = random.choice(["kill", "fill-disk"])
            nodes = random.sample(nodes, len(nodes) - random.randrange(2))
            for node in nodes:
                cluster.fault(kind, node)
            time.sleep(random.choice([1, 12, 25]))
            for node in nodes:
                cluster.fault(*(["restart", node] if kind == "kill" else ["heal"]))
        else:
            kind, node = random.choice(["kill", "stop", "pause", "isolate", "wipe"]), random.choice(nodes)
            cluster.fault("kill" if kind == "wipe" else kind, node)
            time.sleep(random.choice([0.3, 2, 4, 12]))
            mends = {"pause": ["resume", node], "isolate": ["heal"], "wipe": ["restart", node, "--wipe"]}
            cluster.fault(*mends.get(kind, ["restart", node]))
        faults[kind] += 1
        cluster.must("status", "--wait", 60)
    sender.join()

    def wrong():
        tables = {name: table(kafka) for name, kafka in regions.items()}
        return {name: [key for key, bits in wanted.items() if bits & ~it.get(key, 0)] for name, it in tables.items()}

    within(70, lambda: time.sleep(3) or not any(wrong().values()))
    lost, dead = wrong(), [it for it in started if ["PENDING_ERROR"] in it.all("state")]
    print(f"{len(wanted)} keys; faults {dict(faults)}; {len(dead)} instances died")
    print("keys that lack inputs:", {name: (len(keys), keys[:12]) for name, keys in lost.items()})
    for it in dead:
        print("".join([line[:300] for line in open(it.log) if "Exception" in line][-6:]))
    return any(lost.values()) or bool(dead)


judge(test, 420)
