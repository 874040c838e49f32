"""A commit of 0 stands for the beginning, which in a second region is offset 2^39 (BUG-4762).

A broker that has yet to look the topic up is asked for that commit while the epoch lane is down. The bug: it answers 0, with no error.
sarama holds that against the oldest offset, and by default skips to the end. With `control`, the lane stays up.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from cut_rig import CutCluster
from kafka_requests import Wire
from plain_rig import run
from script import say, within

# Some have their commits on a lane that stays up.
GROUPS = [f"group-{number}" for number in range(6)]


def scenario(is_control: bool) -> bool:
    cluster = CutCluster({"east": 2, "far": 6}, lanes=2, settings="[tuning]\nreplicas = 2\n")
    far = cluster.connect("far")
    for name in ("orders", "other"):
        far.session().append(far.create_topic(name, 1), "first")

    def connect(node: str) -> Wire:
        return Wire(f"127.0.0.1:{cluster.ports[node] + 150}", timeout=90)

    brokers = [connect(node) for node in cluster.nodes("far")]
    # FindCoordinator creates the groups' topic.
    brokers[0].socket.sendall(b"\0\0\0\x0d\0\x0a\0\0\0\0\0\0\0\0" + Wire.text("g"))
    brokers[0].input.read(int.from_bytes(brokers[0].input.read(4)))
    for group in GROUPS:
        assert within(30, lambda group=group: any(it.commit(group, "orders", 0, 0) == 0 for it in brokers)), "no broker takes the commit"
    error, oldest = brokers[0].offset("orders", 0, -2)
    assert not error and oldest > 0, (error, oldest)
    askers = [(connect(node), group, node) for node in cluster.nodes("far") for group in GROUPS]
    assert all(within(20, lambda it=it: it[0].committed(it[1], "other", 0) == (0, -1)) for it in askers), "a broker cannot read the groups' log"
    (down,) = [it["replicas"] for it in cluster.status()["epoch_lanes"] if it["region"] == "far"]
    askers = [it for it in askers if it[2] not in down]
    for node in down * (not is_control):
        cluster.pause(node)
    time.sleep(3)
    with ThreadPoolExecutor(len(askers)) as pool:
        answers = set(pool.map(lambda it: it[0].committed(it[1], "orders", 0), askers))
    say(f"the oldest offset is {oldest}, and the errors and commits are {answers}")
    assert is_control or answers != {(0, oldest)}, "no broker needed the epoch lane"
    for node in down:
        cluster.resume(node)
    assert all(within(30, lambda it=it: it[0].committed(it[1], "orders", 0) == (0, oldest)) for it in askers), "a commit is not given afterwards"
    return any(error == 0 and offset != oldest for error, offset in answers)


run(scenario)
