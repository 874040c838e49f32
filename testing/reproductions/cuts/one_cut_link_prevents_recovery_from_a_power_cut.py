"""All five nodes are killed and started again, while the link between east-1 and east-5 is down.

Every node runs with its own disk, and three of them reach all the others. The bug: no controller is formed, and the
region takes no append until the link is back. With `control`, no link is cut.
"""
import time

from cut_rig import CutCluster
from plain_rig import run


def scenario(is_control):
    import sennit
    cluster = CutCluster({"east": 5}, relayed=lambda a, b: {a, b} == {"east-1", "east-5"})
    cluster.connect("east").session().append(0, "before")
    cluster.kill(*cluster.names)
    if not is_control:
        cluster.cut(["east-1"], ["east-5"])
    for name in cluster.names:
        cluster.start(name)
    began, client = time.monotonic(), cluster.connect("east", timeout=45, connect_timeout=30)
    try:
        client.session().append(0, "after")
    except sennit.SennitError as error:
        print(f"after {time.monotonic() - began:.0f} s: {error}\n{cluster.status()['problems'][:3]}")
        cluster.heal()
        client.session().append(0, "healed")
        return True
    print(f"an append was acknowledged after {time.monotonic() - began:.1f} s")


run(scenario, seconds=285)
