"""After an overrule, clients that had seen the lost entries get no error, so replicas of one state machine disagree.

A lane loses 50 deposits. A replica that kept running, one that loads its snapshot, and one that replays the topic must then agree,
or fail. A bookmark and a context that had seen the deposits must be refused. With `--control` one disk keeps everything.
"""
from loss_rig import LosingLane, attempt
from script import main


def apply(state, entry):
    state["balance"] += int(entry.data)


def case(folder):
    rig = LosingLane(folder)
    topic, session = rig.topic(), rig.client.session()

    def replica(name):
        client = rig.cluster.connect(timeout=5)
        return client.session().state_machine(name, client.topic(topic.name), {"balance": 0}, apply)

    running, names = replica("running"), ["a", "b", "c", "d"]
    rig.take_snapshots()
    for _ in range(50):
        session.append(topic, "1")
    assert running.catch_up() == {"balance": 50}
    for name in names:
        replica(name).save_snapshot()
    seer = rig.cluster.connect().session()
    reader = seer.read(topic)
    assert len(list(reader)) == 51
    bookmark, context = reader.bookmark, seer.context
    rig.lose()

    truth, faults = replica("replayed").state["balance"], []
    states = {name: attempt(f"snapshot {name}", lambda name=name: replica(name).state) for name in names}
    states["running"] = attempt("the running replica", running.catch_up)
    faults += [f"replica {name} has {it['balance']}, and the log {truth}" for name, it in states.items()
               if isinstance(it, dict) and it["balance"] != truth]
    calls = {"the bookmark": lambda: list(rig.cluster.connect(timeout=5).session().read(topic, start=bookmark)),
             "the context": lambda: rig.cluster.connect(timeout=5).session().follow(context)}
    faults += [f"{name} is accepted" for name, call in calls.items() if not isinstance(attempt(name, call), Exception) and truth < 50]
    attempt("withdrawing 50", lambda: running.update("account", lambda state: "-50" if state["balance"] >= 50 else None))
    balance = replica("replayed").state["balance"]
    return faults + [f"a checked withdrawal left {balance}"] * (balance < 0)


main(case, seconds=285)
