"""K5: once a new region serves a topic, it has the entries from before its founding, and it does join in the end.

Words choose what else happens: `trim`, `retention`, `retired` (east, which wrote all, is retired first), `retire_during`,
`alone` (there is no far), `split`, `restart`, `load`.
"""
import os
import re
import shutil
import sys
import time

import sennit
from deployment_rig import Deployment
from script import background, main, say, wait_until

WORDS, COUNT = set(sys.argv[1:]), 1500


def case(folder):
    regions = {"east": 1} if "alone" in WORDS else {"east": 1, "far": 1}
    south = ["south-1", "south-2", "south-3"]
    cluster = Deployment(folder, regions, ("--lanes", 2, "--shards", 4), config='[storage]\ncompact_after = "1s"\n', relayed=True, spare=[*south, "north-1"] if "unfounded" in WORDS else south).deploy()
    cluster.must("topic", "create", "orders", "--shards", 2)
    cluster.must("topic", "create", "other", "--shards", 2, *["--retain", "2s"] * ("retention" in WORDS))
    client = cluster.connect("east")
    session, orders, other = client.session(), client.topic("orders"), client.topic("other")
    for number in range(COUNT):
        session.append(orders, os.urandom(10000))
        if number % 5 == 0:
            session.append(other, os.urandom(10000))

    def count(there):
        return sum(1 for _ in there.session().read(there.topic("orders"), start="oldest"))

    for region in regions:
        there = cluster.connect(region)
        assert wait_until(lambda there=there: count(there) == COUNT, 20)
        if "trim" in WORDS:
            cluster.must("read", "--topic", "other", "--from", "end", "--bookmark", folder / region, "--region", region)
            cluster.must("trim", "--topic", "other", "--before", folder / region, "--region", region)
    time.sleep(3 * bool({"trim", "retention"} & WORDS))
    if "retired" in WORDS:
        cluster.kill("east-1")
        cluster.must("admin", "retire", "east", "--accept-loss", "--yes", "--region", "far")
    old = cluster.running()
    shutil.copy(cluster.file, cluster.home / "before.toml")
    for _ in south:
        cluster.add_node("south")
    if "unfounded" in WORDS:
        cluster.add_node("north")
    cluster.install(*south, *old)
    cluster.stop(*old)
    cluster.start(*south, *old)
    cluster.limit_links(2_500_000)

    def load():
        while True:
            try:
                session.append(other, "x")
            except sennit.SennitError:
                pass
            time.sleep(0.005)

    if "load" in WORDS:
        background(load)
    cluster.show("admin", "found", "--region", "south", "--yes")

    def faults():
        time.sleep(2)
        if "restart" in WORDS:
            cluster.kill(*south)
            cluster.start(*south)
            time.sleep(3)
            cluster.kill(*old)
            cluster.start(*old)
        if "split" in WORDS:
            cluster.cut(("south", "*"))
            time.sleep(3)
            cluster.cut(*[("south", "east")] * (len(regions) > 1))
        if "retire_during" in WORDS:
            cluster.kill("east-1")
            cluster.show("admin", "retire", "east", "--accept-loss", "--yes", "--region", "south" if "alone" in WORDS else "far")
        say("faults done")

    def serves():
        return not cluster.run("read", "--topic", "orders", "--from", "end", "--region", "south", "--timeout", "1s").returncode

    background(faults)
    # The links share one rate, which a relayed record pays twice. So in a split the time runs from when south last had more.
    deadline, most = time.monotonic() + 22, 0
    while not serves():
        found = re.search(r"^south: .*, (\d+) entries", cluster.run("status").stdout, re.MULTILINE)
        if "split" in sys.argv and found and int(found[1]) > most:
            deadline, most = time.monotonic() + 22, int(found[1])
        if time.monotonic() > deadline:
            say(cluster.run("status").stdout)
            cluster.cut()
            cluster.limit_links(0)
            say("joined after a heal:", wait_until(serves, 40) and count(cluster.connect("south")))
            return ["south did not join"]
    got = count(cluster.connect("south"))
    say("south serves", got)
    return [f"south served the topic with {got} of {COUNT} entries"] * (got < COUNT) + cluster.panics()


main(case, seconds=80)
