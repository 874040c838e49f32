"""An idempotent producer's records are stored once, in order, and at the offsets that it was told."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

from clients import FRANZ, JAVA_CLIENT, PATIENCE_S
from wire import LATEST, Connection, batch

PARTITIONS = 6


def test_a_retry_is_known_whichever_broker_it_reaches(cluster, topic):
    one, two, three = map(Connection, cluster.brokers().values())
    producer = one.new_producer()
    first, second = batch([b"a", b"b"], producer, 0), batch([b"c"], producer, 2)
    assert two.produce(topic, second) == (KafkaError.NOT_ENOUGH_REPLICAS, -1)
    assert two.produce(topic, second) == (KafkaError.OUT_OF_ORDER_SEQUENCE_NUMBER, -1)
    for broker in [one, two, three]:
        assert [broker.produce(topic, it) for it in [first, second]] == [(0, 0), (0, 2)]
    assert [it["data"] for it in cluster.read(topic)] == ["a", "b", "c"]


def test_every_acknowledged_offset_is_the_consumed_one_through_kills_a_trim_and_a_restart(own_cluster, tmp_path):
    cluster = own_cluster("--regions", "east,far", "--nodes", "3", "--lanes", "4", "--rtt", "20ms")
    topic, acknowledged, followed, failures = cluster.create_topic(PARTITIONS), {}, [], []
    cluster.run("topic", "create", topic, "--shards", PARTITIONS, "--region", "far")
    settings = {"bootstrap.servers": cluster.bootstrap(), "reconnect.backoff.max.ms": 500}
    producer = Producer(settings | {"enable.idempotence": True, "linger.ms": 0})
    # The other region's records take offsets here too.
    remote = Producer({"bootstrap.servers": cluster.bootstrap("far"), "enable.idempotence": True})
    consumer = Consumer(settings | {"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "error"})
    consumer.assign([TopicPartition(topic, index, 0) for index in range(PARTITIONS)])

    def note(error, it):
        if error:
            failures.append(error)
        acknowledged[it.value()] = (it.partition(), it.offset())

    def wait_until(condition):
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            assert time.monotonic() < deadline and not failures, failures
            time.sleep(0.05)

    def let_records_flow():
        target = len(acknowledged) + 500
        wait_until(lambda: len(acknowledged) >= target)

    def inject_faults():
        let_records_flow()
        doomed = {it["data"].encode() for it in cluster.read(topic, "--bookmark", tmp_path / "bookmark")}
        for node in cluster.brokers():
            cluster.run("fault", "kill", node)
            let_records_flow()
            cluster.run("fault", "restart", node)
            cluster.wait_until_healthy()
        wait_until(lambda: doomed <= {value for value, _ in followed[:]})
        cluster.run("trim", "--topic", topic, "--before", tmp_path / "bookmark")
        for fault, node in itertools.product(["kill", "restart"], cluster.brokers()):
            cluster.run("fault", fault, node)
        cluster.wait_until_healthy()
        let_records_flow()
        return doomed

    def follow():
        for it in consumer.consume(10_000, 0.002):
            assert not it.error()
            followed.append((it.value(), (it.partition(), it.offset())))
        return len(followed)

    with ThreadPoolExecutor() as pool:
        faults, sent = pool.submit(inject_faults), 0
        while not faults.done():
            for partition in range(PARTITIONS):
                producer.produce(topic, b"east %09d" % sent, partition=partition, on_delivery=note)
                remote.produce(topic, b"far %09d" % sent, partition=partition)
                sent += 1
            producer.poll(0)
            remote.poll(0)
            follow()
        trimmed = faults.result()
    assert (producer.flush(PATIENCE_S), remote.flush(PATIENCE_S), failures) == (0, 0, [])
    wait_until(lambda: follow() >= 2 * sent)

    ends = Connection(cluster.brokers()["east-1"]).list_offsets(topic, LATEST, range(PARTITIONS))
    for partition, (_, end) in enumerate(ends):
        records = [(value, offset) for value, (index, offset) in followed if index == partition]
        assert [offset for _, offset in records] == list(range(end))
        for region in [b"east", b"far"]:
            expected = [b"%s %09d" % (region, n) for n in range(partition, sent, PARTITIONS)]
            assert [value for value, _ in records if value.startswith(region)] == expected
    places = dict(followed)
    assert len(acknowledged) == sent
    assert [(value, place) for value, place in acknowledged.items() if places[value] != place] == []
    kept = {value: place for value, place in followed if value not in trimmed}
    for client in [FRANZ, JAVA_CLIENT]:
        assert {it.value: it.place for it in client.consume(cluster.bootstrap(), topic, len(kept))} == kept
