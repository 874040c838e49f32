"""While any path joins two regions, entries must flow along it.

Of far's six nodes only far-4 still reaches east, and its link to far-1 is cut too. Both reach the other four.
The bug: no entry of east's becomes readable in far while that lasts. With `control`, the links inside far are whole.
"""
import time

from cut_rig import CutCluster, opposite
from plain_rig import run
from script import SetUpFailed


def scenario(is_control):
    cluster = CutCluster({"east": 3, "far": 6}, relayed=lambda a, b: a[:-1] != b[:-1] or opposite(a, b))
    east, far = cluster.connect("east"), cluster.connect("far")

    def crosses(word):
        east.session().append(0, word)
        began = time.monotonic()
        while not (has_come := word.encode() in [it.data for it in far.session().read(0)]) and time.monotonic() < began + 20:
            time.sleep(0.1)
        print(word, "came" if has_come else "did not come", f"in {time.monotonic() - began:.1f} s", cluster.status()["problems"], flush=True)
        return has_come

    if not crosses("before"):
        raise SetUpFailed("entries did not flow before any fault")
    cluster.cut([it for it in cluster.nodes("far") if it != "far-4"], cluster.nodes("east"))
    cluster.cut(["far-1"], ["far-4"] * (not is_control))
    time.sleep(4)
    return not crosses("during")


run(scenario, seconds=285)
