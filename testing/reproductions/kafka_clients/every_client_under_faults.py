"""Idempotent producers of seven clients, and groups of five, through kills, pauses, stops, wipes, cuts and raises.

Each acknowledged record must be in the log once, at its acknowledged offset, and in its producer's order. Each group must
get every record, with the log's value at each offset. Consumers reset to the end, so a false "out of range" shows as a gap.

With `large`, librdkafka also sends compressed batches of several MiB. With `trims`, records that every group has committed
are deleted all the while. With `two`, a second region writes too. With `control`, there are no faults.
With `defaults`, only the clients that are idempotent by default are so, and the others may repeat records.
With `oversized`, each 700th record is too large for the cluster. It must not be stored, and its producer may then stop.
"""

import collections
import os
import random
import sys
import threading
import time

from confluent_kafka.admin import NewPartitions
from kafka_programs import Program, go_program, java_member, java_program
from kafka_requests import Wire
from kafka_rig import KafkaCluster, Member, eventually
from script import CONTROL, judge, within

PARTITIONS, SECONDS = 4, 110
# The clients' programs read these.
os.environ |= {word.upper(): "yes" for word in ("defaults", "oversized") if word in sys.argv}
NOT_IDEMPOTENT = {"sarama", "librdkafka", "aiokafka", "kafkajs"} if "defaults" in sys.argv else set()

GO = r"""
package main
import ("context"; "fmt"; "io"; "os"; "strings"; "sync"; "time"; "github.com/IBM/sarama"; "github.com/twmb/franz-go/pkg/kgo")
type handler struct{}
func (handler) Setup(sarama.ConsumerGroupSession) error { fmt.Println(`["assigned"]`); return nil }
func (handler) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (handler) ConsumeClaim(s sarama.ConsumerGroupSession, c sarama.ConsumerGroupClaim) error {
  for m := range c.Messages() { say("got", m.Partition, m.Offset, m.Value); s.MarkMessage(m, "") }
  return nil
}
func say(kind string, p int32, o int64, v []byte) { fmt.Printf("[%q, \"orders\", %d, %d, %q]\n", kind, p, o, v) }
func main() {
  brokers := strings.Split(os.Args[2], ",")
  ctx, cancel := context.WithCancel(context.Background())
  go func() { io.ReadAll(os.Stdin); cancel() }()
  config := sarama.NewConfig()
  key := func(n int) []byte { if os.Getenv("OVERSIZED") != "" && n % 700 == 699 { return make([]byte, 2 << 20) }; return nil }
  switch os.Args[1] {
  case "franz-produce":
    c, _ := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchMaxBytes(4 << 20))
    for n := 0; ctx.Err() == nil; n++ {
      c.Produce(context.Background(), &kgo.Record{Topic: "orders", Partition: int32(n % 4), Key: key(n), Value: fmt.Appendf(nil, "franz %d", n)}, func(r *kgo.Record, e error) {
        if e == nil { say("ack", r.Partition, r.Offset, r.Value) } else { fmt.Printf("[\"error\", %q, %q]\n", r.Value, e.Error()) }
      })
      time.Sleep(10 * time.Millisecond)
    }
    c.Flush(context.Background())
  case "franz-consume":
    c, _ := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.ConsumerGroup("franz"), kgo.ConsumeTopics("orders"), kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()),
      kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { fmt.Println(`["assigned"]`) }))
    for ctx.Err() == nil { for _, r := range c.PollFetches(ctx).Records() { say("got", r.Partition, r.Offset, r.Value) } }
  case "sarama-produce":
    if os.Getenv("DEFAULTS") == "" { config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1 }
    config.Producer.MaxMessageBytes = 4 << 20
    config.Producer.Return.Successes, config.Producer.Partitioner = true, sarama.NewManualPartitioner
    p, err := sarama.NewAsyncProducer(brokers, config)
    if err != nil { panic(err) }
    var all sync.WaitGroup
    all.Go(func() { for m := range p.Successes() { v, _ := m.Value.Encode(); say("ack", m.Partition, m.Offset, v) } })
    all.Go(func() { for e := range p.Errors() { fmt.Printf("[\"error\", %q, %q]\n", e.Msg.Value, e.Err.Error()) } })
    for n := 0; ctx.Err() == nil; n++ {
      p.Input() <- &sarama.ProducerMessage{Topic: "orders", Partition: int32(n % 4), Key: sarama.ByteEncoder(key(n)), Value: sarama.StringEncoder(fmt.Sprint("sarama ", n))}
      time.Sleep(5 * time.Millisecond)
    }
    p.AsyncClose()
    all.Wait()
  case "sarama-consume":
    g, err := sarama.NewConsumerGroup(brokers, "sarama", config)
    if err != nil { panic(err) }
    for ctx.Err() == nil { g.Consume(ctx, []string{"orders"}, handler{}); time.Sleep(200 * time.Millisecond) }
  }
}
"""

