"""Two workers of Connect copy a file to a topic, and that to a file, while nodes are killed, stopped, paused and wiped.
Every line must arrive. A connector is paused and resumed meanwhile. In the end its worker stops, and the status must say so.
"""

import random
import threading
import time

from apache_rig import Worker
from kafka_rig import KafkaCluster
from script import folder, judge, within


def test():
    cluster, top = KafkaCluster(regions="east", nodes=4), folder()
    kafka = cluster.kafka()
    kafka.create("lines", 4)
    workers = [Worker(kafka, number) for number in range(2)]
    for name in "in", "out":
        open(f"{top}/{name}", "w").close()
    workers[0].add("source", "FileStreamSource", file=f"{top}/in", topic="lines")
    workers[1].add("sink", "FileStreamSink", file=f"{top}/out", topics="lines")
    deadline, written = time.monotonic() + 130, set()

    def write():
        with open(f"{top}/in", "a", buffering=1) as file:
            while time.monotonic() < deadline:
                file.write(f"{len(written)}\n")
                written.add(str(len(written)))
                time.sleep(0.01)

    threading.Thread(target=write, daemon=True).start()
    while time.monotonic() < deadline:
        time.sleep(5)
        kind, node = random.choice(["kill", "stop", "pause", "wipe"]), random.choice(list(cluster.nodes))
        cluster.fault("kill" if kind == "wipe" else kind, node)
        for verb in "pause", "resume":
            random.choice(workers).call("PUT", f"/connectors/sink/{verb}")
        time.sleep(random.choice([0.3, 3, 12]))
        cluster.fault(*{"pause": ["resume", node], "wipe": ["restart", node, "--wipe"]}.get(kind, ["restart", node]))
        cluster.must("status", "--wait", 60)
        print(kind, node, end="; ")
    within(30, lambda: workers[0].call("PUT", "/connectors/sink/resume"))

    def missing():
        return written - set(open(f"{top}/out").read().split())

    within(60, lambda: not missing())
    tasks = [workers[0].call("GET", f"/connectors/{name}/tasks/0/status") for name in ("source", "sink")]
    print(f"\n{len(missing())} of {len(written)} lines are missing, and {len(open(f'{top}/out').readlines())} arrived", str(tasks)[:900])
    other, owner = sorted(workers, key=lambda it: it.url.endswith(tasks[0]["worker_id"]))
    owner.process.terminate()
    owner.process.wait()
    is_told = within(20, lambda: other.call("GET", "/connectors/source/tasks/0/status") != tasks[0])
    print("the status", "shows" if is_told else "hides", "that the source's worker has stopped")
    return bool(missing()) or not is_told


judge(test, 360)
