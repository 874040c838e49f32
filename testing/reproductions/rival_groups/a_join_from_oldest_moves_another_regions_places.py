"""A join from `oldest`, in a region where a group's log and entries have expired, must not move another region's places."""
import time

from deployment_rig import Deployment
from script import main, say


def case(folder):
    cluster = Deployment(folder, {"east": 3, "far": 3}, ("--lanes", 2, "--shards", 16)).deploy()
    cluster.must("admin", "set", "--region", "east", "--retain-age", "12s", "--yes")
    east, far = cluster.connect("east"), cluster.connect("far")
    orders = far.create_topic("orders", 1)
    far.session().join_group("billing", orders).leave()
    for number in range(20):
        far.session().append(orders, str(number))
    time.sleep(18)
    east.session().append(east.topic("orders"), "last")
    # Only the command line's start is required, and so gets into a group that has expired.
    printed = cluster.must("read", "--topic", "orders", "--group", "billing", "--from", "oldest", "--limit", 1, "--region", "east")
    got = [printed.split()[-1].encode()]
    time.sleep(2)
    with far.session().join_group("billing", orders, follow=False) as member:
        got += [it.data for it in member]
    say(got)
    return ["far's backlog was skipped"] * (len(set(got)) < 21)


main(case)
