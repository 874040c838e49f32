"""Connect's workers in east and far have one group id, so far stands by. An operator moves the group to far, unforced.
East's members must stop. But east's worker runs its source task for ever, so every later line is stored twice.
With `control`, east's worker is stopped before the move. With `force`, the move is forced in a split, which then heals.
With `pause` there is no operator: east's worker is paused until far has taken over.
"""

import collections
import signal
import sys
import time

from apache_rig import Worker
from kafka_requests import values_of
from kafka_rig import KafkaCluster, eventually
from script import CONTROL, folder, judge


def test():
    cluster = KafkaCluster()
    east, far, source = cluster.kafka(), cluster.kafka("far"), f"{folder()}/source"

    def write(lines):
        with open(source, "a") as file:
            file.writelines(f"{line}\n" for line in lines)

    east.create("orders")
    write(["first"])
    home = Worker(east, 0)
    home.add("source", "FileStreamSource", file=source, topic="orders")
    eventually(lambda: values_of(east, "orders"))
    standby = Worker(far, 1)
    time.sleep(20)
    if CONTROL:
        home.process.terminate()
        home.process.wait()
    if "force" in sys.argv:
        cluster.fault("split", "east", "far")
    if "pause" in sys.argv:
        home.process.send_signal(signal.SIGSTOP)
    else:
        cluster.must("group", "move", "workers", "--kafka", "--region", "far", *["--force"] * ("force" in sys.argv))

    def runs_in_far():
        status = standby.call("GET", "/connectors/source/tasks/0/status")
        return status and status["state"] == "RUNNING" and standby.url.endswith(status["worker_id"])

    eventually(runs_in_far, 90)
    home.process.send_signal(signal.SIGCONT)
    cluster.fault("heal")
    time.sleep(75)
    write(range(100))
    eventually(lambda: "99" in values_of(far, "orders"))
    time.sleep(5)
    twice = sum(count > 1 for count in collections.Counter(values_of(far, "orders")).values())
    print(f"75 s after the move, {twice} of 100 new lines were stored twice")
    return twice > 0


judge(test)
