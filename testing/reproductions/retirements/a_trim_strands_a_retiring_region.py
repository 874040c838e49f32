"""A service that trims behind itself makes `admin retire` stop a healthy region, and then refuse for good.

`jobs` was once changed from 7 to 30 days. A service in east appends to it, and trims it in far and then in east, so far never keeps
more until it is stopped. The first run is cut short. Far then takes no trim, so no later run passes.
With `control` the topic always had 30 days.

Promise: OPERATIONS.md, "Retire a region": "If it fails after that, far stays stopped, so run it again".
"""

import contextlib
import time

import sennit
from dev_rig import DevCluster
from script import CONTROL, background, judge, say, within


def shows_bug():
    cluster = DevCluster("--rtt", "300ms", regions="east,far", lanes=2).healthy()
    east, far = cluster.connect("east"), cluster.connect("far", timeout=1)
    jobs = east.create_topic("jobs", 2, "30d" if CONTROL else "7d")
    time.sleep(2)
    if not CONTROL:
        east.set_retention("jobs", "30d")
    session, standby, jobs_in_far = east.session(), far.session(), far.topic("jobs")

    def takes_appends():
        with contextlib.suppress(sennit.SennitError):
            return far.session().append(0, "hello")

    def serve():
        while True:
            list(reader := session.read(jobs, start="oldest"))
            [session.append(jobs, "job") for _ in range(5)]
            time.sleep(0.5)
            with contextlib.suppress(sennit.SennitError):
                standby.trim(jobs_in_far, reader.bookmark)
            session.trim(jobs, reader.bookmark)

    service = background(serve)
    time.sleep(5)
    command = cluster.spawn("admin", "retire", "far", "--yes")
    assert within(20, lambda: not takes_appends(), 0.02)
    command.terminate()
    assert command.wait() != 0
    time.sleep(5)
    for _ in range(3):
        if cluster.show("admin", "retire", "far", "--yes", "--timeout", "8s").returncode == 0:
            return False
    assert service.is_alive()
    cluster.must("read", "--topic", "jobs", "--from", "end", "--bookmark", place := cluster.top / "place")
    cluster.show("trim", "--topic", "jobs", "--before", place, "--region", "far", "--timeout", "3s")
    is_stopped = not takes_appends()
    say("far is stopped:", is_stopped)
    return is_stopped


judge(shows_bug, 150)
