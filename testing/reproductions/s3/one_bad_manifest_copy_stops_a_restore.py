"""One of a manifest's two copies is damaged on a real S3 server, and `restore` can do nothing, though the other is intact.

`minio` uses a real MinIO from the path, and flips one byte of that copy. Otherwise a mock cuts its body short, as MinIO does.
`control` has the mock give the flipped byte, and the restore takes the other copy.
"""
import subprocess
import sys
import time

from node_rig import next_port
from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import CONTROL, children, main, wait_until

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
    return data[:-20] + bytes([data[-20] ^ 1]) + data[-19:]


def case(folder):
    s3, is_minio = S3(), "minio" in sys.argv and not CONTROL
    url = start_minio(folder) if is_minio else s3.url
    old = S3Cluster(folder, "old", {"east": 3}, has_own_keys=False).found(url("old"))
    old.must("append", "--shard", 0, input="entry\n" * 100)
    assert wait_until(old.is_backed_up, 60, every=0.3)
    old.kill()
    if is_minio:
        file = max((folder / "minio/log/old").glob("*/2/manifests/*.copy/xl.meta"))
        file.write_bytes(flipped(file.read_bytes()))
    else:
        key = max(it for it in s3.objects if "/2/manifests/" in it)
        s3.objects[key] = flipped(s3.objects[key])
        s3.hook = lambda it: not CONTROL and (it.kind, it.key) == ("GET", key) and it.answer(*it.carry_out(), cut=0)
    new = S3Cluster(folder, "new", {"east": 3})
    has_failed = all(new.restore_from(url("old"), url("new"), *flags).returncode for flags in ([], ["--accept-loss"]))
    return ["the backup is whole, but for one copy of one manifest, and cannot be restored"] * has_failed


main(case, seconds=400)
