"""Kafka's producers, consumers and groups notice nothing as lanes split."""

import itertools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import Consumer

from clients import FRANZ, JAVA_CLIENT, Client, Record, require
from test_history import REGIONS, Trial


def consume_in_group(trial: Trial, got: dict[int, list[int]], assignments: list[int]) -> None:
    """Commits after each poll, so that a split meets the coordinator's guarded appends."""
    settings = {"group.id": "billing", "auto.offset.reset": "earliest", "enable.auto.commit": False, "log_level": 0}
    consumer = Consumer(trial.settings(0) | settings)
    consumer.subscribe([trial.topic], on_assign=lambda _, partitions: assignments.append(len(partitions)))
    while not trial.stop_consumers.is_set():
        records = consumer.consume(500, 0.05)
        for it in records:
            assert not it.error(), it.error()
            got.setdefault(it.partition(), []).append(it.offset())
        if records:
            consumer.commit(asynchronous=False)
    consumer.close()


def test_the_checker_passes_a_history_in_which_lanes_split(own_cluster: Callable[..., Any], tmp_path: Path) -> None:
    cluster = own_cluster("--regions", ",".join(REGIONS), "--nodes", "3", "--lanes", "1", "--rtt", "20ms")
    got: dict[int, list[int]] = {}
    assignments: list[int] = []
    with ThreadPoolExecutor(16) as threads:
        trial = Trial(cluster, threads)
        try:
            for region, topic in itertools.product([0, 1], [trial.topic, trial.merged]):
                trial.start(trial.follow, region, topic)
            trial.start(consume_in_group, trial, got, assignments)
            producers = [trial.start(trial.produce, *it) for it in itertools.product([0, 1], [1, 20])]
            trial.wait_until(lambda: got)
            for lanes in [2, 3, 8]:
                trial.let_records_flow()
                cluster.run("admin", "grow", "--lanes", lanes, "--yes")
            trial.let_records_flow()
            trial.stop_producers.set()
            for producer in producers:
                producer.result()
            trial.wait_for_consumers(trial.history.begun)
            trial.wait_until(lambda: sum(map(len, got.values())) >= trial.history.begun)
        finally:
            trial.stop_producers.set()
            trial.stop_consumers.set()
    for client in trial.running:
        client.result()

    assert all(offsets == list(range(len(offsets))) for offsets in got.values()) and len(assignments) == 1
    trial.history.write(tmp_path / "history")
    print(cluster.run("check", tmp_path / "history"))


@pytest.mark.parametrize("client", [JAVA_CLIENT, FRANZ], ids=lambda it: it.name)
def test_other_clients_produce_and_resume_through_splits(own_cluster: Callable[..., Any], client: Client) -> None:
    """Each job runs beside a split, and the group resumes after it."""
    require(client.language)
    cluster, topic = own_cluster("--regions", "east", "--nodes", "3", "--lanes", "1"), "orders"
    cluster.run("topic", "create", topic, "--shards", 8)
    acknowledged: dict[bytes, tuple[int, int]] = {}
    consumed: list[Record] = []
    with ThreadPoolExecutor(1) as operator:
        for lanes in [2, 3, 8]:
            growth = operator.submit(cluster.run, "admin", "grow", "--lanes", lanes, "--yes")
            has_grown = False
            while not has_grown:
                has_grown = growth.done()
                values = [str(len(acknowledged) + number).encode() for number in range(5000)]
                records = [Record(value, key=value) for value in values]
                places = client.produce(cluster.bootstrap(), topic, records, idempotent=True)
                acknowledged.update(zip(values, places, strict=True))
            growth.result()
            consumed += client.consume(cluster.bootstrap(), topic, len(acknowledged) - len(consumed), group="billing")

    assert len(consumed) == len(acknowledged)
    assert {it.value: it.place for it in consumed} == acknowledged
    for partition in range(8):
        offsets = [it.offset for it in consumed if it.partition == partition]
        assert offsets == list(range(len(offsets)))
