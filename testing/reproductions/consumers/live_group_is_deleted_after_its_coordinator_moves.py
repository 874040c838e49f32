"""A group has a running member. Its coordinator's node is shut down cleanly, as in a rolling restart. A job that tidies up
then deletes the groups that are described as empty. The group must not be described so, nor be deleted, and its member
must get every record.

    control     another node is shut down
"""

import threading
import time

from confluent_kafka import ConsumerGroupState, KafkaException
from kafka_rig import Kafka, KafkaCluster, Member, eventually
from script import CONTROL, judge


def test():
    cluster = KafkaCluster(regions="east", nodes=4)
    east = cluster.kafka()
    east.create("orders")
    member = Member(east, "billing", "orders")
    eventually(lambda: east.send("orders", ["warm-up"]) and member.got and east.committed("billing"))
    producer, acked, stops = east.producer(), [], threading.Event()

    def produce():
        for number in range(10**9):
            producer.produce("orders", str(number), on_delivery=lambda error, it: error or acked.append(it.value().decode()))
            producer.poll(0)
            if stops.wait(0.01):
                return producer.flush(30)

    (thread := threading.Thread(target=produce, daemon=True)).start()
    time.sleep(3)
    node = cluster.node_at(east.describe("billing").coordinator.port)
    if CONTROL:
        node = next(name for name in cluster.nodes if name != node)
    tidier = Kafka(",".join(it["kafka"] for name, it in cluster.nodes.items() if name != node))
    assert tidier.describe("billing").members
    threading.Thread(target=cluster.fault, args=("stop", node)).start()
    began, is_deleted, seemed_empty = time.time(), False, False
    while time.time() < began + 10 and not is_deleted:
        try:
            if tidier.describe("billing").state == ConsumerGroupState.EMPTY:
                seemed_empty = True
                tidier.admin.delete_consumer_groups(["billing"], request_timeout=5)["billing"].result()
                is_deleted = True
                print(f"{time.time() - began:.1f} s after the stop began, the group was empty and was deleted")
        except KafkaException as error:
            print(error)
        time.sleep(0.1)
    time.sleep(15)
    stops.set()
    thread.join()
    time.sleep(5)
    assert acked[-1] in member.values(), "the member did not catch up"
    missed = set(acked) - set(member.values())
    print("the member:", [(round(at - began, 1), *rest) for at, *rest in member.events])
    print(f"it never got {len(missed)} of {len(acked)} acknowledged records")
    return seemed_empty or bool(missed)


judge(test)