JAVA = r"""
import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;
public class Main {
  static volatile boolean stops;
  public static void main(String[] words) throws Exception {
    new Thread(() -> { try { System.in.readAllBytes(); } catch (Exception e) {} stops = true; }).start();
    try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", words[0], "compression.type", "lz4", "max.request.size", 4 << 20), new StringSerializer(), new StringSerializer())) {
      for (int n = 0; !stops; n++) {
        var value = "java " + n;
        var key = System.getenv("OVERSIZED") != null && n % 700 == 699 ? "x".repeat(2 << 20) : null;
        producer.send(new ProducerRecord<>("orders", n % 4, key, value), (it, error) -> System.out.println(error == null
          ? String.format("[\"ack\", \"orders\", %d, %d, \"%s\"]", it.partition(), it.offset(), value)
          : String.format("[\"error\", \"%s\", \"%s\"]", value, error.getClass().getSimpleName())));
        Thread.sleep(10);
      }
    }
  }
}
"""

PYTHON = r"""
import asyncio, itertools, json, logging, os, sys, threading, time
logging.disable()
kind, brokers, stops = sys.argv[1], sys.argv[2], threading.Event()
threading.Thread(target=lambda: (sys.stdin.read(), stops.set()), daemon=True).start()
say = lambda *line: (sys.stdout.write(json.dumps(line) + "\n"), sys.stdout.flush())
numbers = itertools.takewhile(lambda _: not stops.is_set(), itertools.count())
key = lambda n: bytes(2 << 20) if "OVERSIZED" in os.environ and n % 700 == 699 else None
settings = {"max_request_size": 4 << 20} | ({} if "DEFAULTS" in os.environ else {"enable_idempotence": True})
if kind in ("librdkafka", "large", "far"):
    from confluent_kafka import Producer
    large = {"compression.type": "zstd", "batch.size": 8 << 20, "message.max.bytes": 8 << 20, "linger.ms": 100} if kind == "large" else {}
    producer = Producer({"bootstrap.servers": brokers, "enable.idempotence": kind != "librdkafka" or "DEFAULTS" not in os.environ, "message.max.bytes": 4 << 20, "log_level": 0, **large})
    done = lambda e, m: say("error", m.value().decode(), e.name()) if e else say("ack", "orders", m.partition(), m.offset(), m.value().decode())
    for n in numbers:
        producer.produce("orders", f"{kind} {n}", key=bytes(60_000) if large else key(n), partition=(n // 40 if large else n) % 4, on_delivery=done)
        producer.poll(0)
        time.sleep((2 if n % 40 == 39 else 0) if large else 0.01)
    producer.flush(90)
elif kind == "kafka-python":
    from kafka import KafkaProducer
    producer = KafkaProducer(bootstrap_servers=brokers.split(","), **settings)
    for n in numbers:
        sent = producer.send("orders", f"{kind} {n}".encode(), key(n), partition=n % 4)
        sent.add_callback(lambda it, n=n: say("ack", "orders", it.partition, it.offset, f"{kind} {n}"))
        sent.add_errback(lambda e, n=n: say("error", f"{kind} {n}", type(e).__name__))
        time.sleep(0.03)
    producer.flush(90)
else:
    from aiokafka import AIOKafkaProducer
    async def run():
        async with AIOKafkaProducer(bootstrap_servers=brokers, **settings) as producer:
            for n in numbers:
                def done(it, value=f"{kind} {n}"):
                    say("error", value, repr(it.exception())) if it.exception() else say("ack", "orders", it.result().partition, it.result().offset, value)
                (await producer.send("orders", f"{kind} {n}".encode(), key(n), partition=n % 4)).add_done_callback(done)
                await asyncio.sleep(0.03)
    asyncio.run(run())
"""

