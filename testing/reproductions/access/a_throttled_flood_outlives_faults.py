"""Three clients flood three nodes past their token's quota, with a timeout far below their wait, while a node is killed, the
lanes split and the topic is raised. Each entry must be acknowledged, and stored once and in order. The control has no fault.
"""
import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from script import CONTROL, main, say
from secure_rig import SecureCluster

RATE, CLIENTS, ENTRIES = 100_000, 3, 600


def case(folder: Path) -> list[str]:
    cluster = SecureCluster(folder, {"east": 3}, flags=("--lanes", 3, "--shards", 16))
    cluster.must("topic", "create", "orders", "--shards", 3)
    hog = cluster.add_token("hog", "--append", "all", "--read", "all", wait=0)
    cluster.must("token", "quota", "hog", "--append", RATE, "--read", 10 * RATE)
    cluster.must("status", "--wait", 10)
    sent = [[f"{client}-{n}-{base64.b64encode(os.urandom(1500)).decode()}" for n in range(ENTRIES)] for client in range(CLIENTS)]

    def flood(client: int) -> None:
        cluster.must("append", "--topic", "orders", "--key", client, "--timeout", "6s", token=hog, input="\n".join(sent[client]))

    moves = sum(cluster.log(it).read_text(errors="replace").count("placing a lane") for it in cluster.ports)
    floods = [ThreadPoolExecutor(1).submit(flood, client) for client in range(CLIENTS)]
    time.sleep(3)
    faults = ["the quota moved a lane"] * (sum(cluster.log(it).read_text(errors="replace").count("placing a lane") for it in cluster.ports) > moves)
    if not CONTROL:
        cluster.processes["east-2"].kill()
        time.sleep(2)
        cluster.start("east-2")
        cluster.must("topic", "resize", "orders", "--shards", 6)
        assert not all(it.done() for it in floods), "the flood ended before the raise did"
        cluster.must("admin", "grow", "--lanes", 6, "--yes")
        say(f"{sum(not it.done() for it in floods)} floods outlasted the split")
    for it in floods:
        it.result()
    say("all were acknowledged")
    stored = [it.split()[-1] for it in cluster.must("read", "--topic", "orders", token=hog).splitlines()]
    wrong = [client for client in range(CLIENTS) if [it for it in stored if it.startswith(f"{client}-")] != sent[client]]
    return faults + [f"client {it}'s entries were lost, doubled or reordered" for it in wrong]


main(case, seconds=100)
