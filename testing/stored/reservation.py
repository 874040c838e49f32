"""A region that dies while an atomic append is reserved on one lane, and has not reached another."""

import os
import re
import shutil
import signal
import time

from cluster import NUMBERED, Cluster, need, until


def record(top, first, second):
    top.mkdir(parents=True)
    with Cluster(first, top) as c:
        c.dev("--regions", "east", "--nodes", 3, "--lanes", 4, "--shards", len(NUMBERED))
        # With one replica, a paused node stops only its own lanes. With this timeout, none of them moves.
        c.configure('[storage]\n[tuning]\nreplicas = 1\nmin_replicas = 1\nfailure_timeout = "20s"\n')
        c.stop()
        # Founded again with those settings, it spreads its lanes evenly.
        for data in c.dir.glob("*/data"):
            shutil.rmtree(data)
        c.start_region("east")
        c.wait(lambda: c.run(None, "admin", "found", "--bucket", "none").returncode == 0, "the founding")
        c.healthy()
        c.stop(signal.SIGKILL)
        c.program = second
        c.start()
        c.healthy()
        status = c.status()
        lanes = {it["head"]: it for it in status["lanes"] if it["shards"] and len(it["replicas"]) == 1}
        need(len(lanes) == 3, f"each node should have a lane to itself: {status['lanes']}")
        shards = [str(it["shards"][0]) for it in lanes.values()]
        append = ("append", "--cluster", c.dir / "cluster.toml", "--token", c.admin(), "--shard", ",".join(shards))
        c.out("east", *append, "decided")
        _, coordinator, absentee = (it["pid"] for it in status["nodes"])
        os.kill(absentee, signal.SIGSTOP)
        # Each writer chooses its own coordinator, so there are many.
        for n in range(20):
            c.spawn("east", *append, f"undecided {n}")

        def is_left_open():
            os.kill(coordinator, signal.SIGCONT)
            time.sleep(0.3)
            os.kill(coordinator, signal.SIGSTOP)
            time.sleep(0.5)
            return oldest_reservation(c, 0) > 0.3

        until(is_left_open, "an open reservation", 10)
        c.stop(signal.SIGKILL)
    return shards


def oldest_reservation(c, node):
    metrics = c.http("east", "GET", "/metrics", node=node)[1]
    return float(re.findall(r"^sennit_oldest_slot_seconds\S* (\S+)", metrics, re.M)[0])


def check(checker, top, shards):
    checker.begin("deciding an open reservation")
    with Cluster(checker.program, top) as c:
        c.take_ports()
        c.start()
        c.out("east", "append", "--shard", ",".join(shards), "new")
        one, *others = ([(it["stamp"], it["data"]) for it in c.read("east", [shard])] for shard in shards)
        checker.same("every shard of each atomic append", others, [one, one])
        texts = [data for _, data in one]
        checker.same("the acknowledged appends", [it for it in texts if not it.startswith("undecided")], ["decided", "new"])
        checker.same("each append at most once", len(set(texts)), len(texts))
