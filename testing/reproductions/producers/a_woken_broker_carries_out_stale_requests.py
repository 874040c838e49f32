"""A broker that wakes from a pause carries out requests that their clients gave up, and repeated elsewhere, long ago.

By default: an operator empties a partition (DeleteRecords to the high watermark) while its leader is paused, and repeats
the call until it succeeds. Records are then produced and acknowledged. They must still be there once the broker wakes.

With `produce`: a plain producer, with one request in flight, awaits each of a key's values. The last must stay last.
With `control`: the paused broker is killed and restarted, and so never reads the old request.
"""

import sys
import time

from confluent_kafka import OFFSET_END, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from dev_rig import DevCluster
from script import CONTROL, judge


def send(producer, value):
    outcomes = []
    producer.produce("orders", value, key="account-17", on_delivery=lambda error, _: outcomes.append(error))
    producer.flush(90)
    assert outcomes == [None], outcomes


def until_done(call):
    for attempt in range(1, 30):
        [future] = call().values()
        if not future.exception():
            return print(f"attempt {attempt} succeeded")
        print(f"attempt {attempt}: {future.exception()}")
        time.sleep(0.3)
    raise RuntimeError("the call never succeeded")


def shows_bug():
    with DevCluster(nodes=4, ready_s=60).healthy() as cluster:
        settings = {"bootstrap.servers": cluster.bootstrap(), "log_level": 0}
        timeouts = {"socket.timeout.ms": 5000, "request.timeout.ms": 5000, "socket.connection.setup.timeout.ms": 2000}
        admin = AdminClient(settings)
        admin.create_topics([NewTopic("orders", 1)])["orders"].result()
        producer = Producer(settings | timeouts | {"max.in.flight": 1})
        send(producer, "balance 0")
        metadata = admin.list_topics("orders", 10)
        leader = metadata.topics["orders"].partitions[0].leader
        victim = cluster.name_of(leader)
        others = settings | {"bootstrap.servers": ",".join(it["kafka"] for name, it in cluster.nodes.items() if name != victim)}
        # This deletes nothing. It connects the admin client to the leader, as any earlier use would have.
        [future] = admin.delete_records([TopicPartition("orders", 0, 0)]).values()
        future.result()
        cluster.pause(victim)
        if "produce" not in sys.argv:
            def call():
                return admin.delete_records([TopicPartition("orders", 0, OFFSET_END)], request_timeout=5)
            [future] = call().values()
            print("the first run of the tool:", future.exception() or "succeeded")
            # That tool has ended, and its connections are closed. The operator runs it again.
            admin = AdminClient(others)
            if future.exception():
                until_done(call)
            producer = Producer(others | {"enable.idempotence": True})
        values = [f"balance {n}" for n in range(1, 101)]
        for value in values:
            send(producer, value)
        assert cluster.values("orders", "--from", "oldest")[-100:] == values
        time.sleep(10)
        if CONTROL:
            cluster.paused.clear()
            cluster.must("fault", "restart", victim)
        else:
            cluster.resume(victim)
        time.sleep(6)
        left = cluster.values("orders", "--from", "oldest")
        print(f"100 were acknowledged, and {len(set(left) & set(values))} of them are left. The log ends with {left[-3:]}")
        return left[-100:] != values


judge(shows_bug, seconds=None)
