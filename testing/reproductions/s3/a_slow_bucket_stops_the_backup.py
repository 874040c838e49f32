"""A bucket that answers every request, but only after 3 s, all but stops the backup, and nodes upload some records again.

Two regions of three nodes, 16 lanes, default settings, and five small appends a second in each. No request fails or times out. After five
minutes a restore has only the first half minute, or nothing. `status` is healthy, though it warns of the lag. With `control`, answers take 0.5 s.

docs/PROMISES.md, "Object storage": a restore loses "usually up to the last 40 s". docs/BUCKET.md asks only for a link of 10 Mbit/s.
"""

import collections
import itertools
import time

from s3_mock import S3, is_object
from s3_rig import ENV, S3Cluster
from script import CONTROL, background, main, say, within

ENV["AWS_EC2_METADATA_DISABLED"] = "true"
REGIONS = {"east": 3, "far": 3}


def case(folder):
    s3, times = S3(), []
    old = S3Cluster(folder, "old", REGIONS, "").found(s3.url("old-{region}"), lanes=16)
    assert within(60, old.is_backed_up)
    s3.hook = lambda _: time.sleep(0.5 if CONTROL else 3)

    def write(region):
        session = old.connect(region).session()
        for number in itertools.count():
            session.append(number % 16, b"x" * 200)
            times.append(time.monotonic())
            time.sleep(0.2)

    for region in REGIONS:
        background(write, region)
    time.sleep(300)
    objects, due = s3.objects.copy(), sum(it < time.monotonic() - 180 for it in list(times))
    firsts = collections.Counter((key.rpartition("/")[0], key.rpartition("-")[2].partition(".")[0]) for key in objects if is_object(key))
    say(firsts.total(), "objects, of which", firsts.total() - len(firsts), "repeat another;", len(times), "appends")
    old.kill()
    s3.hook, s3.objects, new = lambda _: False, objects, S3Cluster(folder, "new", REGIONS)
    done = new.restore_from(s3.url("old-east"), s3.url("new-{region}"))
    done.check_returncode()
    restored = sum(int(line.split()[1]) for line in done.stdout.splitlines() if "through epoch" in line)
    return [f"{restored} entries were restored, of {due} that were over three minutes old"] * (restored < due)


main(case, 450)
