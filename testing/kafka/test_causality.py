"""A record follows, in every region, all that its region had acknowledged or delivered before it was sent."""

import gzip
import itertools
import time

from confluent_kafka import KafkaError

from clients import CONFLUENT, FRANZ, JAVA_CLIENT, PATIENCE_S, SARAMA
from wire import FAR, GZIP, LATEST, Connection, batch


def test_a_merged_topic_gives_each_client_and_region_the_order_in_which_records_were_acknowledged(cluster):
    orders, payments = cluster.create_settled_topic(4), cluster.create_settled_topic(4)
    brokers, expected = [Connection(address) for address in cluster.brokers().values()], []
    for n in range(100):
        causes, effect = [b"order %d" % n] * 50, b"payment %d" % n
        first, second = batch(causes, codec=GZIP, compress=gzip.compress), batch([effect])
        assert brokers[n % 3].produce(orders, first, n % 4)[0] == 0
        assert brokers[(n + 1) % 3].produce(payments, second, n // 4 % 4)[0] == 0
        expected += [*causes, effect]
    for region, client in [("east", CONFLUENT), ("east", SARAMA), ("far", FRANZ), ("far", JAVA_CLIENT)]:
        consumed = client.consume(cluster.bootstrap(region), f"_merged.{orders}__{payments}", len(expected))
        assert [(it.offset, it.value) for it in consumed] == list(enumerate(expected, FAR * (region == "far")))
    assert [it["data"].encode() for it in cluster.read(f"{orders},{payments}", "--region", "far")] == expected


def test_an_effect_follows_a_cause_that_was_only_delivered_through_a_split_and_a_kill(own_cluster):
    cluster = own_cluster("--regions", "east,far", "--nodes", "4", "--lanes", "4", "--rtt", "20ms")
    orders, payments, expected = cluster.create_settled_topic(4), cluster.create_settled_topic(4), []
    seller, consumer, payer = (Connection(cluster.brokers()[f"east-{n}"]) for n in [2, 3, 4])
    faults = {30: ["split", "east", "far"], 60: ["kill", "east-1"], 90: ["restart", "east-1"], 120: ["heal"]}
    for n in range(150):
        if n in faults:
            cluster.run("fault", *faults[n])
        causes, effect = [b"order %d" % n] * 20, b"payment %d" % n
        seller.begin_produce(orders, batch(causes), n % 4)
        deadline = time.monotonic() + PATIENCE_S
        while not (fetched := consumer.fetch(orders, {n % 4: n // 4 * 20})[n % 4]).count:
            assert fetched.error == 0 and time.monotonic() < deadline
        assert fetched.count == 20 and payer.produce(payments, batch([effect]), n // 4 % 4)[0] == 0
        seller.receive()
        expected += [*causes, effect]
    for region in ["east", "far"]:
        consumed = FRANZ.consume(cluster.bootstrap(region), f"_merged.{orders}__{payments}", len(expected))
        assert [it.value for it in consumed] == expected


def test_a_merged_topic_has_an_atomic_entry_once_for_each_topic_and_names_its_source(cluster):
    one, other = cluster.create_settled_topic(), cluster.create_settled_topic()
    merged, broker = f"_merged.{one}__{other}", Connection(cluster.brokers()["east-1"])
    cluster.run("append", "--topic", f"{one},{other}", "both")
    broker.produce(other, batch([b"last"]))

    consumed = FRANZ.consume(cluster.bootstrap(), merged, 3)
    assert [(it.offset, it.value) for it in consumed] == [(0, b"both"), (1, b"both"), (2, b"last")]
    sources = [dict(it.headers)["sennit-source"].decode() for it in consumed]
    assert (set(sources[:2]), sources[2]) == ({f"{one}/0", f"{other}/0"}, f"{other}/0")
    assert broker.list_offsets(merged, LATEST) == [(0, 3)]
    # A consumer may resume between the two.
    rest = broker.fetch(merged, {0: 1})[0].batch
    assert rest.count(b"both") == 1 and sources[1].encode() in rest.split(b"last")[0]

    assert broker.produce(merged, batch([b"x"]))[0] == KafkaError.TOPIC_EXCEPTION
    assert broker.fetch(f"_merged.{one}__missing", {0: 0})[0].error == KafkaError.UNKNOWN_TOPIC_OR_PART


def test_an_acknowledged_offset_counts_the_records_of_other_regions(own_cluster):
    """With over 16 lanes, each region writes a shard in another. A head then cannot count the others' records."""
    cluster = own_cluster("--regions", "east,far", "--nodes", "4", "--lanes", "18", "--rtt", "20ms")
    topic = cluster.create_settled_topic(18)
    brokers = [Connection(cluster.brokers(region)[f"{region}-1"]) for region in ["far", "east"]]
    for partition, (turn, broker) in itertools.product(range(18), enumerate(2 * brokers)):
        deadline, end = time.monotonic() + PATIENCE_S, [FAR, 0][turn % 2] + 3 * turn
        while broker.list_offsets(topic, LATEST, [partition]) != [(0, end)]:
            assert time.monotonic() < deadline
        assert broker.produce(topic, batch([b"x"] * 3), partition) == (0, end)
