"""BUG-3851: once the older region was retired, south served topics that it had yet to copy from a survivor.

South and north are added to east. South is cut off while it copies. East is lost and retired once north has all.
South must then serve `orders` only with its entries. With `--control`, east lives.
"""
import os
import sys
import time

from deployment_rig import Deployment
from script import main, say, wait_until

COUNT = 1500


def case(folder):
    cluster = Deployment(folder, {"east": 1}, ("--lanes", 2, "--shards", 4), relayed=True, spare=["south-1", "north-1"]).deploy()
    cluster.must("topic", "create", "orders", "--shards", 2)
    client = cluster.connect("east")
    session, orders = client.session(), client.topic("orders")
    for _ in range(COUNT):
        session.append(orders, os.urandom(10000))
    session.append(0, "last")
    cluster.install("east-1", cluster.add_node("south"), cluster.add_node("north"))
    cluster.stop("east-1")
    cluster.start(*cluster.nodes())
    cluster.limit_links(1_000_000)
    cluster.must("admin", "found", "--region", "south", "--yes")
    cluster.must("admin", "found", "--region", "north", "--yes")
    time.sleep(2)
    cluster.cut(("south", "*"))
    cluster.limit_links(0)
    assert wait_until(lambda: "last" in cluster.run("read", "--shard", 0, "--region", "north").stdout, 30)
    cluster.limit_links(1_000_000)
    cluster.cut()
    if "--control" not in sys.argv:
        cluster.kill("east-1")
        assert not cluster.show("admin", "retire", "east", "--accept-loss", "--yes", "--region", "north", "--timeout", "5s").stdout
    assert wait_until(lambda: not cluster.run("read", "--topic", "orders", "--from", "end", "--region", "south", "--timeout", "1s").returncode, 40)
    south = cluster.connect("south")

    def count():
        return sum(1 for _ in south.session().read(south.topic("orders")))

    got = count()
    say("south serves", got)
    assert wait_until(lambda: count() == COUNT, 40)
    return [f"south served the topic with {got} of the {COUNT} entries that it got later"] * (got < COUNT)


main(case, seconds=100)
