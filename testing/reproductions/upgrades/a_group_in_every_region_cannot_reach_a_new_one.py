"""A group that runs in every region must be able to run in one that is added, and trims behind snapshots must go on (GROUPS.md).

East's member has had every order, and those are trimmed behind a snapshot. South is added by the recipe, and starts its member from
`oldest`. No node or link fails. With `control`, there is no trim before south is added.
"""
import time

from deployment_rig import Deployment
from script import CONTROL, main, say


def case(folder):
    import sennit

    cluster = Deployment(folder, {"east": 3}, ("--lanes", 2, "--shards", 16), config='[storage]\ncompact_after = "3s"\n').deploy()
    bookmark = ("--bookmark", folder / "bookmark")

    def work(region):
        client = cluster.connect(region)
        with client.session().join_group("cache", client.topic("orders"), start="oldest", follow=False) as member:
            orders = [it.data.decode() for it in member]
            member.commit()
        return orders

    def trim():
        cluster.must("snapshot", "save", "totals", *bookmark, input=cluster.must("read", "--topic", "orders", *bookmark))
        cluster.show("snapshot", "trim", "totals", "--topic", "orders")

    cluster.must("topic", "create", "orders", "--shards", 1)
    work("east")
    cluster.must("group", "move", "cache", "--every-region")
    cluster.must("append", "--topic", "orders", "old")
    assert work("east") == ["old"]
    if not CONTROL:
        trim()
    time.sleep(12)
    cluster.add_region("south", cluster.nodes())
    cluster.must("status", "--wait", 60)
    cluster.must("append", "--topic", "orders", "new")
    assert work("east") == ["new"]
    time.sleep(1)
    try:
        say("south got", work("south"))
        return []
    except sennit.Trimmed as error:
        trim()
        cluster.show("group", "describe", "cache", "--region", "south")
        return [f"south's member can never get an order: {error}"]


main(case)
