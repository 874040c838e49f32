"""A join just after a heal gets the final error `Expired`, though the group's home has had a live member throughout.

Early in a split that outlasts `retain_age`, an operator tries `group move` in far, which fails as documented. With `--control`, nobody does.
With `--left`, the home's member leaves just before the heal, and the error lasts.
"""
import sys
import time

import sennit
from deployment_rig import Deployment
from script import main, say, wait_until


def case(folder):
    cluster = Deployment(folder, {"east": 1, "far": 1}, ("--lanes", 2, "--shards", 4), relayed=True).deploy()
    cluster.must("admin", "set", "--retain-age", "15s")
    east, far, errors = cluster.connect("east"), cluster.connect("far"), []
    orders = east.create_topic("orders", 2)
    member = east.session().join_group("billing", orders)
    assert wait_until(lambda: "billing" in far.groups(), 10)
    time.sleep(1)
    cluster.cut(("east", "far"))
    if "--control" not in sys.argv:
        assert cluster.show("group", "move", "billing", "--region", "far").returncode
    for _ in range(25):
        east.session().append(orders, "order")
        next(member)
        member.commit()
        time.sleep(1)
    if "--left" in sys.argv:
        member.leave()
    cluster.cut()
    mark = east.session()
    mark.append(orders, "after the heal")
    healed = time.monotonic()
    while time.monotonic() < healed + 10:
        # Each join comes after far has all that east logged in the split.
        session = far.session()
        session.follow(mark.context)
        try:
            session.join_group("billing", far.topic("orders")).leave()
        except sennit.GroupError as error:
            errors.append((round(time.monotonic() - healed, 1), error.retryable, str(error)))
        time.sleep(0.2)
    say(len(errors), "joins failed", errors[:1], errors[-1:])
    cluster.must("group", "describe", "billing", "--region", "east")
    return [f"{len(errors)} joins were told that a live group had expired"] * any("retention" in it[2] for it in errors)


main(case, seconds=100)
