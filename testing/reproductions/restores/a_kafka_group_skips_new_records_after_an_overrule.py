"""After an overrule, a Kafka group silently skips records that were acknowledged afterwards.

The group commits 50 records that the partition's lane then loses. 100 new records are produced once `status` is healthy.
The group, whose `auto.offset.reset` is `earliest`, must get them all or an error. With `--control` one disk keeps everything.
"""
from loss_rig import LosingLane
from script import main, say


def case(folder):
    rig = LosingLane(folder)
    cluster, topic, groups = rig.cluster, rig.topic().name, ["a", "b", "c", "d"]
    rig.take_snapshots()
    cluster.produce(topic, [f"old{n}" for n in range(50)])
    assert all(len(cluster.consume(group, topic)[0]) == 51 for group in groups)
    rig.lose()
    new, faults = [f"new{n}" for n in range(100)], []
    cluster.produce(topic, new)
    for group in groups:
        values, errors = cluster.consume(group, topic)
        say(group, "got", len(values), "from", values[:1], errors)
        if set(new) - set(values) and not errors:
            faults.append(f"group {group} skipped {len(set(new) - set(values))} of 100 new records")
    return faults


main(case, seconds=285)
