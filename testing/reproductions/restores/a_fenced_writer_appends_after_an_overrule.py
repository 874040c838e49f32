"""After an overrule, a named writer that was fenced appends again, beside its successor.

Every other lane still has the fence. With `--control` one disk of the lane keeps it too.
"""
from loss_rig import LosingLane, attempt
from script import main, say


def case(folder):
    rig = LosingLane(folder)
    old = rig.cluster.connect().writer("payer")
    old.append(1, 0, "1")
    rig.take_snapshots()
    new = rig.cluster.connect().writer("payer")
    rig.lose()
    attempt("the fenced writer", lambda: old.append(2, 0, "2 by the fenced writer"))
    attempt("its successor", lambda: new.append(2, 0, "2 by its successor"))
    stored = [it.data.decode() for it in rig.cluster.connect().session().read(0)]
    say(stored)
    return [f"the shard has {stored}"] * ("2 by the fenced writer" in stored)


main(case, seconds=285)
