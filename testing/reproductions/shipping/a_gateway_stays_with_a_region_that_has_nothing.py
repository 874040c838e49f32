"""While any path joins two regions, entries must flow along it.

Four regions are joined only in a line: east, central, far, south. One node of central also loses its links to far, which its two
neighbours still reach. The bug: no entry of south's, or then of far's, becomes readable in central or east while that lasts.
With `control`, that node keeps its links.
"""
import time

from deployment_rig import Deployment
from script import CONTROL, main, say, wait_until

REGIONS = ["east", "central", "far", "south"]


def case(folder):
    cluster = Deployment(folder, dict.fromkeys(REGIONS, 3), relayed=True).deploy()
    clients = {region: cluster.connect(region) for region in REGIONS}

    def exchange(word, seconds):
        def missing():
            got = {region: {it.data.decode() for it in clients[region].session().read(0)} for region in REGIONS}
            return [f"{origin} to {region}" for origin in REGIONS for region in REGIONS if f"{word} {origin}" not in got[region]]

        for region in reversed(REGIONS):
            clients[region].session().append(0, f"{word} {region}")
            time.sleep(0.5)
        wait_until(lambda: not missing(), seconds)
        say(word, "missing:", missing())
        return missing()

    assert not exchange("before", 10)
    cluster.cut(("east", "far"), ("east", "south"), ("central", "south"), *[("central-2", "far")] * (not CONTROL))
    time.sleep(3)
    stuck = exchange("during", 30)
    cluster.cut()
    assert not exchange("after", 10)
    return [f"in 30 s nothing went from {', '.join(stuck)}"] * bool(stuck)


main(case)
