"""A group whose member is alive, and has committed everything, is `Expired` when a split heals. If the member restarts then, that is for good.

With --age, east's backlog reaches its share of the disk, and the split lasts for longer than `retain_age` after that.
By default, far's backlog on another shard is larger than `retain_bytes`. With --control there is no such backlog.
"""
import os
import subprocess
import sys
import time
from contextlib import suppress

import sennit
from script import background, children, main, say, wait_until
from split_rig import SplitCluster

QUOTA = '[storage]\nmax_bytes = "128MiB"'
BY_SIZE = "--age" not in sys.argv


def case(folder):
    flags = ["--retain-bytes", "8MiB"] if BY_SIZE else ["--retain-age", "20s"]
    cluster = SplitCluster(folder, {"east": 3, "far": 3}, *flags, config=QUOTA).deploy()
    east, far = cluster.connect("east"), cluster.connect("far")
    topic, done, faults = east.create_topic("orders", 2), [], []

    def start_member():
        member = subprocess.Popen(cluster.command("--region", "east", "read", "--topic", "orders", "--group", "billing", "--follow"), stdout=subprocess.PIPE, text=True)
        children.append(member)
        background(lambda: [done.append(line) for line in member.stdout])
        return member

    def is_expired():
        try:
            east.describe_group("billing")
        except sennit.GroupError as error:
            faults.append(f"with its member alive: {error}")
        return faults

    member = start_member()
    for number in range(10):
        east.session().append(topic, f"before {number}")
    assert wait_until(lambda: len(done) == 10, 30)
    time.sleep(2)
    cluster.split(("east", "far"))
    session = (far if BY_SIZE else east).session()
    end, count = time.monotonic() + (8 if BY_SIZE else 45), 0
    while time.monotonic() < end:
        for size in [] if "--control" in sys.argv else [100_000, 1000, 10]:
            with suppress(sennit.Refused):
                while not BY_SIZE or count < 200:
                    session.append(3, os.urandom(size))
                    count += 1
        time.sleep(0.05)
    cluster.heal()
    wait_until(is_expired, 5)
    assert member.poll() is None, "the member has stopped"
    say("restarting the member;", faults)
    member.kill()
    time.sleep(1)
    member = start_member()
    time.sleep(3)
    for number in range(10):
        east.session().append(topic, f"after {number}")
    if not wait_until(lambda: len(done) == 20, 15):
        faults.append(f"the restarted member got {len(done) - 10} of 10 later entries, and its exit status is {member.poll()}")
    cluster.show("--region", "east", "group", "describe", "billing")
    return faults


main(case)
