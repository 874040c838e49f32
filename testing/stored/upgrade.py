"""An upgrade from the last release, a region at a time by stop and start, with appends in every region throughout.

Each region also has a bucket, an idempotent Kafka producer, a native group, and a Kafka group whose member must keep its
generation and its place. Nothing may be lost, repeated or misordered, in any region or in a restore from the bucket.
"""

import http.client
import json
import signal
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BUCKET, NUMBERED, Cluster, need, until
from kafka_calls import Broker, Member
from wire import batch, record_fields

REGIONS = ["east", "central", "far"]
SHARDS = ["0", "1,2", "3", "4,7"]
BATCH_RECORDS = 10
# Kafka's errors for no leader, another leader, a timeout, and too few replicas.
RETRIABLE = {5, 6, 7, 19, 20}


class Writer:
    """Appends over HTTP, which no upgrade changes. It retries each entry under its key until it is acknowledged.

    Each entry follows the one before it, by its context.
    """

    def __init__(self, cluster, region):
        self.c, self.region, self.acknowledged = cluster, region, []

    def post(self, path, data=None, **more):
        def attempt():
            try:
                status, answer = self.c.http(self.region, "POST", path, data, **more)
            except (OSError, http.client.HTTPException):
                return None
            need(status < 300 or status >= 500, f"{self.region} refused {data}: {status} {answer}")
            return status < 300 and answer

        return until(attempt, f"{self.region} to answer")

    def run(self, stop):
        while not stop.is_set():
            count = len(self.acknowledged)
            key, data = self.post("/v1/keys")["key"], f"{self.region} {count}"
            query = {"shards": SHARDS[count % len(SHARDS)]} | ({"context": self.acknowledged[-1]["context"]} if count else {})
            answer = self.post("/v1/append", data.encode(), headers={"Idempotency-Key": key}, **query)
            self.acknowledged.append({**answer, "data": data})
            time.sleep(0.005)


