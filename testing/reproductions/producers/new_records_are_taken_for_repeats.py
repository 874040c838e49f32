"""After one send of an idempotent kafkajs producer fails, its next records are acknowledged and never stored.

kafkajs takes back the numbers of every partition of a request that failed, including those whose batches were stored.
Its next batches thus reuse numbers. Kafka calls a batch a repeat only if its first and last numbers are those of a stored
one, and refuses any other. Each send here must fail, or be stored.

By default the failure is a send to two partitions, one of whose records is too large. There is no fault.
With `pause`, it is a send that times out while the region's nodes are paused. With `control`, no send fails.
"""

import sys
import time

from confluent_kafka.admin import AdminClient, NewTopic
from dev_rig import DevCluster
from kafka_programs import KafkaJs
from script import CONTROL, judge


def shows_bug_on(cluster):
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap(), "log_level": 0})
    admin.create_topics([NewTopic("orders", 8)])["orders"].result()
    time.sleep(1)
    leaders = {number: it.leader for number, it in admin.list_topics("orders", 10).topics["orders"].partitions.items()}
    one, other = next((a, b) for a in leaders for b in leaders if a < b and leaders[a] == leaders[b])
    is_paused = "pause" in sys.argv
    if is_paused:
        producer = KafkaJs(cluster, {"requestTimeout": 2000, "retry": {"retries": 1}}, idempotent=True)
    else:
        producer = KafkaJs(cluster, idempotent=True)
    assert "ok" in producer.send("orders", [{"partition": one, "value": "first"}])
    messages = [{"partition": one, "value": f"bulk {n}"} for n in range(50)]
    if is_paused and not CONTROL:
        for node in cluster.nodes:
            cluster.pause(node)
    elif not CONTROL:
        messages.append({"partition": other, "value": "x" * (2 << 20)})
    print("the send of 50:", str(producer.send("orders", messages))[:120])
    for node in list(cluster.paused):
        cluster.resume(node)
    time.sleep(8 if is_paused else 0)
    outcomes = {f"order {n}": producer.send("orders", [{"partition": one, "value": f"order {n}"}]) for n in range(60)}
    acknowledged, stored = [value for value, outcome in outcomes.items() if "ok" in outcome], cluster.values("orders")
    lost = [value for value in acknowledged if value not in stored]
    print("order 0:", outcomes["order 0"])
    print(f"{len(acknowledged)} of 60 later sends were acknowledged, and {len(lost)} of those are not in the topic")
    return bool(lost)


def shows_bug():
    with DevCluster(ready_s=60).healthy() as cluster:
        return shows_bug_on(cluster)


if __name__ == "__main__":
    judge(shows_bug, seconds=None)
