"""What the documents say of single commands and requests: names, fields, exit codes, bad input and limits."""

import asyncio
import json
import os
import socket
import subprocess
import time
import urllib.error
import urllib.request

import sennit
import sennit.aio
from cluster import BINARY, Cluster

MIB = 1 << 20
BENCH_FIELDS = """offered_per_s acked_per_s append_p99_ms atomic_p99_ms local_delivery_p99_ms remote_delivery_p99_ms
    longest_stall_ms catch_up_s server_cpu_s_per_million server_peak_rss_mib violations""".split()


def expect(cluster, code, *arguments, stdin=b""):
    """Runs a command, and gives what it printed. A failure must say why on stderr."""
    done = cluster.run(*arguments, stdin=stdin)
    assert done.returncode in (code if isinstance(code, tuple) else (code,)), f"{arguments} should exit {code}: {done}"
    assert done.returncode == 0 or done.stderr, f"{arguments} failed without a word"
    assert b"panicked" not in done.stderr, done
    return done.stdout


def lines(cluster, *arguments, code=0, stdin=b""):
    return [json.loads(line) for line in expect(cluster, code, *arguments, "--json", stdin=stdin).splitlines()]


def http(cluster, path, body=None, key=None, node=0):
    address = cluster.status()["nodes"][node]["http"]
    request = urllib.request.Request(f"http://{address}{path}", body, {"Idempotency-Key": key} if key else {})
    try:
        response = urllib.request.urlopen(request, timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    text = response.read()
    return response.status, json.loads(text) if text.startswith(b"{") else text


def status_has_its_fields(cluster):
    status = cluster.status()
    assert status["healthy"] is True
    assert [node["name"] for node in status["nodes"]][3:5] == ["east-4", "central-1"] and len(status["nodes"]) == 12
    assert all({"name", "region", "up", "pid", "address", "http"} <= node.keys() for node in status["nodes"])
    assert len({node["pid"] for node in status["nodes"]}) == 12
    assert all(lane["head"] in lane["replicas"] and len(lane["replicas"]) == 3 for lane in status["lanes"])
    assert sorted(each for lane in status["lanes"] if lane["region"] == "far" for each in lane["shards"]) == [*range(400)]


def append_and_read_have_their_fields(cluster):
    acknowledged = lines(cluster, "append", "--shard", "3,7", stdin=b"one\n\xff\xfe\n")
    assert [each["line"] for each in acknowledged] == [1, 2]
    entries = lines(cluster, "read", "--shard", "0-399")
    assert all(entry.pop("time") for entry in entries)
    assert entries == [
        {"origin": "east", "stamp": acknowledged[0]["stamp"], "shards": [3, 7], "data": "one"},
        {"origin": "east", "stamp": acknowledged[1]["stamp"], "shards": [3, 7], "data_base64": "//4="},
    ]
    assert "links" in lines(cluster, "read", "--shard", 3, "--links")[0]


def the_cluster_is_found_by_flag_then_variable_then_folder(cluster):
    def status(folder, variable, *flags):
        environment = {name: value for name, value in os.environ.items() if name != "SENNIT_CLUSTER"} | variable
        return subprocess.run([BINARY, "status", *flags], cwd=folder, env=environment, capture_output=True).returncode

    home, wrong = cluster.folder.parent, {"SENNIT_CLUSTER": "missing.toml"}
    assert [status(home, {}), status(home, wrong), status(home, wrong, "--cluster", cluster.file)] == [0, 1, 0]
    assert [status("/", {}), status("/", {"SENNIT_CLUSTER": str(cluster.file)})] == [1, 0]


def bad_input_is_refused_and_changes_nothing(cluster):
    bookmark, junk = cluster.folder / "bookmark", cluster.folder / "junk"
    before = lines(cluster, "read", "--shard", "0-399", "--bookmark", bookmark)
    junk.write_text("c1.AAAAAAAAAAAAAAAAAAAAAAAAAAAA")
    expect(cluster, 2, "append", "x")
    expect(cluster, 2, "frobnicate")
    for shards in "", "3,3", "0-16", "400", "3,400", "-1", "4294967296":
        assert not expect(cluster, (1, 2), "append", f"--shard={shards}", "x")
        code, answer = http(cluster, f"/v1/append?shards={shards}", b"x")
        assert (code, answer["outcome"]) == (400, "refused") and answer["error"] and answer["message"], answer
    expect(cluster, 1, "append", "--shard", 3, stdin=b"x" * (MIB + 1))
    expect(cluster, 1, "append", "--shard", 3, "--context", junk, "x")
    expect(cluster, 1, "read", "--shard", 3, "--bookmark", bookmark)
    expect(cluster, 1, "read", "--shard", 3, "--bookmark", junk)
    expect(cluster, (1, 2), "read", "--shard", 3, "--region", "mars")
    expect(cluster, 1, "node", "--config", junk)
    expect(cluster, (1, 2), "admin", "retire", "far")
    assert http(cluster, f"/v1/append?shards=3&context={junk.read_text()}", b"x")[1]["outcome"] == "refused"
    assert http(cluster, "/v1/append?shards=3", b"x" * (MIB + 1))[1]["error"] == "too_large"
    for node in cluster.status()["nodes"]:
        host, port = node["address"].split(":")
        with socket.create_connection((host, port)) as stranger:
            stranger.sendall(bytes(range(255, 0, -1)) * 8)
    assert lines(cluster, "read", "--shard", "0-399") == before
    cluster.await_health()


def the_limits_themselves_are_allowed(cluster):
    session = sennit.connect(cluster.file).session()
    session.append(range(100, 116), b"x" * MIB)
    session.append(115, b"")
    far = sennit.connect(cluster.file, region="far").session()
    far.follow(session.context)
    assert [len(entry.data) for entry in far.read([100, 115])] == [MIB, 0]


def a_node_answers_its_operator(cluster):
    assert [http(cluster, path)[0] for path in ("/healthz", "/readyz", "/metrics")] == [200] * 3
    assert {"/v1/append", "/v1/read", "/v1/follow", "/v1/keys"} <= http(cluster, "/openapi.json")[1]["paths"].keys()


def a_split_shows_in_status_and_holds_back_contexts(cluster):
    context = cluster.folder / "context"
    for other in "east", "central":
        cluster.fault("split", "far", other)
    expect(cluster, 0, "append", "--shard", 8, "--context", context, "cause")
    expect(cluster, 1, "append", "--shard", 8, "--context", context, "--region", "far", "--timeout", "1s", "effect")
    code, answer = http(cluster, f"/v1/append?shards=8&context={context.read_text().strip()}", b"effect", node=8)
    assert (answer["error"], answer["outcome"]) == ("not_yet_here", "refused"), answer
    lag = next(each for each in cluster.status()["lag"] if (each["from"], each["to"]) == ("east", "far"))
    assert lag["entries"] >= 1 and lag["lag_ms"] > 0 and lag["cause"], lag
    cluster.fault("heal")
    assert [each["data"] for each in lines(cluster, "read", "--shard", 8, "--context", context, "--region", "far")] == ["cause"]
    cluster.await_health()


def a_key_outlasts_a_flood_and_stands_for_one_entry(cluster):
    """A key is remembered for ten minutes, however many others follow it."""
    async def crowd_out(numbers):
        client = await sennit.aio.connect(cluster.file)
        for start in range(0, len(numbers), 2000):
            await asyncio.gather(*(client.session().append(25, "", idempotency_key=f"undated:k{n}") for n in numbers[start:start + 2000]))

    key = http(cluster, "/v1/keys", b"")[1]["key"]
    first = http(cluster, "/v1/append?shards=9", b"once", key)[1]["stamp"]
    asyncio.run(crowd_out(range(140_000)))
    assert http(cluster, "/v1/append?shards=9", b"once", key)[1].get("stamp") == first
    for shard, body in (9, b"twice"), (25, b"once"), (10, b"once"):
        code, answer = http(cluster, f"/v1/append?shards={shard}", body, key)
        assert (code, answer.get("outcome")) == (422, "conflict"), answer
    expect(cluster, 1, "append", "--shard", 9, "--idempotency-key", key, "thrice")
    assert [each["data"] for each in lines(cluster, "read", "--shard", 9)] == ["once"]
    for node in 0, 1, 2, 3:
        fresh = http(cluster, "/v1/keys", b"", node=node)[1]["key"]
        assert http(cluster, "/v1/append?shards=25", b"new", fresh, node=node)[0] == 200, "a new key is too old"


def a_key_beyond_the_window_is_too_old(cluster):
    with Cluster(cluster.folder.parent / "forgetful", "--regions", "east") as small:
        for node in small.status()["nodes"]:
            with open(small.folder / node["name"] / "node.toml", "a") as config:
                config.write('\n[tuning]\nkey_window = "5s"\n')
            small.fault("restart", node["name"])
        small.await_health()
        key, began = http(small, "/v1/keys", b"")[1]["key"], time.monotonic()
        first = http(small, "/v1/append?shards=9", b"once", key)[1]["stamp"]
        while (reply := http(small, "/v1/append?shards=9", b"once", key))[0] == 200:
            assert reply[1]["stamp"] == first and time.monotonic() < began + 60, reply
            time.sleep(0.2)
        assert (reply[0], reply[1]["outcome"]) == (410, "unknown") and time.monotonic() > began + 5, reply
        expect(small, 3, "append", "--shard", 9, "--idempotency-key", key, "once")
        assert [each["data"] for each in lines(small, "read", "--shard", 9)] == ["once"]
        for node in 0, 1, 2, 3:
            fresh = http(small, "/v1/keys", b"", node=node)[1]["key"]
            assert http(small, "/v1/append?shards=25", b"new", fresh, node=node)[0] == 200, "a new key is too old"


def one_replica_acknowledges_nothing(cluster):
    """A writer that is already connected cannot know the outcome, so it must exit with 3."""
    head = next(lane["head"] for lane in cluster.status()["lanes"] if lane["region"] == "east" and 10 in lane["shards"])
    others = [node for node in ("east-1", "east-2", "east-3", "east-4") if node != head]
    command = cluster.command("append", "--shard", 10, "--timeout", "3s")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as writer:
        writer.stdin.write(b"first\n")
        writer.stdin.flush()
        assert writer.stdout.readline()
        for node in others:
            cluster.fault("pause", node)
        printed = writer.communicate(b"second\n")[0]
    stale = cluster.run("read", "--shard", 10, "--timeout", "1s")
    status = cluster.run("status", "--json")
    for node in others:
        cluster.fault("resume", node)
    assert (writer.returncode, printed) == (3, b""), (writer.returncode, printed)
    assert stale.returncode == 1 and b"second" not in stale.stdout, f"a head that is alone answered: {stale}"
    assert status.returncode == 1 and json.loads(status.stdout)["healthy"] is False
    cluster.await_health()


def a_second_writer_fences_the_first(cluster):
    first = sennit.connect(cluster.file).writer("billing")
    first.append(1, 11, "first")
    expect(cluster, 0, "append", "--shard", 12, "--writer", "billing", "second")
    for number, shards in (2, [11]), (3, [13, 14]):
        try:
            raise AssertionError(f"a fenced writer got {first.append(number, shards, 'late')}")
        except sennit.Fenced:
            pass
    assert [each["data"] for each in lines(cluster, "read", "--shard", "11-14")] == ["first", "second"]


def bench_and_check_have_their_fields(cluster):
    workload, history, page = (cluster.folder / name for name in ("small.toml", "history.jsonl", "report.html"))
    workload.write_text('warm_up = "0s"\nduration = "1s"\n[cluster]\nregions = ["east"]\n[load]\nrate = 500\n')
    done = subprocess.run([BINARY, "bench", workload, "--json", "--history", history, "--report", page], capture_output=True)
    assert done.returncode == 0 and page.exists(), done
    result = json.loads(done.stdout)
    assert set(BENCH_FIELDS) <= result.keys() and not result["violations"] and result["remote_delivery_p99_ms"] is None
    expect(cluster, 0, "check", history)
    events = history.read_text().splitlines(keepends=True)
    history.write_text("".join(events + [event for event in events if '"delivered"' in event][-1:]))
    assert cluster.run("check", history).returncode == 1


def dev_stops_everything_and_resumes(cluster):
    before, nodes = lines(cluster, "read", "--shard", "0-20"), cluster.status()["nodes"]
    cluster.__exit__()
    alive = [node["name"] for node in nodes if subprocess.run(["kill", "-0", str(node["pid"])], capture_output=True).returncode == 0]
    cluster.__enter__()
    assert not alive and lines(cluster, "read", "--shard", "0-20") == before, alive


def a_trimmed_bookmark_is_an_error(cluster):
    with Cluster(cluster.folder.parent / "trimming", "--regions", "east", "--retain-age", "1s") as small:
        session, bookmark = sennit.connect(small.file).session(), small.folder / "bookmark"
        session.append(3, "read")
        expect(small, 0, "read", "--shard", 3, "--bookmark", bookmark)
        session.append(3, "unread")
        deadline = time.monotonic() + 60
        while b"unread" in small.run("read", "--shard", 3, "--from", "oldest").stdout:
            assert time.monotonic() < deadline, "retention dropped nothing in a minute"
            session.append(3, "filler")
            time.sleep(0.2)
        text = bookmark.read_text().strip()
        # Replicas apply a trim at their own pace, so one may still have the entry. None may skip it.
        done = small.run("read", "--shard", 3)
        assert done.stdout.count(b"read\n") == 2 or (done.returncode, done.stdout) == (1, b""), done
        done = small.run("read", "--shard", 3, "--bookmark", bookmark)
        assert done.stdout.startswith(b"unread") or (done.returncode, done.stdout) == (1, b""), done
        code, page = http(small, f"/v1/read?shards=3&bookmark={text}")
        assert code == 410 or page["entries"][0]["data"] == "unread", page


def a_guard_from_before_the_lanes_memory_never_passes(cluster):
    session = sennit.connect(cluster.file).session()
    with session.read(250) as reader:
        list(reader)
        bookmark = reader.bookmark
    session.append(250, "first", tag="account")
    for number in range(280):
        session.append(250, "flood", tag=[f"{number}-{each}" for each in range(256)])
    for tag in "account", "unused":
        status, answer = http(cluster, f"/v1/append?shards=250&tag={tag}&unless_changed={bookmark}", b"late")
        assert (status, answer["error"], answer["outcome"]) == (409, "stale_guard", "refused"), answer
    assert len(lines(cluster, "read", "--shard", 250)) == 281


def a_bare_name_is_no_key(cluster):
    assert http(cluster, "/v1/append?shards=251", b"named", key="order-17")[0] == 400
    expect(cluster, 2, "append", "--shard", 251, "--idempotency-key", "order-17", "named")
    assert not lines(cluster, "read", "--shard", 251)


def other_sites_pages_are_refused(cluster):
    address = cluster.status()["nodes"][0]["http"]
    for headers in {"Origin": "https://evil.example"}, {"Origin": "null"}, {"Sec-Fetch-Site": "cross-site"}, {"Host": "evil.example.com"}:
        for path, body in ("/v1/append?shards=252", b"forged"), ("/v1/read?shards=252", None):
            try:
                urllib.request.urlopen(urllib.request.Request(f"http://{address}{path}", body, headers), timeout=60)
            except urllib.error.HTTPError as error:
                assert (error.status, json.load(error)["error"]) == (403, "cross_site"), headers
            else:
                raise AssertionError(f"{path} took {headers}")
    assert not lines(cluster, "read", "--shard", 252)


def no_open_node_listens_beyond_loopback(cluster):
    """The address is reserved for documents, so a node that tried it would fail in another way."""
    config = cluster.folder / "east-1" / "node.toml"
    for setting in "listen", "http_listen":
        kept = [line for line in config.read_text().splitlines() if not line.startswith((f"{setting} ", "data "))]
        (exposed := config.with_name("exposed.toml")).write_text("\n".join([f'{setting} = "192.0.2.1:7400"', 'data = "exposed"', *kept]))
        done = subprocess.run([BINARY, "node", "--config", exposed], capture_output=True, timeout=60)
        assert done.returncode and b"--insecure" in done.stderr, done


PROBES = [
    status_has_its_fields, append_and_read_have_their_fields, the_cluster_is_found_by_flag_then_variable_then_folder,
    bad_input_is_refused_and_changes_nothing, the_limits_themselves_are_allowed, a_node_answers_its_operator,
    a_guard_from_before_the_lanes_memory_never_passes, a_bare_name_is_no_key, other_sites_pages_are_refused, no_open_node_listens_beyond_loopback,
    a_split_shows_in_status_and_holds_back_contexts, a_key_outlasts_a_flood_and_stands_for_one_entry,
    a_key_beyond_the_window_is_too_old, one_replica_acknowledges_nothing, a_second_writer_fences_the_first,
    bench_and_check_have_their_fields, dev_stops_everything_and_resumes, a_trimmed_bookmark_is_an_error,
]


def check(folder, probes=PROBES, options=()):
    passed = True
    with Cluster(folder / ".sennit", *options) as cluster:
        for probe in probes:
            try:
                probe(cluster)
                print(f"  kept     {probe.__name__}")
            except Exception as error:
                line = error.__traceback__.tb_next.tb_lineno
                print(f"  BROKEN   {probe.__name__}, line {line}: {error!r:.1500}")
                passed = False
    return passed
