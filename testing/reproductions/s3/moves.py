"""A load and its checker: one region moves from bucket to bucket by the recipe, with errors and kills, and is then restored.

`retain` keeps 16 MiB. `full` fills the disks in an outage first, and cuts the power.
"""
import os
import sys
import threading
import time

from s3_mock import S3
from s3_rig import ENV, S3Cluster
from script import main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.

import random  # noqa: E402


def case(folder):
    import sennit

    s3, is_full, is_retained = S3(), "full" in sys.argv, "retain" in sys.argv
    config = '[tuning]\nupload_after = "1s"\n[storage]\ncache_bytes = "512KiB"\ncompact_after = "2s"\n'
    config += 'max_bytes = "128MiB"\n' if is_full else 'local_bytes = "2MiB"\n'
    old = S3Cluster(folder, "old", {"east": 4}, config).found(s3.url("b0"), *["--retain-bytes", "16MiB"] * is_retained)
    session, sent, faults, writing = old.connect(timeout=20).session(), [0], [], threading.Event()

    def append(size):
        session.append(sent[0] % 4, b"%d " % sent[0] + os.urandom(size))
        sent[0] += 1

    def write():
        while writing.wait():
            append(20_000)
            time.sleep(0.01)

    def check(cluster, label):
        for _ in range(5):
            try:
                got = [int(it.data.split(b" ")[0]) for it in cluster.connect().session().read([0, 1, 2, 3], start="oldest")]
                break
            except sennit.Trimmed:
                time.sleep(1)
        due = min(sent[0], 790) if is_retained else sent[0]
        say(label, len(got), "of", sent[0])
        faults.extend([f"{label}: {len(got)} of {due}"] * (got[-due:] != list(range(sent[0] - due, sent[0]))))

    if is_full:
        s3.hook = lambda it: it.fail(403, "ExpiredToken")
        try:
            while True:
                append(200_000)
        except sennit.SennitError as error:
            say(sent, repr(error))
        old.kill()
        old.start()
        time.sleep(10)
        s3.hook = lambda _: False
        if not wait_until(old.is_backed_up, 120, every=0.3):
            return ["it never resumed: " + old.run("status").stdout]
        check(old, "after the outage")
    threading.Thread(target=write, daemon=True).start()
    s3.hook = lambda it: random.random() < 0.03 and it.fail(403, "ExpiredToken")
    for n in range(3 if is_full else 8):
        def copy(n=n):
            for key in sorted(it for it in list(s3.objects) if it.startswith(f"b{n}/")):
                time.sleep(0.002 * (n % 2))
                if (data := s3.objects.get(key)) is not None:
                    s3.objects[f"b{n + 1}" + key[2:]] = data

        writing.set()
        time.sleep(5)
        copy()
        node = random.choice(list(old.ports))
        old.kill(node)
        time.sleep(3)
        old.must("admin", "set", "--bucket", s3.url(f"b{n + 1}"), "--copied")
        old.start(node)
        time.sleep(random.choice([0, 3]))
        copy()
        writing.clear()
        time.sleep(0.5)
        if not wait_until(old.is_backed_up, 90, every=0.3):
            return [f"move {n} never ended: " + old.run("status").stdout]
        for key in [it for it in list(s3.objects) if it.startswith(f"b{n}/")]:
            s3.objects.pop(key, None)
        check(old, f"move {n}")
    old.kill()
    s3.hook, new = lambda _: False, S3Cluster(folder, "new", {"east": 3})
    new.restore_from(s3.url(f"b{n + 1}"), s3.url("new")).check_returncode()
    new.start()
    new.must("status", "--wait", 60)
    check(new, "restored")
    return faults


main(case, 600)