NODE = r"""
const { Kafka } = require('kafkajs')
const consumer = new Kafka({ brokers: process.argv[1].split(','), logLevel: 0 }).consumer({ groupId: 'kafkajs', maxWaitTimeInMs: 500 })
consumer.on(consumer.events.GROUP_JOIN, () => console.log('["assigned"]'))
consumer.on(consumer.events.CRASH, ({ payload }) => console.log(JSON.stringify(['crash', payload.error.message, payload.restart])))
consumer.subscribe({ topic: 'orders' }).then(() => consumer.run({ eachMessage: async ({ partition, message }) =>
  console.log(JSON.stringify(['got', 'orders', partition, Number(message.offset), String(message.value)])) }))
"""

NODE_PRODUCER = r"""
const { Kafka } = require('kafkajs')
const producer = new Kafka({ brokers: process.argv[1].split(','), logLevel: 0 }).producer({ idempotent: !process.env.DEFAULTS })
const say = (...line) => console.log(JSON.stringify(line))
let stops = false
process.stdin.on('end', () => { stops = true }).resume()
producer.connect().then(async () => {
  for (let n = 0; !stops; n++) {
    const message = { value: `kafkajs ${n}`, partition: n % 4, key: process.env.OVERSIZED && n % 700 == 699 ? Buffer.alloc(2 << 20) : null }
    await producer.send({ topic: 'orders', messages: [message] }).then(
      ([it]) => say('ack', 'orders', message.partition, it ? Number(it.baseOffset) : null, message.value), error => say('error', message.value, error.message))
    await new Promise(resolve => setTimeout(resolve, 10))
  }
  process.exit(0)
})
"""


