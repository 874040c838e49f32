"""After a pause of 0.7 s, a node takes a quarter of a second for each waiting caller in turn, and refuses the rest after 10 s.

64 HTTP callers append to one topic through a node that holds no lane. Nobody hangs up. `control` pauses it for 0.2 s."""
import signal
import threading
import time

from plain_rig import PlainCluster, run


def scenario(is_control):
    cluster = PlainCluster({"east": 4}, 1)
    replicas = cluster.status()["lanes"][0]["replicas"]
    node = next(name for name in cluster.names if name not in replicas)
    cluster.connect().create_topic("orders", 1)
    answers, stop = [], threading.Event()

    def call():
        while not stop.wait(0.3):
            began = time.monotonic()
            status, body = cluster.http(node, "/v1/append?topic=orders", b"order", timeout=60)
            answers.append((time.monotonic() - began, status, body))

    threads = [threading.Thread(target=call, daemon=True) for _ in range(64)]
    for thread in threads:
        thread.start()
    time.sleep(3)
    answers.clear()
    cluster.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(0.2 if is_control else 0.7)
    cluster.processes[node].send_signal(signal.SIGCONT)
    time.sleep(4)
    stop.set()
    for thread in threads:
        thread.join()
    slowest, errors = max(it[0] for it in answers), [it for it in answers if it[1] != 200]
    print(f"{len(answers)} appends, the slowest in {slowest:.1f} s; {len(errors)} failed:", errors[:1])
    return slowest > 5


run(scenario)
