"""A group with a live member, in any region, is not deleted; `group delete` fails if the home is out of reach (GROUPS.md).

The group works in east. Far has no member, and is cut off for longer than the retention, so its `status` calls the group
expired. The operator deletes it there. With `control`, the retention is an hour, and the deletion is refused.
"""
import time

from billing import Biller
from deployment_rig import Deployment
from script import CONTROL, background, main, say, wait_until


def case(folder):
    flags = ["--lanes", 2, "--shards", 16, "--retain-age", "1h" if CONTROL else "15s"]
    cluster = Deployment(folder, {"east": 3, "far": 3}, flags, relayed=True).deploy()
    east, far = cluster.connect("east"), cluster.connect("far")
    orders = east.create_topic("orders", 2)
    east.create_topic("invoices", 1, "forever")
    biller = Biller(cluster, "east")

    def load():
        for order in range(10_000):
            east.session().append(orders, str(order))
            far.session().append(0, "other work")
            time.sleep(0.2)

    background(load)
    assert wait_until(lambda: len(biller.done) > 10, 30), "the group did not begin"
    biller.stop()
    member = cluster.spawn("read", "--topic", "orders", "--group", "billing", "--follow")
    time.sleep(2)
    cluster.cut(("east", "far"))
    wait_until(lambda: cluster.run("group", "describe", "billing", "--region", "far").returncode, 35)
    say("far's warnings:", [it for it in cluster.status("--region", "far")["warnings"] if "billing" in str(it)])
    assert member.poll() is None and east.describe_group("billing").members, "the member is not alive"
    deletion = cluster.show("group", "delete", "billing", "--region", "far")
    cluster.cut()
    if wait_until(lambda: member.poll() is not None, 10):
        say("east's member ended:", member.stdout.read().splitlines()[-1])
    cluster.show("group", "list")
    return ["far deleted a group whose member was working in east"] * (deletion.returncode == 0)


main(case)
