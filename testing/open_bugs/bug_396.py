"""With retention, a region that is cut off refuses appends while its disks are over half free."""

import os
import time

import sennit
from dev_rig import DevCluster

EXPECTED = "east refuses appends"


def open_bug_a_split_refuses_appends_on_disks_with_room():
    with DevCluster("--direct", "--max-bytes", "256MiB", "--retain-age", "7d", regions="east,central,far", port=0, ready_s=60) as cluster:
        cluster.fault("split", "far", "east")
        cluster.fault("split", "far", "central")
        east, sent, refused_since = cluster.connect().session(), 0, None
        while sent < 6000 and not (refused_since and time.time() > refused_since + 10):
            try:
                east.append(sent % 16, os.urandom(20_000))
                sent, refused_since = sent + 1, None
            except sennit.Refused:
                refused_since = refused_since or time.time()
                time.sleep(0.2)
        assert sent > 1000, f"east took only {sent} appends, so its backlog is not the cause"
        assert not refused_since, f"east refuses appends after {sent * 0.02:.0f} MB"
