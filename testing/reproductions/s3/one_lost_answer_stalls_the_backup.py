"""The answer to one PUT is lost, and the whole region's backup stands still for minutes, though the bucket serves all else.

The wait is 30 s and a second for each 64 KiB, even if the body was sent at once: nine minutes for a full object.
`control` closes that connection instead.
"""
import os
import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    s3, hung = S3(), []
    old = S3Cluster(folder, "old", {"east": 3}, '[tuning]\nupload_after = "5s"\n').found(s3.url("old"))

    def hook(request):
        if hung or len(request.body) < 7 << 20:
            return False
        hung.append(len(request.body))
        request.carry_out()
        time.sleep(0 if CONTROL else 1000)
        request.close_connection = True
        return True

    s3.hook, bulk = hook, 0
    while not hung:
        old.must("append", "--shard", 0, input="".join(os.urandom(200_000).hex() + "\n" for _ in range(60)))
        bulk += 60
        assert wait_until(lambda: hung, 10, every=0.3) or bulk < 300
    for n in range(120):
        old.must("append", "--shard", 1, f"entry-{n}")
        time.sleep(1)
    old.show("status")
    old.kill()
    done = S3Cluster(folder, "new", {"east": 3}).restore_from(s3.url("old"), s3.url("new"))
    count = max(0, int(done.stdout.split("east: ")[1].split()[0]) - bulk)
    return [f"two minutes after a PUT of {hung[0] >> 20} MiB, the backup has {count} of another lane's 120 entries"] * (count < 60)


main(case, seconds=400)
