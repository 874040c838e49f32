"""One link between two of a region's five nodes is cut, and stays cut. Every other link, and every client's, works.

The region must go on, as it does if either node is dead. The bug: it ends up with a head on each side of the link,
and atomic and keyed appends that need both then fail for as long as the link is down.
With `control`, one of the two nodes is killed instead.
"""
import collections
import random
import threading
import time

from cut_rig import CutCluster
from plain_rig import run
from script import SetUpFailed


def scenario(is_control):
    import sennit
    cluster = CutCluster({"east": 5}, relayed=lambda a, b: True)
    client, results, over = cluster.connect("east", timeout=10), [], threading.Event()

    def one(kind):
        session, began, error = client.session(), time.monotonic(), None
        shards = random.sample(range(16), 2 if kind == "atomic" else 1)
        try:
            if kind == "read":
                list(session.read(shards, last=1))
            else:
                session.append(shards, "x", idempotency_key=client.new_key() if kind == "keyed" else None)
        except sennit.SennitError as failure:
            error = type(failure).__name__
        results.append((began, kind, error))

    def load():
        while not over.wait(0.04):
            threading.Thread(target=one, args=[random.choice(["plain", "atomic", "keyed", "read"])], daemon=True).start()

    threading.Thread(target=load, daemon=True).start()
    time.sleep(5)
    if any(error for *_, error in results):
        raise SetUpFailed("calls failed before any fault")
    status = cluster.status()
    special = [status["regions"][0]["leader"], status["epoch_lanes"][0]["head"]]
    a, b = [name for name in cluster.names if name not in special][-2:]
    print("the controller's leader and the epoch lane's head:", special)
    if is_control:
        cluster.kill(a)
    else:
        cluster.cut([a], [b])
    print("killed" if is_control else f"cut the link between {b} and", a)
    fault = time.monotonic()
    for _ in range(8):
        time.sleep(10)
        status = cluster.status()
        print(f"{time.monotonic() - fault:3.0f} s heads", {it["name"]: it["heads"] for it in status["nodes"]},
              "set aside", [it["name"] for it in status["nodes"] if it["set_aside"]], status["problems"], flush=True)
    over.set()
    time.sleep(11)
    late = [(kind, error) for began, kind, error in results if began > fault + 10]
    print("calls that began over 10 s after the fault, each with a timeout of 10 s:")
    for (kind, error), count in sorted(collections.Counter(late).items(), key=str):
        print(f"  {kind:7} {error or 'ok':15} {count}")
    return any(error for _, error in late)


run(scenario, seconds=285)
