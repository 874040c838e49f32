"""An object that the S3 server can no longer read is never called lost, and never uploaded again, though every disk has it.

A real server checks its own sums, so it answers a GET of a damaged object with a 5xx or a cut body, and never with bad bytes.
`status` stays healthy and says "has everything", and the backup cannot be restored, even with --accept-loss.

`minio` uses a real MinIO from the path, and flips one byte of one of its files. Otherwise a mock answers 500 for that object.
`control` has the mock give the flipped byte, which the region finds and mends. `restore` also tries the restore, which takes minutes.
"""
import os
import subprocess
import sys
import time

from node_rig import next_port
from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, children, main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def start_minio(folder):
    port, data = next_port(), folder / "minio"
    (data / "log").mkdir(parents=True)
    env = {**ENV, "HOME": str(folder), "MINIO_ROOT_USER": "dummy", "MINIO_ROOT_PASSWORD": "dummy-secret"}
    env.update(MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off")
    words = ["minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", data]
    children.append(subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(3)
    return lambda prefix: f"s3://log/{prefix}?endpoint=http://127.0.0.1:{port}&region=us-east-1"


def flipped(data):
    return data[:5000] + bytes([data[5000] ^ 1]) + data[5001:]


def case(folder):
    s3, is_minio = S3(), "minio" in sys.argv and not CONTROL
    url = start_minio(folder) if is_minio else s3.url
    old = S3Cluster(folder, "old", {"east": 3}, has_own_keys=False).found(url("old"))
    for n in range(6):
        old.must("append", "--shard", 0, input=f"entry-{n} " + os.urandom(300_000 if n == 2 else 10).hex() + "\n")
        assert wait_until(old.is_backed_up, 60, every=0.3)
    if is_minio:
        [file] = (folder / "minio/log").rglob("part.1")
        file.write_bytes(flipped(file.read_bytes()))
    else:
        [key] = [key for key, data in s3.objects.copy().items() if len(data) > 200_000]
        s3.objects[key] = flipped(s3.objects[key])
        s3.hook = lambda it: not CONTROL and (it.kind, it.key) == ("GET", key) and it.fail(500, "InternalError")
    say("one object is damaged; the scrub goes round in seconds here")
    assert wait_until(lambda: any(word in log.read_text().rpartition("accounts for")[2] for log in old.home.glob("*.log")
                                  for word in ("has lost an object", "the bucket is failing")), 120, every=0.3), "the scrub never came"
    time.sleep(20 if CONTROL else 75)
    old.show("status")
    is_called_whole = wait_until(old.is_backed_up, 10, every=0.3)
    is_mended = any("replaced lost records" in log.read_text() for log in old.home.glob("*.log"))
    assert old.must("read", "--shard", 0).count("entry-") == 6
    say(f"the disks have all 6 entries; uploaded again: {is_mended}; healthy, and has everything: {is_called_whole}")
    faults = ["the damaged object is not uploaded again, and status is healthy and says that the bucket has everything"]
    faults *= is_called_whole and not is_mended
    if CONTROL or "restore" in sys.argv:
        old.kill()
        done = S3Cluster(folder, "new", {"east": 3}).restore_from(url("old"), url("new"), "--accept-loss", timeout=700)
        faults += ["restore --accept-loss restores nothing"] * bool(done.returncode)
    return faults


main(case, 1000)
