"""With one idle group, a region whose retention is a quarter of its disks fills them with expired entries, and refuses appends.

Each disk has 128 MiB, `retain_age` is 3 s, and one writer appends 10 MB/s to a topic that the group does not read.
With `--bytes`, the region keeps 32 MiB instead, which passes. With `--control`, there is no group.
"""
import os
import subprocess
import sys
import time

import sennit
from script import main, say
from split_rig import SplitCluster

FLAGS = ["--retain-bytes", "32MiB"] if "--bytes" in sys.argv else ["--retain-age", "3s"]


def case(folder):
    cluster = SplitCluster(folder, {"east": 3}, *FLAGS, config='[storage]\nmax_bytes = "128MiB"').deploy()
    client = cluster.connect("east")
    orders, events, session = client.create_topic("orders", 1), client.create_topic("events", 1), client.session()
    member = None if "--control" in sys.argv else client.session().join_group("billing", orders)

    def megabytes():
        sizes = [subprocess.run(["du", "-sm", cluster.home / node], capture_output=True, text=True) for node in cluster.nodes()]
        return [int(it.stdout.split()[0]) for it in sizes]

    began, refused, total = time.monotonic(), 0, 1000
    for number in range(total):
        time.sleep(max(0, began + number / 50 - time.monotonic()))
        try:
            session.append(events, os.urandom(200_000))
        except sennit.Refused:
            refused += 1
        if number % 200 == 199:
            say(refused, "refused; MiB on each disk:", megabytes())
    say("its member:", member)
    return [f"{refused} of {total} appends were refused"] * bool(refused)


main(case)
