"""Each call, on a healthy cluster."""

import json
import subprocess
import time
from base64 import b64decode

import pytest
from dev_rig import eventually

from drivers import Failed, encode, program, record, texts


def test_an_entry_comes_back_as_it_was_appended(client, cluster, topic):
    data, headers = bytes(range(256)), [("z", b"\xff"), ("a b", b""), ("z", b"2")]
    [stamp, empty] = client.stamps(record(topic, data, "é &=+", headers=headers), record(topic, b"", "é &=+"))
    [first, second], _ = client.read(topic, keys=["é &=+"])
    assert (first["stamp"], first["origin"], b64decode(first["data"]), first["key"]) == (stamp, "east", data, encode("é &=+"))
    assert first["headers"] == [[name, encode(value)] for name, value in headers]
    assert abs(first["timeMs"] / 1000 - time.time()) < 600
    assert (second["stamp"], second["data"]) == (empty, "")
    native = cluster.read(topic)
    assert [(it["stamp"], it["shards"]) for it in native] == [(it["stamp"], [it["shards"]]) for it in [first, second]]


def test_more_than_the_queue_holds_keeps_each_keys_order(client, cluster, topic):
    sent = [f"{number} {'x' * 1000}" for number in range(12_000)]
    stamps = client.stamps(*(record(topic, text, f"k{number % 5}") for number, text in enumerate(sent)))
    entries, _ = client.read(topic)
    assert sorted(zip(stamps, sent, strict=True)) == sorted(zip([it["stamp"] for it in entries], texts(entries), strict=True))
    assert [it["stamp"] for it in entries] == [it["stamp"] for it in cluster.read(topic)]
    for key in range(5):
        assert texts(it for it in entries if it["key"] == encode(f"k{key}")) == sent[key::5]


def test_an_atomic_entry_is_read_once_and_under_each_of_its_keys(client, new_topic):
    accounts, audit = new_topic(1), new_topic()
    transfer = record(accounts, "move", "ann", "bob", otherKeys=[{"topic": audit, "key": "17"}])
    client.stamps(transfer)
    client.stamps(record(accounts, "other", "cy"))
    assert texts(client.read(accounts, audit)[0]) == ["move", "other"]
    for topic, key in [(accounts, "ann"), (accounts, "bob"), (audit, "17")]:
        assert texts(client.read(topic, keys=[key])[0]) == ["move"]
        assert texts(client.ask("latest", topic=topic, key=key)["entries"]) == ["move"]
    assert client.ask("latest", topic=accounts, key="nobody")["entries"] == []


def test_more_atomic_entries_than_a_request_takes_are_appended(client, cluster, topic):
    stamps = client.stamps(*[record(topic, "move", "ann", "bob")] * 6000)
    assert sorted(stamps) == sorted(it["stamp"] for it in cluster.read(topic))


def test_a_failed_guard_refuses_only_its_own_entry(client, topic):
    # A shard's keys count from its first tag. Without this, "plain" could land first on a guard's shard and make it stale.
    client.stamps(record(topic, "open", "ann", "bob", "cy", tagKeys=True))
    _, before = client.read(topic, keys=["ann", "bob", "cy"])
    [deposit] = client.stamps(record(topic, "deposit", "bob", tagKeys=True))
    guarded = {"tagKeys": True, "unlessChanged": before}
    # A plain entry may overtake a guarded one, so its key must be one that neither guards.
    late, good, plain = client.append(
        record(topic, "late", "ann", "bob", **guarded), record(topic, "good", "cy", **guarded), record(topic, "plain", "dan")
    )
    assert (late["outcome"], late["error"], late["conflict"]) == ("refused", "conflict", deposit)
    assert "stamp" in good and "stamp" in plain
    client.stamps(record(topic, "unblocked", "ann"))
    now = client.ask("latest", topic=topic, key="bob")["bookmark"]
    client.stamps(record(topic, "again", "bob", tagKeys=True, unlessChanged=now))
    assert sorted(texts(client.read(topic)[0])) == ["again", "deposit", "good", "open", "plain", "unblocked"]


@pytest.mark.parametrize(("shards", "keys"), [(1, ["job"]), (4, ["job", "owner"])])
def test_a_guard_sees_a_named_tag(client, new_topic, shards, keys):
    topic = new_topic(shards)
    _, before = client.read(topic)
    client.stamps(record(topic, "work", *keys, guards=["owner"], unlessChanged=before))
    [claim] = client.stamps(record(topic, "claim", *keys, tags=["owner"]))
    [fenced] = client.append(record(topic, "work", *keys, guards=["owner"], unlessChanged=before))
    assert fenced["conflict"] == claim


def test_a_tag_that_is_no_key_is_refused_on_several_shards(client, topic):
    [outcome] = client.append(record(topic, "sale", "ann", tags=["seat"]))
    assert (outcome["outcome"], outcome["error"]) == ("refused", "bad_request")


@pytest.mark.parametrize("conditions", [{"tagKeys": True, "unlessChanged": ""}, {"guards": ["owner"]}])
def test_a_guard_that_cannot_be_checked_is_never_dropped(client, topic, conditions):
    [outcome] = client.append(record(topic, "unguarded", "ann", **conditions))
    assert (outcome["outcome"], outcome["error"]) == ("refused", "bad_request")


