"""The Python snippets in the documents. Each page gets a new cluster, as its reader would have."""

import os
import re
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import BINARY, Cluster, running

import sennit

ROOT = Path(__file__).parents[2]


def snippets(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / page).read_text(), re.S)


@pytest.fixture
def dev(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("SENNIT_CLUSTER", raising=False)
    with running("dev", "--nodes", "3", "--lanes", "4"):
        Cluster(tmp_path / ".sennit").run("status", "--wait", "60")
        yield


@pytest.mark.parametrize(
    "page", ["python/README.md", "docs/CONCEPTS.md", "docs/SNAPSHOTS.md", "docs/guides/cross-region-rule.md"]
)
def test_a_page_runs_from_top_to_bottom(dev, page):
    assert snippets(page, "python")
    exec("\n".join(snippets(page, "python")), {})


def test_the_box_offices_sell_their_own_shows_through_a_split(dev):
    page, cluster = {}, Cluster(Path(".sennit"))
    exec(snippets("docs/guides/cross-region-rule.md", "python")[0], page)
    east, far = page["BoxOffice"]("east"), page["BoxOffice"]("far")
    assert east.hand_over("lear", "far")
    far.session.follow(east.session.context)
    cluster.run("fault", "split", "central", "far")
    with cluster.split():
        assert [office.sell(show) for office in (east, far) for show in ("hamlet", "lear")] == [True, False, False, True]


def test_the_readme_prints_what_it_says(dev, capsys):
    (application,) = snippets("README.md", "python")
    assert len([line for line in application.splitlines() if line]) <= 10
    exec(application, {})
    assert f"# {capsys.readouterr().out.strip()}, never" in application


def test_the_guides_workers_write_each_invoice_once(dev):
    page = "docs/guides/consumer-group.md"
    worker, *_ = snippets(page, "python")
    Path("billing.py").write_text(worker)
    path = os.pathsep.join([os.path.dirname(BINARY), os.path.dirname(sys.executable), os.defpath])
    command = ["/bin/bash", "-ec", "".join(snippets(page, "sh"))]
    with open("printed", "w") as printed:
        shell = subprocess.Popen(command, env={"PATH": path}, stdout=printed, start_new_session=True)
    try:
        assert shell.wait(120) == 0
    except BaseException:
        os.killpg(shell.pid, signal.SIGKILL)
        raise
    assert Path("printed").read_text().splitlines()[-1] == "200"


def test_the_guides_dead_letters_and_projection_take_each_entry_once(dev):
    *_, careful, project = snippets("docs/guides/consumer-group.md", "python")
    client = sennit.connect()
    session, purchases = client.session(), client.create_topic("purchases", 8)
    client.create_topic("bills", 8)
    for order in ['{"total": 3}', "nonsense"]:
        session.append(purchases, order)
    subprocess.run([sys.executable, "-c", careful], check=True, timeout=60)
    assert [entry.data for entry in session.read(client.topic("dead-letters"))] == [b"nonsense"]
    for _ in range(2):
        subprocess.run([sys.executable, "-c", project], check=True, timeout=60)
        client.reset_group("shop-db", "beginning")
    rows = sqlite3.connect("shop.db").execute("SELECT data FROM events")
    assert [data for (data,) in rows] == [b'{"total": 3}', b"nonsense", b"invoice for 3"]


def test_the_guides_counter_is_right_after_a_shard_goes_away_and_comes_back(dev):
    _, counter, *_ = snippets("docs/guides/consumer-group.md", "python")
    client = sennit.connect()
    session, purchases, totals = client.session(), client.create_topic("purchases", 2), client.create_topic("totals", 8)
    results = session.read(totals, follow=True)

    @contextmanager
    def worker():
        with subprocess.Popen([sys.executable, "-c", counter]) as process:
            try:
                yield
            finally:
                process.kill()

    def count(customer):
        session.append(purchases, "order", key=customer)
        (result,) = results.batch(timeout=60)
        return int(result.data)

    # A topic with as many shards shows where each key goes.
    alike = client.create_topic("like-purchases", purchases.shard_count)
    for name in "abcdefgh":
        session.append(alike, "", key=name)
    customers = {purchases.shard(alike.shards.index(it.shards[0])): it.key for it in session.read(alike)}
    with worker():
        assert [count(name) for name in customers.values()] == [1, 1]
        (first,) = client.describe_group("counter").members
        with worker():
            deadline = time.monotonic() + 60
            while len(members := client.describe_group("counter").members) < 2 or not all(members.values()):
                assert time.monotonic() < deadline
                time.sleep(0.1)
            # The first worker gets no entry meanwhile, so it never sees that it lost this shard.
            (moved,) = [customers[purchases.shard(shards[0])] for member, shards in members.items() if member != first]
            assert count(moved) == 2
        assert count(moved) == 3
