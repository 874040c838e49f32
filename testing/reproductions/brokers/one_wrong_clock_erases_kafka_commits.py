"""One node's wall clock is 40 days ahead for five seconds. Every Kafka group must still have its acknowledged commit.

It needs libfaketime. With `behind` the clock is 40 days slow, and the groups commit meanwhile. With `control` it stays right.
"""

import glob
import os
import subprocess
import sys
import time

from kafka_requests import Wire
from kafka_rig import KafkaCluster, eventually
from script import BINARY, CLEAN_UPS, CONTROL, judge


def test():
    cluster = KafkaCluster(regions="east")
    clock = f"{cluster.top}/clock"

    def set_clock(offset):
        with open(clock + ".new", "w") as file:
            file.write(offset)
        os.rename(clock + ".new", clock)

    set_clock("+0d")
    cluster.fault("kill", "east-1")
    faked = {"FAKETIME_TIMESTAMP_FILE": clock, "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    faked["LD_PRELOAD"] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    command = [BINARY, "node", "--config", f"{cluster.dir}/east-1/node.toml"]
    node = subprocess.Popen(command, env=os.environ | faked, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    CLEAN_UPS.append(lambda: (node.kill(), node.wait()))
    cluster.must("status", "--wait", 60)
    time.sleep(10)
    east = cluster.kafka()
    east.create("orders")
    east.send("orders", range(20))
    brokers, groups = [Wire(it["kafka"]) for it in cluster.nodes.values()], [f"group-{n}" for n in range(30)]

    def commit_all(offset):
        for group in groups:
            eventually(lambda: any(it.commit(group, "orders", 0, offset) == 0 for it in brokers))  # noqa: B023

    def committed(group):
        return eventually(lambda: (answer := brokers[1].committed(group, "orders", 0))[0] == 0 and answer)[1]

    commit_all(10)
    assert {committed(group) for group in groups} == {10}
    set_clock("+0d" if CONTROL else "-40d" if "behind" in sys.argv else "+40d")
    time.sleep(5)
    if "behind" in sys.argv:
        commit_all(11)
    set_clock("+0d")
    time.sleep(5)
    lost = [group for group in groups if committed(group) < 10]
    print(f"with every clock right again, {len(lost)} of {len(groups)} groups have no commit")
    node.kill()
    node.wait()
    for name in cluster.nodes:
        cluster.fault("restart", name)
        cluster.must("status", "--wait", 60)
    brokers = [Wire(it["kafka"]) for it in cluster.nodes.values()]
    still = [group for group in groups if committed(group) < 10]
    print(f"after a rolling restart, {len(still)} have none")
    return bool(lost or still)


judge(test)
