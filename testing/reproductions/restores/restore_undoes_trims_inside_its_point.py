"""A restore undoes acknowledged trims that came before entries which it keeps.

Default settings. A worker takes each job from `jobs`, trims it, and only then appends its result to `results`. The cluster is
lost while it works. A restored result follows the trim of its job, so that job must still be trimmed.
With `control`, the worker stops, and the bucket catches up, before the cluster is lost.
"""
import itertools
import time

from disk_rig import DiskCluster
from script import CONTROL, main, say, wait_until


def case(folder):
    old = DiskCluster(folder, "old", {"east": 3}).found(has_bucket=True)
    client = old.connect()
    session, jobs, results = client.session(), client.create_topic("jobs", 1, "forever"), client.create_topic("results", 1, "forever")
    deadline = time.monotonic() + 60
    for number in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        session.append(jobs, str(number))
        with session.read(jobs, start="oldest") as reader:
            list(reader)
            session.trim(jobs, reader.bookmark)
        session.append(results, str(number))
        time.sleep(0.02)
    if CONTROL:
        assert wait_until(old.is_backed_up, 120, every=0.2), "the bucket never had everything"
    old.kill()

    new = old.restore("new")
    if new is None:
        return ["the restore was refused"]
    new.must("status", "--wait", 60)
    time.sleep(2)
    client = new.connect()
    jobs, results = ({int(entry.data) for entry in client.session().read(client.topic(name), start="oldest")} for name in ("jobs", "results"))
    assert results, "nothing had been uploaded"
    back = sorted(jobs & results)
    say(len(results), "results and", len(jobs), "jobs are restored")
    return [f"{len(back)} jobs ({back[0]} to {back[-1]}) are back, though results that follow their trims are restored"] if back else []


main(case, seconds=285)
