"""What clients are told while nodes are killed and frozen and regions are cut, checked against the log."""

import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_rig import eventually

from drivers import Failed, program, record, texts

REGIONS = ["east", "far"]


def break_things(cluster):
    """Every node of east fails once, so each client's does. Then the lanes split."""
    for fault, cure, node in [("kill", "restart", "east-1"), ("pause", "resume", "east-2"), ("kill", "restart", "east-3")]:
        cluster.must("fault", fault, node)
        time.sleep(3)
        cluster.must("fault", cure, node)
        cluster.healthy()
    cluster.must("fault", "split", "east", "far")
    cluster.must("fault", "kill", "far-1")
    time.sleep(3)
    cluster.must("fault", "restart", "far-1")
    cluster.must("fault", "heal")
    cluster.healthy()
    cluster.must("admin", "grow", "--lanes", 5, "--yes")


def write(client, name, faults):
    """Each entry's stamp by its text, in the order of submission. A text has its writer, its key or `atomic`, and a number."""
    stamps = {}
    while not faults.done():
        keys = [[f"k{number % 7}"] if number % 10 else ["ann", "bob"] for number in range(50)]
        sent = [f"{name}/{it[0] if len(it) == 1 else 'atomic'}/{len(stamps) + number}" for number, it in enumerate(keys)]
        stamps |= zip(sent, client.stamps(*(record("orders", text, *it) for text, it in zip(sent, keys, strict=True))), strict=True)
        time.sleep(0.1)
    return stamps


def test_appends_tails_and_groups_lose_and_repeat_nothing(own_cluster, connect):
    cluster = own_cluster()
    # Each is given one node, and must find the others.
    writers = {region: connect(cluster.urls(region)[:1]) for region in REGIONS}
    tails = {region: connect(cluster.urls(region)[:1]) for region in REGIONS}
    members = [connect(cluster.urls()[:1]) for _ in range(2)]
    for topic in ["orders", "invoices"]:
        writers["east"].ask("create", topic=topic, shards=8)
    for client in [writers["far"], tails["far"]]:
        eventually(lambda: "invoices" in cluster.must("topic", "list", "--region", "far"))
        client.read("orders")
    for tail in tails.values():
        tail.tell("tail", topics=["orders"])
    for member in members:
        member.tell("process", group="billing", order="per-key", topics=["orders"], topic="invoices", batchEntries=200)

    with ThreadPoolExecutor() as pool:
        faults = pool.submit(break_things, cluster)
        written = [pool.submit(write, client, region, faults) for region, client in writers.items()]
        eventually(lambda: cluster.read("invoices"))
        members[0].kill()
        faults.result()
        stamps = written[0].result() | written[1].result()

    for region, tail in tails.items():
        entries = tail.take(len(stamps))
        assert sorted(zip(texts(entries), (it["stamp"] for it in entries), strict=True)) == sorted(stamps.items())
        assert texts(entries) == [it["data"] for it in cluster.read("orders", "--region", region)]
        for chain in {text.rpartition("/")[0] + "/" for text in stamps if "atomic" not in text}:
            assert [it for it in texts(entries) if it.startswith(chain)] == [it for it in stamps if it.startswith(chain)]

    def invoiced():
        return Counter(text for result in cluster.read("invoices") for text in result["data"].split())

    eventually(lambda: invoiced().total() >= len(stamps))
    assert invoiced() == Counter(stamps.keys())


def test_a_long_read_outlives_each_node(own_cluster, connect):
    cluster = own_cluster("--regions", "east", "--nodes", "3")
    client = connect(cluster.urls())
    client.ask("create", topic="orders", shards=4)
    # It is far more than sockets buffer, and the reader waits for each page to be taken.
    client.stamps(*(record("orders", f"{number} {'x' * 2000}", str(number)) for number in range(20_000)))
    client.answers.maxsize = 1
    client.tell("read", topics=["orders"])
    entries = []
    for node in cluster.addresses("east", "http"):
        entries += client.take(100)
        cluster.must("fault", "restart", node)
    entries += [entry for page in client.pages() for entry in page["entries"]]
    assert [it["stamp"] for it in entries] == [it["stamp"] for it in cluster.read("orders")]


def test_a_context_waits_for_its_causes_and_a_dead_region_refuses(own_cluster, connect):
    cluster = own_cluster()
    east, far = connect(cluster.urls()), connect(cluster.urls("far"), timeoutMs=3000)
    east.ask("create", topic="orders", shards=4)
    eventually(lambda: "orders" in cluster.must("topic", "list", "--region", "far"))
    cluster.must("fault", "split", "east", "far")
    east.stamps(record("orders", "order", "ann"))
    context = east.ask("context")
    with pytest.raises(Failed) as failed:
        far.ask("follow", **context)
    assert failed.value.answer["retryable"]
    patient = connect(cluster.urls("far"))
    patient.stamps(record("orders", "unrelated", "cy"))
    patient.tell("follow", **context)
    cluster.must("fault", "heal")
    patient.answer()
    patient.stamps(record("orders", "payment", "bob"))
    assert texts(patient.read("orders", keys=["ann", "bob"])[0]) == ["order", "payment"]

    for node in cluster.addresses("far", "http"):
        cluster.must("fault", "kill", node)
    [outcome] = far.append(record("orders", "never sent", "ann"))
    assert (outcome["error"], outcome["outcome"], outcome["retryable"]) == ("unreachable", "refused", True)


def test_rival_ledgers_never_overdraw_or_pay_twice(own_cluster, language):
    cluster = own_cluster("--regions", "east", "--nodes", "3")

    def ledger(lines):
        command = program(language, "ledger") + cluster.urls()
        done = subprocess.run(command, input="\n".join(lines), stdout=subprocess.PIPE, text=True, check=True, timeout=300)
        return [tuple(line.split(": ")) for line in done.stdout.splitlines()]

    assert ledger(["t0 bank ann 100", "t0 bank ann 100", "t1 ann bob -5"]) == [
        ("t0 bank ann 100", "paid"),
        ("t0 bank ann 100", "paid"),
        ("t1 ann bob -5", "not ID FROM TO AMOUNT"),
    ]
    # Each transfer is asked of two tellers.
    transfers = [f"s{number} ann shop{number % 3} 1" for number in range(150)]
    with ThreadPoolExecutor() as pool:
        tellers = [pool.submit(ledger, lines) for lines in [transfers[::2], transfers[1::2]] * 2]
        eventually(lambda: len(cluster.read("transfers")) > 5)
        for node in cluster.addresses("east", "http"):
            cluster.must("fault", "restart", node)
        verdicts = {verdict for teller in tellers for verdict in teller.result()}
    log = [it["data"] for it in cluster.read("transfers")]
    assert len(log) == len(set(log)) == 101
    assert verdicts == {(line, "paid" if line in log else "declined") for line in transfers}