class Producer:
    """An idempotent Kafka producer, which keeps its id throughout. It sends each batch to one node after another until one answers."""

    def __init__(self, cluster: Cluster, region: str) -> None:
        self.c, self.region, self.node = cluster, region, 0
        self.broker: Broker | None = Broker(cluster, region)
        self.id = self.broker.new_producer()
        # Each record's offset and value.
        self.acknowledged: list[tuple[int, bytes]] = []

    def attempt(self, values: list[bytes]) -> list[tuple[int, bytes]] | None:
        try:
            self.broker = self.broker or Broker(self.c, self.region, self.node)
            error, offset = self.broker.produce("records", batch(values, self.id, len(self.acknowledged)))
            need(error == 0 or error in RETRIABLE, f"{self.region} refused {values[0]!r} with error {error}")
            if error == 0:
                return list(enumerate(values, offset))
        except (OSError, struct.error):
            pass
        self.broker, self.node = None, (self.node + 1) % len(self.c.nodes(self.region))
        return None

    def send(self) -> None:
        values = [f"{self.region} {len(self.acknowledged) + n}".encode() for n in range(BATCH_RECORDS)]
        self.acknowledged += until(lambda: self.attempt(values), f"{self.region}'s brokers to answer")

    def run(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self.send()
            time.sleep(0.02)


def first_offset(c: Cluster, region: str, topic: str) -> int:
    """A new topic's offsets begin higher in each later region."""
    first, due = Broker(c, region).bounds(topic)[0], REGIONS.index(region) << 39
    need(first == due, f"{topic} begins at {first} in {region}, and not at {due}")
    return first


def check_split(c, upgraded):
    """Each side sees a split, and the new one says why. Neither side's client is left to guess."""
    ours, theirs = upgraded[-1], REGIONS[len(upgraded)]

    def problems(region):
        return json.loads(c.run(region, "status", "--json").stdout)["problems"]

    line = f"{ours} cannot reach {theirs}: {theirs} speaks protocol version"
    print("  " + until(lambda: next((it for it in problems(ours) if it.startswith(line)), None), f"`{line}`", 30))
    until(lambda: any(it.startswith(f"{theirs} cannot reach {ours}") for it in problems(theirs)), "the old side's split", 30)
    for program, region in ((c.program, ours), (c.programs[ours], theirs)):
        result = Cluster(program, c.top).run(region, "append", "--shard", 0, "--timeout", "3s", "from another release")
        said = result.stderr.decode().strip()
        need(
            result.returncode == 1 and "protocol version" in said,
            f"a client of another release exits {result.returncode}: {said}",
        )
        print(f"  {said}")


def check_entries(c: Cluster, region: str, writers: list[Writer], producers: list[Producer]) -> int:
    """The region has what each client was told, once and in that client's order. Returns how many entries that is."""
    got, records = c.read(region, NUMBERED), c.entries(region, "--topic", "records")
    for writer in writers:
        due = [(it["stamp"], it["data"]) for it in writer.acknowledged]
        found = [(it["stamp"], it["data"]) for it in got if it["origin"] == writer.region]
        need(found == due, f"{region} has {len(found)} entries of {writer.region}, which are not its {len(due)} in order")
    for producer in producers:
        sent = [value.decode() for _, value in producer.acknowledged]
        stored = [it["data"] for it in records if it["origin"] == producer.region]
        need(stored == sent, f"{region} has {len(stored)} records of {producer.region}, which are not its {len(sent)} in order")
    return len(got) + len(records)


def check_offsets(c: Cluster, producer: Producer) -> None:
    stored = {offset: fields for offset, _time, fields in Broker(c, producer.region).records("records")}
    for offset, value in producer.acknowledged:
        need(stored.get(offset) == record_fields(value).hex(), f"{value!r} is not at {offset}, where it was acknowledged")


def upgrade(top, old, new):
    stop = threading.Event()
    for region in REGIONS:
        (top / f"bucket-{region}").mkdir()
    with Cluster(old, top) as c, ThreadPoolExecutor(2 * len(REGIONS)) as pool:
        c.dev("--regions", ",".join(REGIONS), "--nodes", 3, "--lanes", 4, "--shards", len(NUMBERED), "--bucket", BUCKET)
        c.stop()
        c.configure_stopped('[tuning]\nupload_after = "2s"\n')
        nodes = {region: c.start_region(region) for region in REGIONS}
        c.healthy()
        for topic in ("records", "events"):
            c.out("east", "topic", "create", topic, "--shards", 1)
        for number in range(5):
            c.out("east", "append", "--topic", "events", number)
        members = {region: Member(c, region, "events", first_offset(c, region, "events") + 2) for region in REGIONS}
        writers, producers = [Writer(c, region) for region in REGIONS], [Producer(c, region) for region in REGIONS]
        runs = [pool.submit(it.run, stop) for it in (*writers, *producers)]
        consumed = {region: [] for region in REGIONS}

        def consume():
            """A member of each region's native group runs to the end, with that region's present program."""
            for region in REGIONS:
                consumed[region] += c.entries(region, "--topic", "records", "--group", f"native-{region}")

        def progress():
            goals = [(it, len(it.acknowledged) + 50) for it in (*writers, *producers)]
            until(
                lambda: any(it.done() for it in runs) or all(len(it.acknowledged) >= goal for it, goal in goals),
                "appends in every region",
            )
            for run in filter(lambda it: it.done(), runs):
                run.result()
            consume()

        try:
            progress()
            c.healthy()
            # One region is killed, so that the new program also recovers from the old one's crash.
            for region, how in zip(REGIONS, (signal.SIGTERM, signal.SIGKILL, signal.SIGTERM), strict=True):
                print(f"upgrading {region}…", flush=True)
                for process in nodes[region]:
                    process.send_signal(how)
                for process in nodes[region]:
                    process.wait(60)
                    c.processes.remove(process)
                c.programs[region] = new
                c.start_region(region)
                c.serving(region)
                members[region].check()
                progress()
                if region != REGIONS[-1]:
                    check_split(c, list(c.programs))
        finally:
            stop.set()
        for run in runs:
            run.result()

        c.program = new
        c.healthy()
        for region in REGIONS:
            members[region].check()
        c.exchange([*NUMBERED, "records/0"])
        consume()
        for region, producer in zip(REGIONS, producers, strict=True):
            count = check_entries(c, region, writers, producers)
            check_offsets(c, producer)
            need(consumed[region] == c.entries(region, "--topic", "records"), f"{region}'s native group skipped or repeated")
        print(f"every region has all {count} entries, each once and in order")

        c.uploaded()
        c.stop()
        refusal = Cluster(old, top).run(None, "node", "--config", c.dir / "east-1/node.toml").stderr.decode()
        need("the data folder has format version" in refusal, f"the old program should refuse an upgraded folder: {refusal}")

    with Cluster(new, top, "restored") as c:
        made = c.restore("bucket-central", REGIONS)
        need(made.returncode == 0, f"the restore fails: {made.stderr[-400:]}")
        c.start()
        c.healthy()
        check_entries(c, "central", writers, producers)
        print("so has a restore from a bucket that both releases wrote")
