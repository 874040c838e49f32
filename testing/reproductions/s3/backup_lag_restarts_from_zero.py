"""`status` says that a backup is a few seconds behind, with no warning of lag, though it has had nothing for a minute.

The bucket refuses writes, and the nodes are restarted in turn. `control` restarts none.
"""
import json
import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    s3 = S3()
    old = S3Cluster(folder, "old", {"east": 3}, '[tuning]\nupload_after = "10s"\n').found(s3.url("old"))
    assert wait_until(old.is_backed_up, 60, every=0.3)
    s3.hook = lambda it: it.kind == "PUT" and it.fail(403, "AccessDenied")
    old.must("append", "--shard", "0-3", "entry")
    since = time.monotonic()
    time.sleep(60)
    for node, process in [] if CONTROL else list(old.processes.items()):
        process.terminate()
        process.wait()
        old.start(node)
        old.must("status", "--wait", 60)
    status = json.loads(old.run("status", "--json").stdout)
    said, true = status["regions"][0]["bucket"]["lag_ms"] / 1000, time.monotonic() - since
    words = f"status says that the bucket is {said:.0f} s behind, and it is {true:.0f} s behind"
    say(words, [it for it in status["warnings"] if "behind" in it])
    return [words] * (said < true / 2)


main(case, seconds=400)
