"""An upgrade from the last release, a region at a time by stop and start, with appends in every region throughout.

Each region also has a Kafka group, whose member must keep its generation and its place.
"""

import http.client
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import NUMBERED, Cluster, need, until
from kafka_calls import Member

REGIONS = ["east", "central", "far"]
SHARDS = ["0", "1,2", "3", "4,7"]


class Writer:
    """Appends over HTTP, which no upgrade changes. It retries each entry under its key until it is acknowledged."""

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
            answer = self.post("/v1/append", data.encode(), headers={"Idempotency-Key": key}, shards=SHARDS[count % len(SHARDS)])
            self.acknowledged.append({**answer, "data": data})
            time.sleep(0.005)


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


def upgrade(top, old, new):
    stop = threading.Event()
    with Cluster(old, top) as c, ThreadPoolExecutor() as pool:
        c.dev("--regions", ",".join(REGIONS), "--nodes", 3, "--lanes", 4, "--shards", len(NUMBERED))
        c.stop()
        c.take_ports()
        nodes = {region: c.start_region(region) for region in REGIONS}
        c.healthy()
        c.out("east", "topic", "create", "events", "--shards", 1)
        for number in range(5):
            c.out("east", "append", "--topic", "events", number)
        members = {region: Member(c, region, "events", 2) for region in REGIONS}
        writers = [Writer(c, region) for region in REGIONS]
        runs = [pool.submit(writer.run, stop) for writer in writers]

        def progress():
            goals = [(writer, len(writer.acknowledged) + 50) for writer in writers]
            until(
                lambda: any(it.done() for it in runs) or all(len(it.acknowledged) >= goal for it, goal in goals),
                "appends in every region",
            )
            for run in filter(lambda it: it.done(), runs):
                run.result()

        try:
            progress()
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
            for writer in writers:
                for last in writer.acknowledged[-len(SHARDS) :]:
                    c.read(region, ["0"], "--context", c.file(last["context"]))
            got = c.read(region, NUMBERED)
            for writer in writers:
                due = sorted((it["stamp"], it["data"]) for it in writer.acknowledged)
                found = sorted((it["stamp"], it["data"]) for it in got if it["origin"] == writer.region)
                need(found == due, f"{region} has {len(found)} entries of {writer.region}, which are not its {len(due)}")
        print(f"every region has all {len(got)} entries, each once")

        c.stop()
        refusal = Cluster(old, top).run(None, "node", "--config", c.dir / "east-1/node.toml").stderr.decode()
        need("the data folder has format version" in refusal, f"the old program should refuse an upgraded folder: {refusal}")
