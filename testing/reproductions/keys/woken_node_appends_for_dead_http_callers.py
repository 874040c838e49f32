"""A node that wakes from a pause appends what HTTP callers had abandoned long before. `control` pauses no node."""
import signal
import time

from plain_rig import PlainCluster, run


def scenario(is_control):
    cluster = PlainCluster({"east": 4}, 4)
    cluster.http("east-4", "/v1/append?shards=9", b"price=1")
    if not is_control:
        cluster.processes["east-4"].send_signal(signal.SIGSTOP)
    time.sleep(2)
    # The caller waits for a second, closes its connection and is gone.
    try:
        cluster.http("east-4", "/v1/append?shards=9", b"price=2", timeout=1)
    except OSError:
        pass
    time.sleep(15)
    session = cluster.connect().session()
    before = [entry.data for entry in session.read(9)]
    session.append(9, "price=3")
    cluster.processes["east-4"].send_signal(signal.SIGCONT)
    time.sleep(4)
    after = [entry.data for entry in session.read(9)]
    print("15 s after the caller had gone:", before, "\nin the end:", after)
    return after != [*before, b"price=3"]


run(scenario)
