"""One link of a five-node region is cut, and stays cut. Clients reach every node.

The bug: the two ends' HTTP gateways cannot append to, or read, the lanes that the other end heads, for as long as
the cut lasts. Both stay ready. If one end heads the epoch lane, some of Kafka's partitions stop too.
With `control`, one end is killed instead.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, Producer, TopicPartition
from cut_rig import CutCluster
from plain_rig import run

COUNT = 16


def scenario(is_control):
    cluster = CutCluster({"east": 5}, lanes=8, relayed=lambda a, b: True)
    cluster.must("topic", "create", "t", "--shards", COUNT)
    brokers = {"bootstrap.servers": ",".join(f"127.0.0.1:{it + 150}" for it in cluster.ports.values()), "log_level": 0}
    status = cluster.status()
    ends = [it for it in cluster.names if it != status["regions"][0]["leader"]][-2:]
    cluster.kill(ends.pop()) if is_control else cluster.cut(ends[:1], ends[1:])
    time.sleep(10)
    session = cluster.connect("east", timeout=5).session()
    for shard in range(8):
        session.append(shard, "the native client is served")

    def ask(node, path, body=None, headers=None):
        try:
            return cluster.http(node, path, body, headers, timeout=12)[0]
        except ValueError:
            return "not JSON"
        except OSError:
            return "timeout"

    with ThreadPoolExecutor(64) as pool:
        asked = {}
        for node in ends:
            asked[node, "append"] = [pool.submit(ask, node, f"/v1/append?shards={n}", b"x") for n in range(8)]
            keys = [{"Idempotency-Key": f"undated:{node}-{n}"} for n in range(8)]
            asked[node, "keyed append to shard 0"] = [pool.submit(ask, node, "/v1/append?shards=0", b"x", it) for it in keys]
            asked[node, "read"] = [pool.submit(ask, node, f"/v1/read?shards={n}") for n in range(8)]
        producer, stored, read = Producer(brokers), set(), set()
        for n in range(COUNT):
            producer.produce("t", b"x", partition=n, on_delivery=lambda error, it: error or stored.add(it.partition()))
        producer.flush(12)
        consumer = Consumer({**brokers, "group.id": "g", "enable.auto.commit": False})
        consumer.assign([TopicPartition("t", n, -2) for n in range(COUNT)])
        deadline = time.monotonic() + 10
        while read < stored and time.monotonic() < deadline:
            record = consumer.poll(0.2)
            if record and not record.error():
                read.add(record.partition())
    answers = {what: [it.result() for it in futures] for what, futures in asked.items()}
    for what, codes in answers.items():
        print(*what, codes)
    print(f"Kafka: of {COUNT} partitions, {len(stored)} took a record, and {len(read)} were read")
    print("failed:", set(range(COUNT)) - read, "epoch lane's head:", cluster.status()["epoch_lanes"][0]["head"])
    print("leaders:", [it.leader for it in Producer(brokers).list_topics("t", 10).topics["t"].partitions.values()])
    status = cluster.status()
    print("heads:", [it["head"] for it in status["lanes"]], "healthy:", status["healthy"], status["problems"], status["warnings"])
    return len(read) < COUNT or any(set(it) != {200} for it in answers.values())


run(scenario, seconds=285)
