"""An overrule of the epoch lane undoes a raise that every other lane remembers, so readers silently miss intact entries.

A topic is raised from 2 shards to 8, and 40 seats are sold. Only the epoch lane loses anything. The recipe is followed: no topic
or retention is missing. A read from the beginning must give every sale or an error, and no seat may be sold twice.
With `--control` one disk keeps everything.
"""
from loss_rig import LosingLane, attempt
from script import main


def apply(sold, entry):
    sold[entry.key.decode()] = entry.data.decode()


def sell(client, buyer):
    hall = client.session().state_machine("hall", client.topic("seats"), {}, apply)
    return sum(bool(hall.update(f"seat {n}", lambda sold, n=n: None if f"seat {n}" in sold else buyer)) for n in range(40))


def case(folder):
    rig = LosingLane(folder, is_epoch_lane=True)
    rig.client.create_topic("seats", 2, "forever")
    rig.take_snapshots()
    rig.client.resize_topic("seats", 8)
    assert sell(rig.client, "ann") == 40
    rig.lose()
    rig.cluster.show("topic", "list")
    rig.cluster.must("admin", "set", "--region", "east", "--retain-age", "none")
    client = rig.cluster.connect(timeout=5)
    count = attempt("entries", lambda: len(list(client.session().read(client.topic("seats")))))
    again = attempt("seats sold again", lambda: sell(client, "bob"))
    attempt("entries after another raise", lambda: len(list(client.session().read(client.resize_topic("seats", 8)))))
    faults = [f"a read from the beginning gave {count} of 40 entries"] * (isinstance(count, int) and count != 40)
    return faults + [f"{again} seats were sold twice"] * (isinstance(again, int) and again > 0)


main(case, seconds=285)