def test():
    go, java = go_program(GO), java_program(JAVA)
    cluster = KafkaCluster(regions="east,far" if "two" in sys.argv else "east", nodes=3 if "two" in sys.argv else 4)
    kafka = cluster.kafka()
    kafka.create("orders", PARTITIONS)
    names = ["java", "franz", "sarama", "kafkajs", "librdkafka"]
    east = [name for name in cluster.nodes if name.startswith("east")]
    for group in names:
        for partition in range(PARTITIONS):
            eventually(lambda: any(Wire(cluster.nodes[it]["kafka"]).commit(group, "orders", partition, 0) == 0 for it in east))  # noqa: B023
    groups = {
        "java": [java_member(kafka, "java", "orders")],
        "franz": [Program(*go, "franz-consume", kafka.bootstrap) for _ in range(2)],
        "sarama": [Program(*go, "sarama-consume", kafka.bootstrap) for _ in range(2)],
        "kafkajs": [Program("node", "-e", NODE, kafka.bootstrap)],
    }
    members = [Member(kafka, "librdkafka", "orders", partition_assignment_strategy="cooperative-sticky") for _ in range(2)]
    producers = {"java": Program(*java, kafka.bootstrap)}
    producers["kafkajs"] = Program("node", "-e", NODE_PRODUCER, kafka.bootstrap)
    producers |= {it: Program(*go, f"{it}-produce", kafka.bootstrap) for it in ["franz", "sarama"]}
    for kind in ["librdkafka", "kafka-python", "aiokafka"] + ["large"] * ("large" in sys.argv):
        producers[kind] = Program(sys.executable, "-c", PYTHON, kind, kafka.bootstrap)
    if "two" in sys.argv:
        eventually(lambda: cluster.kafka("far").has("orders"))
        producers["far"] = Program(sys.executable, "-c", PYTHON, "far", cluster.kafka("far").bootstrap)
    eventually(lambda: all(it.all("ack") for it in producers.values()))
    deadline, faults, trims = time.monotonic() + SECONDS, [], []

    def trim():
        while time.monotonic() < deadline:
            try:
                commits = [kafka.committed(it) for it in names]
                for partition in range(PARTITIONS):
                    trims.append(kafka.delete_records("orders", min(it["orders", partition] for it in commits), partition))
            except Exception:
                pass
            time.sleep(0.3)

    trimmer = threading.Thread(target=trim if "trims" in sys.argv else None, daemon=True)
    trimmer.start()
    while time.monotonic() < deadline:
        time.sleep(random.uniform(2, 5))
        if not CONTROL:
            kind, node = random.choice(["kill", "kill", "pause", "pause", "stop", "isolate", "wipe"]), random.choice(east)
            cluster.fault("kill" if kind == "wipe" else kind, node)
            time.sleep(random.choice([0.3, 1, 2, 4, 12]))
            cluster.fault(*{"pause": ["resume", node], "isolate": ["heal"], "wipe": ["restart", node, "--wipe"]}.get(kind, ["restart", node]))
            faults.append(kind)
            is_raise_due = len(faults) % 5 == 0
            if kind == "wipe" or is_raise_due:
                cluster.must("status", "--wait", 60)
            if is_raise_due:
                kafka.admin.create_partitions([NewPartitions("orders", PARTITIONS << len(faults) // 5)])["orders"].result()
    wrong = []
    for it in producers.values():
        it.process.stdin.close()
    for name, it in producers.items():
        it.stop(70)
        if it.process.returncode and "oversized" in sys.argv:
            print(f"{name}'s producer stopped: {open(it.log).read()[-300:]}")
        elif it.process.returncode:
            wrong.append(f"{name}'s producer died: {open(it.log).read()[-600:]}")

    def gotten():
        found = {name: [tuple(line[1:]) for it in programs for line in it.all("got")] for name, programs in groups.items()}
        return found | {"librdkafka": [line[1:] for it in members for line in list(it.got)]}

    trimmer.join()
    time.sleep(3)
    log, wire = {}, Wire(cluster.nodes["east-1"]["kafka"])
    ends = [wire.offset("orders", partition, -1)[1] for partition in range(PARTITIONS)]
    for partition, end in enumerate(ends):
        offset = wire.offset("orders", partition, -2)[1]
        while offset < end:
            error, _, records = wire.fetch("orders", partition, offset)
            assert error == 0, error
            log |= {(partition, at): value.decode() for at, value in records}
            offset += len(records)
    within(60, lambda: time.sleep(2) or all(len({it[:2] for it in got}) == sum(ends) for got in gotten().values()))
    for name, got in gotten().items():
        changed = sum(log.setdefault(it[:2], it[2]) != it[2] for it in got)
        missing = sum(ends) - len({it[:2] for it in got})
        print(f"group {name}: {len(got)} deliveries of {sum(ends)} records, {missing} missing, {changed} changed")
        wrong += [f"group {name}"] * bool(changed or missing)
    print("kafkajs's crashes:", groups["kafkajs"][0].all("crash"))
    places, last = collections.defaultdict(list), {}
    for (partition, offset), value in sorted(log.items()):
        places[value].append((partition, offset))
        name, number = value.split()
        if last.get((name, partition), -1) >= int(number) and name not in NOT_IDEMPOTENT:
            wrong.append(f"{value} is repeated or out of order at {partition}/{offset}")
        if "oversized" in sys.argv and int(number) % 700 == 699 and name != "large":
            wrong.append(f"{value} is too large, and is stored")
        last[name, partition] = int(number)
    for name, it in producers.items():
        acks, errors = it.all("ack"), it.all("error")
        def unknown(offset):
            return offset is None or offset < 0 or name == "far"  # noqa: B023
        lost = [value for *_, value in acks if value not in places]
        moved = [value for _, p, o, value in acks if not unknown(o) and log.get((p, o)) != value]
        kinds = collections.Counter((why[-60:], value in places) for value, why in errors)
        print(f"{name}: {len(acks)} acknowledged, {len(lost)} lost, {len(moved)} at another offset; errors, and if stored: {dict(kinds)}")
        kept = [value for value, why in errors if "large" in why.lower() and value in places]
        if name == "kafka-python":
            # It gives one batch's final error to every record in flight, on any partition.
            kept = [value for value in kept if places[value][0][0] == 699 % PARTITIONS]
        wrong += [f"producer {name}: {lost[:3]} {moved[:3]} {kept[:3]}"] * bool(lost or moved or kept)
    print(len(faults), "faults:", dict(collections.Counter(faults)), "trims:", len(set(trims)), "wrong:", len(wrong), wrong[:8])
    return bool(wrong)


judge(test, 295)