def test_mistaken_entries_are_refused_and_their_neighbours_are_appended_in_order(client, topic):
    records = [record(topic, str(number), "ann") for number in range(300)]
    mistakes = {number: record(topic, "bad", "ann", headers=[("sennit.update", "")]) for number in [1, 100, 101, 299]}
    mistakes |= {150: record(topic, bytes(2 << 20), "ann"), 200: record(topic, bytes(17 << 20), "ann")}
    outcomes = client.append(*(mistakes.get(number, it) for number, it in enumerate(records)))
    assert {number: it["outcome"] for number, it in enumerate(outcomes) if "stamp" not in it} == dict.fromkeys(mistakes, "refused")
    assert outcomes[150]["error"] == outcomes[200]["error"] == "too_large"
    assert texts(client.read(topic)[0]) == [str(number) for number in range(300) if number not in mistakes]


def test_errors_name_their_cause(client, cluster, topic, new_topic):
    [outcome] = client.append(record("missing", "lost", "ann"))
    assert (outcome["outcome"], outcome["error"], outcome["retryable"]) == ("refused", "unknown_topic", False)
    client.stamps(record(topic, "old", "ann"))
    bookmark = cluster.dir / f"{topic}.bookmark"
    cluster.must("read", "--topic", topic, "--bookmark", bookmark)
    cluster.must("trim", "--topic", topic, "--before", bookmark)
    for verb, arguments, code in [
        ("read", {"topics": [topic]}, "trimmed"),
        ("tail", {"topics": [topic]}, "trimmed"),
        ("read", {"topics": [topic], "after": client.read(new_topic())[1]}, "bad_bookmark"),
        ("follow", {"context": "nonsense"}, "bad_request"),
        ("create", {"topic": "a/b?c", "shards": 1}, "bad_request"),
        ("process", {"group": "g", "topics": ["missing"], "batchEntries": 1}, "unknown_topic"),
    ]:
        with pytest.raises(Failed) as failed:
            client.tell(verb, **arguments)
            assert [it for page in client.pages() for it in page["entries"]] == []
        assert failed.value.code == code
    client.stamps(record(topic, "new", "ann"))
    assert texts(client.read(topic, start="oldest")[0]) == ["new"]


def test_a_bookmark_resumes_in_another_region(client, cluster, connect, topic):
    client.stamps(*(record(topic, str(number), "ann") for number in range(10)))
    client.tell("read", topics=[topic], pageEntries=1)
    bookmarks = [page["bookmark"] for page in client.pages() if page["entries"]]
    far = connect(cluster.urls("far"))
    far.ask("follow", **client.ask("context"))
    assert len(bookmarks) == 10 and texts(far.read(topic, after=bookmarks[6])[0]) == ["7", "8", "9"]
    assert texts(far.read(topic, last=2)[0]) == ["8", "9"]


def test_a_session_with_more_contexts_than_a_request_takes_goes_on(client, cluster, connect, new_topic):
    topics = [new_topic(1) for _ in range(80)]
    client.stamps(*(record(topic, "first", "k") for topic in topics))
    far = connect(cluster.urls("far"))
    far.ask("follow", **client.ask("context"))
    assert [texts(far.read(topic)[0]) for topic in topics] == [["first"]] * 80


def test_closing_waits_for_what_was_submitted(client, cluster, topic):
    client.ask("abandon", records=[record(topic, "x" * 1000, "ann")] * 5000)
    [late] = client.append(record(topic, "late", "ann"))
    client.kill()
    assert late["outcome"] == "refused" and len(cluster.read(topic)) == 5000


def test_a_failed_handler_gets_its_entry_again_and_a_slow_one_keeps_its_shards(client, cluster, connect, new_topic):
    orders, invoices = new_topic(), new_topic()
    client.stamps(*(record(orders, text, "ann") for text in ["first", "poison", "last"]))
    group = {"group": orders, "topics": [orders], "topic": invoices, "batchEntries": 1}
    with pytest.raises(Failed, match="handler"):
        client.ask("process", failOn="poison", **group)
    assert json.loads(cluster.must("group", "describe", orders, "--json"))["lag_entries"] == 2
    # A node ends a member that is silent for 4 s.
    with pytest.raises(Failed, match="handler"):
        client.ask("process", failOn="last", sleepMs=6000, **group)
    connect(cluster.urls()).tell("process", **group)
    eventually(lambda: len(cluster.read(invoices)) >= 3)
    results = [(it["key"], it["data"], it["headers"]) for it in cluster.read(invoices)]
    assert results == [(text, text, {"by": "a, b"}) for text in ["first", "poison", "last"]]


def test_a_secure_cluster_needs_its_authority_and_a_token(own_cluster, connect):
    cluster = own_cluster("--regions", "east", "--nodes", "3", "--tls")
    authority = str(cluster.dir / "authority.pem")
    admin = connect(cluster.urls()[:1], token=cluster.token, authority=authority)
    admin.ask("create", topic="orders", shards=2)
    admin.stamps(record("orders", "secret", "ann"))
    for options, code in [({"token": cluster.token}, "unreachable"), ({"authority": authority}, "unauthenticated")]:
        with pytest.raises(Failed) as failed:
            connect(cluster.urls(), **options)
        assert (failed.value.code, failed.value.answer["retryable"]) == (code, False)
    token = cluster.must("token", "add", "auditor", "--read", "orders").strip()
    time.sleep(2)
    auditor = connect(cluster.urls(), token=token, authority=authority)
    [outcome] = auditor.append(record("orders", "forged", "ann"))
    assert (outcome["outcome"], outcome["error"]) == ("refused", "forbidden")
    assert texts(auditor.read("orders")[0]) == ["secret"]


def test_the_first_program_of_the_manual_runs(cluster, language):
    printed = subprocess.check_output(program(language, "first") + cluster.urls()[:1], text=True, timeout=120)
    assert printed == "conflict\nmove 20\n"
