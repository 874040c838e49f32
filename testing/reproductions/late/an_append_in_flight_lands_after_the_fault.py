"""Callers append one value after another through a node that is then paused. With `cut`, it is cut off instead.

Each caller has a topic of its own and one request in flight. It gives up after 4 s, closes its connection, and appends
`last` through another node. Once the first node is back, `last` must still be last.
The callers speak Kafka's protocol, or with `http` HTTP. A number gives the fault's seconds. `control` restarts the node.
"""
import sys
import threading
import time

from http_rig import call, ok, run
from kafka_wire import connect, produce, receive

SECONDS = next((int(word) for word in sys.argv[1:] if word.isdigit()), 8)


def check(cluster):
    other, http, kafka = cluster.endpoints()[0], cluster.endpoints()[3], cluster.endpoints(port="kafka")[3]
    topics, finished = [f"prices-{number}" for number in range(24)], []

    def work(topic):
        with connect(kafka, 4) as connection:
            try:
                for number in range(10**6):
                    if "http" in sys.argv:
                        call(http, "POST", "/v1/append", str(number), timeout=4, topic=topic)
                    else:
                        connection.sendall(produce(topic, str(number)))
                        receive(connection)
                    time.sleep(0.005)
            except OSError:
                pass
        finished.append(ok(other, "POST", "/v1/append", "last", topic=topic))

    for topic in topics:
        ok(other, "PUT", f"/v1/topics/{topic}", shards=1)
    for attempt in range(1, 15):
        cluster.cli("status", "--wait", "60")
        threads = [threading.Thread(target=work, args=[topic], daemon=True) for topic in topics]
        for thread in threads:
            thread.start()
        time.sleep(1.5)
        cluster.cli("fault", "isolate" if "cut" in sys.argv else "pause", "east-4")
        time.sleep(SECONDS)
        assert len(finished) == attempt * len(topics), "some caller has yet to move on"
        if "control" in sys.argv:
            cluster.cli("fault", "restart", "east-4")
        elif "cut" not in sys.argv:
            cluster.cli("fault", "resume", "east-4")
        cluster.cli("fault", "heal")
        time.sleep(4)
        ends = [[entry["data"] for entry in ok(other, "GET", "/v1/read", topic=it, last=3)["entries"]] for it in topics]
        late = [end for end in ends if end[-1] != "last"]
        print(f"fault {attempt}: {len(late)} of {len(topics)} topics end with an abandoned value:", late[:2])
        if late:
            return True
    return False


run(check, nodes=4, flags=["--lanes", "4"])
