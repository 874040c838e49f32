"""A read from `oldest` must have no hole after its first entry (BUG-3155).

Two healthy regions write one shard, and keep entries for 3 s. There is no fault. With `control`, both writers are in east.
"""
import time

import sennit
from deployment_rig import Deployment
from script import CONTROL, background, main, say


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 1}, ("--lanes", 4, "--shards", 16, "--retain-age", "3s")).deploy()
    east = cluster.connect("east")
    topic = east.create_topic("orders", 1)
    time.sleep(1)
    log, reads, end = [], [], time.time() + 12

    def follow():
        for entry in cluster.connect("east").session().read(topic, follow=True):
            log.append(entry.data.decode())

    def write(region, name):
        client = cluster.connect(region)
        session, orders = client.session(), client.topic("orders")
        while time.time() < end:
            session.append(orders, f"{name} {time.time()}")
            time.sleep(0.01)

    background(follow)
    background(write, "east", "e")
    background(write, "east" if CONTROL else "far", "f")
    while time.time() < end:
        try:
            reads.append([it.data.decode() for it in east.session().read(topic, start="oldest")])
        except sennit.SennitError as error:
            say(error)
        time.sleep(0.1)
    time.sleep(1)
    holes = []
    for got in filter(None, reads):
        due = log[log.index(got[0]) : log.index(got[-1]) + 1]
        if due != got:
            holes.append("".join(it[0].upper() if it in got else it[0] for it in due[:24]))
    return [f"{len(holes)} of {len(reads)} reads have holes (small letters): {holes[::15]}"] if holes else []


main(case, seconds=60)
