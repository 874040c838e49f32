"""Every client produces through a kill, a pause, a cut and a raise, and each acknowledgement is true.

testing/reproductions/kafka_clients/every_client_under_faults.py is the long form.
"""

import itertools
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from confluent_kafka.admin import AdminClient, NewTopic

from clients import CLIENTS, CONFLUENT, ClientFailed, Record, require
from wire import LATEST, PATIENCE_S, Connection


def test_every_clients_acknowledged_records_are_where_it_was_told(own_cluster):
    for client in CLIENTS:
        require(client.language)
    cluster = own_cluster("--regions", "east", "--nodes", "4", "--lanes", "4")
    topic, stops, acknowledged, successes = "orders", threading.Event(), {}, Counter()
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap()})
    admin.create_topics([NewTopic(topic, 4)])[topic].result()

    def produce(client):
        for job in itertools.takewhile(lambda _: not stops.is_set(), itertools.count()):
            kind = "idempotent" if job % 2 else "default"
            values = [f"{kind} {client.name} {job} {number}".encode() for number in range(200)]
            with suppress(ClientFailed):
                records = [Record(value, key=value) for value in values]
                places = client.produce(cluster.bootstrap(), topic, records, idempotent=kind == "idempotent")
                acknowledged.update(itertools.zip_longest(values, places))
                successes[client.name] += 1
            stops.wait(0.1)

    def let_each_succeed():
        before, deadline = successes.copy(), time.monotonic() + PATIENCE_S
        while idle := [it.name for it in CLIENTS if successes[it.name] == before[it.name]]:
            assert time.monotonic() < deadline, idle
            time.sleep(0.1)

    with ThreadPoolExecutor(len(CLIENTS)) as pool:
        producers = pool.map(produce, CLIENTS)
        try:
            let_each_succeed()
            for fault, remedy in [("kill east-1", "restart east-1"), ("pause east-2", "resume east-2"), ("isolate east-3", "heal")]:
                cluster.run("fault", *fault.split())
                time.sleep(4)
                cluster.run("fault", *remedy.split())
                cluster.wait_until_healthy()
            cluster.run("topic", "resize", topic, "--shards", 8)
            let_each_succeed()
        finally:
            stops.set()
        list(producers)

    ends = Connection(cluster.brokers()["east-4"]).list_offsets(topic, LATEST, range(8))
    assert not any(error for error, _ in ends)
    log = {it.place: it.value for it in CONFLUENT.consume(cluster.bootstrap(), topic, sum(end for _, end in ends))}
    copies = Counter(log.values())
    assert [value for value in acknowledged if not copies[value]] == []
    assert [value for value, count in copies.items() if count > 1 and value.startswith(b"idempotent")] == []
    # kafkajs gives no places, and a broker that cannot find an offset gives a negative one.
    placed = {value: place for value, place in acknowledged.items() if place and place[1] is not None and place[1] >= 0}
    assert placed
    assert [value for value, place in placed.items() if log.get(place) != value] == []
