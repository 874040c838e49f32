"""After an overrule, `was_committed` says yes of numbers that are on none of their shards, or on only some.

A named writer appends 1 to 10 to shard 0, and then 11 to 20, which the lane loses. It runs on through the overrule with no error,
appends 21, and restarts. Other names make atomic appends, which another lane may decide, and only restart.
`was_committed` must give the truth or an error. With `--control` one disk keeps everything.
"""
import re

import sennit
from loss_rig import LosingLane, attempt
from script import main, say


def numbers_on(client, shard):
    """Reads past the gaps that stand for lost atomic entries, from the stamp that each one's error gives."""
    numbers, start = [], "beginning"
    while start:
        try:
            for entry in client.session().read(shard, start=start):
                numbers.append(int(entry.data))
            break
        except sennit.ReadError as error:
            assert "an overrule lost" in str(error), error
            start = next(iter(re.findall(r"the stamp ([\d.]*\d)", str(error))), None)
    assert set(range(1, 11)) <= set(numbers), f"shard {shard} lacks entries from before the loss: {numbers}"
    return numbers


def case(folder):
    rig = LosingLane(folder)
    names = {"single": [0], "a": [1, 6], "b": [2, 6], "c": [3, 6], "d": [4, 6]}
    writers = {name: rig.cluster.connect().writer(name) for name in names}
    for number in range(1, 21):
        for name, writer in writers.items():
            writer.append(number, names[name], str(number))
        if number == 10:
            rig.take_snapshots()
    rig.lose()
    attempt("the running writer's next append", lambda: writers["single"].append(21, 0, "21"))
    client, faults = rig.cluster.connect(), []
    for name, shards in names.items():
        writer, stored, wrong = client.writer(name), numbers_on(client, shards[-1]), []
        say("shard", shards[-1], "has", sorted(set(stored)))
        for number in range(1, 21):
            try:
                wrong += [number] * (writer.was_committed(number, shards) and number not in stored)
            except sennit.WriterError:
                pass
        faults += [f"{name}: was_committed says yes of {wrong}, which shard {shards[-1]} lacks"] * bool(wrong)
    return faults


main(case, seconds=285)
