"""The clients of life.py. Each process writes what it sends and gets to a file of JSON lines."""
import http.client
import itertools
import json
import os
import random
import ssl
import sys
import threading
import time
import traceback
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path

import sennit

FOLDER, ROLE, REGION, NAME = Path(sys.argv[1]), *sys.argv[2:5]
TOPICS, KEYS = ["orders", "pay", "brief", "aged", "cut", "longer", "shorter"], [f"k{n}" for n in range(12)]
OUT = os.open(FOLDER / "record" / f"{NAME}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
SLOWER = int(os.environ.get("SLOWER", 1))
R, serial, clients = random.Random(), itertools.count(), {}


def note(event, **fields):
    os.write(OUT, json.dumps({"e": event, "t": time.monotonic(), "p": NAME, **fields}).encode() + b"\n")


def shared(name):
    return json.loads((FOLDER / name).read_text())


def phase():
    return shared("plan.json")["phase"]


def connect(region=REGION, fresh=False):
    if fresh or region not in clients:
        clients[region] = sennit.connect(str(FOLDER / "prod/cluster.toml"), region=region, token=(FOLDER / "prod/admin.token").read_text().strip(), timeout=6)
    return clients[region]


def why(error):
    return {"error": type(error).__name__, "text": str(error)[:300], "retryable": getattr(error, "retryable", None)}


def again(work, *arguments, until=1):
    def loop():
        while phase() < until:
            try:
                if work(*arguments):
                    return
            except sennit.SennitError as error:
                note("error", role=work.__name__, region=REGION, **why(error))
                time.sleep(0.3)
            except BaseException:
                note("crash", text=traceback.format_exc())
                time.sleep(1)
    thread = threading.Thread(target=loop)
    thread.start()
    return thread


def send(call, to, kind, after=(), name=None, **more):
    name = name or f"{NAME}.{next(serial)}"
    note("send", id=name, region=REGION, to=to, kind=kind, after=[it for it in after if it], **more)
    try:
        stamp = call(name)
    except (sennit.Refused, sennit.OutcomeUnknown, sennit.KeyReused) as error:
        note("answer", id=name, stamp=None, **why(error))
        return name, None
    note("answer", id=name, stamp=str(stamp))
    return name, stamp


def pick():
    return sorted({(R.choice(TOPICS), R.choice(KEYS)) for _ in range(R.choice([1, 1, 1, 2, 3]))})


def append():
    client = connect()
    topics, session, last = {it: client.topic(it) for it in TOPICS}, client.session(), None
    for _ in range(100):
        if phase():
            return
        to, seen = pick(), None
        shards = [topics[topic].key(key) for topic, key in to]
        if R.random() < 0.1:
            for entry in session.read(topics["orders"], last=2):
                seen = entry.data.decode()
        if R.random() < 0.2:
            key, name = client.new_key(), None
            for _ in range(3):
                name, stamp = send(lambda it: session.append(shards, it, idempotency_key=key), to, "keyed", [last, seen], name)  # noqa: B023
        else:
            name, stamp = send(lambda it: session.append(shards, it), to, "plain", [last, seen])  # noqa: B023
        last = name if stamp else last
        time.sleep(R.random() * 0.25 * SLOWER)


def guard():
    client = connect()
    orders, session = client.topic("orders"), client.session()
    reader, last = session.read(orders.key("g"), start=guard.places.get(threading.get_ident(), ("beginning",))[0]), guard.places.get(threading.get_ident(), (0, None))[1]
    for entry in reader:
        if entry.key == b"g" and entry.origin.replace('region-3', 'south') == REGION:
            last = entry.data.decode()
    guard.places[threading.get_ident()] = reader.bookmark, last
    time.sleep(R.random() * 0.2 * min(SLOWER, 20))
    send(lambda it: session.append(orders, it, key="g", tag="g", unless_changed=reader.bookmark), [("orders", "g")], "guarded", [last], read=last)


guard.places = {}


def named():
    """Each number has fixed keys, and must be in the log once."""
    client = connect()
    topics, writer = {it: client.topic(it) for it in ("orders", "pay")}, client.writer(f"w-{REGION}")
    first = writer.next_number
    note("opened", region=REGION, next=first)
    for number in range(max(1, first - 2), first + 30):
        to = [("orders", KEYS[number % 12])] + [("pay", KEYS[number % 5])] * (number % 3 == 0)
        shards = [topics[topic].key(key) for topic, key in to]
        if number <= first:
            is_committed = writer.was_committed(number, shards)
            note("asked", id=f"w-{REGION}.{number}", answer=is_committed)
            if number < first:
                continue
        if phase() or not send(lambda it: writer.append(number, shards, it), to, "named", name=f"w-{REGION}.{number}")[1]:  # noqa: B023
            return
        time.sleep(0.1 * min(SLOWER, 20))


def machine():
    client = connect()
    note("restoring", region=REGION, run=(run := f"{NAME}.{next(serial)}"))
    replica = client.session().state_machine("bank", client.topic("bank"), [], lambda state, it: state.append(it.data.decode()), commutes=True, snapshot_every=25, trim=True)
    note("restored", region=REGION, run=run, ids=list(replica.catch_up()))
    for _ in range(40):
        if phase():
            return
        send(lambda it: replica.update(f"{REGION}{R.randrange(4)}", lambda _: it), [("bank", "")], "update")
        time.sleep(0.15)


def described(entry):
    return [entry.data.decode(), str(entry.stamp), entry.origin, entry.shards]


def witness(names, state):
    """Follows all topics, and trims `cut` behind its own bookmarks and other regions'."""
    client = connect()
    topics = [client.topic(it) for it in names]
    reader = client.session().read(topics, start=state.get("at", "oldest"), follow=True)
    while phase() < 3:
        try:
            entries = reader.batch(timeout=0.5)
        except TimeoutError:
            continue
        except sennit.Trimmed as error:
            note("witness_trimmed", region=REGION, **why(error))
            state.pop("at", None)
            return
        note("witness", region=REGION, entries=[described(it) for it in entries])
        state["at"] = reader.bookmark
        for entry in entries:
            state.setdefault("through", {})[entry.origin.replace("region-3", "south")] = str(entry.stamp)
        if time.monotonic() > state.get("due", 0):
            state["due"] = time.monotonic() + 2
            state.setdefault("marks", []).append([time.monotonic(), sennit.split_bookmark(reader.bookmark, client.topic("cut")), dict(state["through"])])
            (FOLDER / f"new-{REGION}").write_text(json.dumps(state["marks"][-40:]))
            (FOLDER / f"new-{REGION}").replace(FOLDER / f"marks-{REGION}")


def trim(state):
    time.sleep(R.random() * 8)
    client, lag = connect(), {"east": 6, "central": 40}.get(REGION, 15)
    files = list(FOLDER.glob("marks-*"))
    marks = [it for it in json.loads(R.choice(files).read_text()) if it[0] < time.monotonic() - lag] if files else []
    if not marks or phase():
        return
    _, bookmark, through = marks[-1]
    if all(origin in state.get("through", {}) and sennit.Stamp(state["through"][origin]) >= sennit.Stamp(it) for origin, it in through.items()):
        note("trim", region=REGION, through=through)
        client.session().trim(client.topic("cut"), bookmark)
        note("trimmed", region=REGION, through=through)


def hop():
    """One reader's life: a start, and then legs in random regions from its bookmarks."""
    name, scope = f"{NAME}.{next(serial)}", [(it, R.choice([None, None, R.choice(KEYS)])) for it in R.sample(TOPICS, R.choice([1, 1, 2, 3]))]
    kind = R.choice(["beginning", "oldest", "oldest", "end", "last", "time", "stamp"])
    start, last, detail, is_joined = kind, None, None, False
    if kind == "last":
        start, last = None, R.choice([1, 7, 60])
        detail = last
    elif kind == "time":
        ago = R.choice([1, 5, 14, 22])
        start, detail = datetime.now(timezone.utc) - timedelta(seconds=ago), time.monotonic() - ago
    note("reader", id=name, scope=scope, start=kind, detail=detail)
    for leg in range(R.choice([3, 8, 16])):
        region, got, reader = R.choice(shared("plan.json")["regions"]), [], None
        began, ending = time.monotonic(), {"ending": "cut"}
        try:
            client = connect(region, fresh=R.random() < 0.03)
            topics = {topic: R.choice([client.topic, client.describe_topic])(topic) for topic, _ in scope}
            shards, session = [topics[topic].key(key) if key else topics[topic] for topic, key in scope], client.session()
            if start == "stamp":
                if not (some := list(client.session().read(shards, last=20))):
                    return
                start = some[0].stamp
                note("reader", id=name, scope=scope, start=kind, detail=[some[0].origin, str(start)])
            began = time.monotonic()
            is_following = leg > 0 and R.random() < 0.2
            reader = session.read(shards, start=start, last=last, follow=is_following)
            if is_following:
                got += map(described, reader.batch(timeout=1))
            else:
                limit = R.choice([1, 5, 50, 10**9, 10**9])
                got += map(described, itertools.islice(reader, limit))
                ending = {"ending": "end" if len(got) < limit else "cut"}
        except TimeoutError:
            pass
        except sennit.SennitError as error:
            ending = {"ending": "error", **why(error)}
        bookmark = reader.bookmark if reader else None
        note("leg", id=name, region=region, began=began, entries=got, joined=is_joined, bookmark=bookmark, **ending)
        if ending.get("error") == "Trimmed" or phase() or leg == 0 and ending["ending"] == "error":
            return
        if reader:
            start, last = bookmark, None
            reader.close()
            if len(scope) > 1 and R.random() < 0.3:
                start, is_joined = sennit.join_bookmarks([sennit.split_bookmark(start, it) for it in shards]), True
        time.sleep(R.choice([0, 0.1, 0.5, 0.5, 2, 5]))


def member(group, spec):
    client = connect()
    topics, results = [client.topic(it) for it in spec["topics"]], client.topic("results")
    began = time.monotonic()
    try:
        with client.session().join_group(group, topics, start=spec["start"], order=spec["order"]) as joined:
            note("joined", group=group, region=REGION, began=began)
            leaves = time.monotonic() + R.choice(spec["stays"])
            while phase() < 2 and (time.monotonic() < leaves or phase()):
                asked = time.monotonic()
                try:
                    entries = joined.batch(timeout=0.5, limit=R.choice([3, 50, 1000, 1000]))
                    for _ in range(R.choice([0, 0, 1, 4])):
                        time.sleep(R.random() * 0.2)
                        with suppress(TimeoutError):
                            entries += joined.batch(timeout=R.choice([0, 0.0003, 0.002, 0.1]), limit=R.choice([3, 1000]))
                    name, ids = f"{NAME}.{next(serial)}", [it.data.decode() for it in entries]
                    note("batch", id=name, group=group, region=REGION, asked=asked, ids=ids)
                    time.sleep(R.choice([0.02, 0.1, 0.3]))
                    if R.random() < 0.02:
                        joined.rewind()
                        continue
                    try:
                        note("commit", id=name, stamp=str(joined.commit_with(results, name)))
                    except sennit.SennitError as error:
                        note("commit", id=name, stamp=None, **why(error))
                        joined.rewind()
                except TimeoutError:
                    pass
                except sennit.SennitError as error:
                    if not error.retryable:
                        raise
                    joined.rewind()
    except sennit.SennitError as error:
        note("member_failed", group=group, region=REGION, **why(error))
        time.sleep(1)
    if not phase():
        time.sleep(R.choice(spec["rests"]))


def http_member(group, spec):
    """The same over HTTP. It repeats some commits."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.load_verify_locations(FOLDER / "prod/authority.pem")
    link = http.client.HTTPSConnection("127.0.0.1", R.choice(shared("plan.json")["http"][REGION]), context=tls, timeout=8)

    def ask(method, path, body=None):
        link.request(method, path, body, {"Authorization": "Bearer " + (FOLDER / "prod/admin.token").read_text().strip()})
        answer = link.getresponse()
        return answer.status, json.loads(answer.read() or "{}")

    try:
        status, said = ask("POST", f"/v1/groups/{group}/members?topic={','.join(spec['topics'])}")
        path, leaves = f"/v1/groups/{group}/members/{said.get('member')}", time.monotonic() + R.choice(spec["stays"])
        while status < 300 or status in (409, 504):
            if phase() >= 2 or time.monotonic() > leaves and not phase():
                ask("DELETE", path)
                break
            asked = time.monotonic()
            status, said = ask("POST", f"{path}/read?limit={R.choice([3, 1000, 1000])}")
            time.sleep(0.1)
            if status != 200 or not said["entries"] or R.random() < 0.05:
                continue
            name, commit = f"{NAME}.{next(serial)}", f"{path}/commit?batch={said['batch']}&topic=results"
            note("batch", id=name, group=group, region=REGION, asked=asked, ids=[it["data"] for it in said["entries"]])
            for _ in range(R.choice([1, 1, 2])):
                status, said = ask("POST", commit, name)
                note("commit", id=name, stamp=said.get("stamp"), error="Replaced" if status == 409 else "OutcomeUnknown", http=True, text=str(said)[:200])
        else:
            note("http_ended", group=group, status=status, text=str(said)[:200])
    except (OSError, http.client.HTTPException):
        pass
    link.close()
    time.sleep(0.5 if phase() else 0.5 + R.choice(spec["rests"]))


def members():
    begun = set()
    while phase() < 2:
        for group, spec in shared("plan.json")["groups"].items():
            if group not in begun:
                begun.add(group)
                for _ in range(spec["each"]):
                    again(http_member if group in ("keys", "forced", "every") and int(NAME[3:]) % 2 else member, group, spec, until=2)
        time.sleep(0.3)


if ROLE == "write":
    for work in append, append, guard, guard, named, machine:
        again(work)
elif ROLE == "witness":
    again(witness, TOPICS, state := {}, until=3)
    again(trim, state)
elif ROLE == "hop":
    for _ in range(14):
        again(hop)
else:
    members()
for each in threading.enumerate():
    if each is not threading.current_thread():
        each.join()
