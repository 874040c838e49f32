"""Where a producer may begin at any number, its first batches keep their order (BUG-2710)."""

import itertools
import re
import struct
import subprocess
import threading

import pytest
from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient, NewTopic

from clients import JAVA, Record, require
from conftest import BINARY
from members import poll_until
from proxy import proxied
from wire import LATEST, PATIENCE_S, Connection, batch, crc32c

pytestmark = pytest.mark.skipif(not BINARY, reason="only in Sennit does any broker take any partition")


def recreated_topic(cluster):
    topic, admin = cluster.create_topic(), AdminClient({"bootstrap.servers": cluster.bootstrap()})
    admin.delete_topics([topic])[topic].result()
    poll_until(lambda: not admin.create_topics([NewTopic(topic, 1)])[topic].exception())
    brokers = list(map(Connection, cluster.brokers().values()))
    poll_until(lambda: all(it.list_offsets(topic, LATEST)[0][1] > 0 for it in brokers))
    return topic


@pytest.mark.parametrize("sequence", [0, 70])
def test_no_batch_overtakes_one_that_is_on_its_way_to_another_broker(cluster, sequence):
    topic, (one, two, _) = recreated_topic(cluster), map(Connection, cluster.brokers().values())
    producer = one.new_producer()
    first, second = batch([b"first"], producer, sequence), batch([b"second"], producer, sequence + 1)
    assert two.produce(topic, second) == (KafkaError.NOT_ENOUGH_REPLICAS, -1)
    if sequence:
        assert one.produce(topic, first) == (KafkaError.NOT_ENOUGH_REPLICAS, -1)
    assert [one.produce(topic, first)[0], two.produce(topic, second)[0]] == [0, 0]
    assert [it["data"] for it in cluster.read(topic)] == ["first", "second"]


def test_javas_producer_keeps_its_order_when_the_leader_changes_under_its_first_batch(cluster):
    require("java")
    topic, is_held, is_overtaken = recreated_topic(cluster), threading.Event(), threading.Event()

    def hold_the_first(request):
        if not is_held.is_set():
            is_held.set()
            is_overtaken.wait(PATIENCE_S)
        return request

    def note(answer):
        is_overtaken.set()
        return answer

    def change_the_leader(answer):
        if topic.encode() not in answer or (number := next(told)) == 0:
            return answer
        if number == 1:
            is_held.wait(PATIENCE_S)
            print("second", file=producer.stdin, flush=True)
        # The name is followed by the topic's id, two bytes, and its partition's error, index and leader.
        at = answer.index(topic.encode()) + len(topic) + 24
        other = min(ids - {int.from_bytes(answer[at : at + 4])})
        return answer[:at] + other.to_bytes(4) + answer[at + 4 :]

    told = itertools.count()
    ids = set(AdminClient({"bootstrap.servers": cluster.bootstrap()}).list_topics(topic).brokers)
    with proxied(cluster.brokers().values(), hold_the_first, note, change_the_leader) as bootstrap:
        command = [*JAVA, "org.apache.kafka.tools.ConsoleProducer", "--bootstrap-server", bootstrap, "--topic", topic]
        command += ["--command-property", "metadata.max.age.ms=200", "--command-property", "enable.idempotence=true"]
        command += ["--command-property", "request.timeout.ms=30000", "--command-property", "linger.ms=3000"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as producer:
            print("first", file=producer.stdin, flush=True)
            assert is_overtaken.wait(PATIENCE_S)
    assert [it["data"] for it in cluster.read(topic)] == ["first", "second"]


def test_every_client_goes_on_from_the_numbers_that_it_had_in_a_deleted_topic(cluster, client):
    def renumber(request):
        """Adds 70 to the sequence of its only batch, which starts with a base offset of 0 and has magic 2."""
        start = re.search(b"\0{10}(?!\0\0).{6}\2", request, re.DOTALL).start()
        end = start + 12 + int.from_bytes(request[start + 8 : start + 12])
        summed = bytearray(request[start + 21 : end])
        producer, _, sequence = struct.unpack_from(">qhi", summed, 22)
        if producer >= 0:
            summed[32:36] = (sequence + 70).to_bytes(4)
            renumbered.append(sequence)
        return request[: start + 17] + struct.pack(">I", crc32c(summed)) + summed + request[end:]

    topic, values, renumbered = recreated_topic(cluster), [f"{n:0200}" for n in range(300)], []
    with proxied(cluster.brokers().values(), renumber) as bootstrap:
        client.produce(bootstrap, topic, [Record(value.encode(), partition=0) for value in values], idempotent=True)
    assert renumbered.count(0) >= 2
    assert [it["data"] for it in cluster.read(topic)] == values
