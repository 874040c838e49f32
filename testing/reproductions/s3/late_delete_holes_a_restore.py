"""A DELETE that the server carries out late takes an object from a restored cluster's bucket, after `restore` has verified it.

`restore` deletes an object that it fails to read back, and then uploads it again under the same name. Here a gateway is
in trouble for a moment: it cuts one object's download short, and answers the DELETE with 504 while that is still queued behind it.
`restore` exits with 0 and counts every entry, and the new cluster lacks some. `control` has the same errors, but drops that DELETE.
"""
import threading
import time

from s3_mock import S3, is_object
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    s3 = S3()
    old = S3Cluster(folder, "old", {"east": 3}).found(s3.url("old"))
    for shard in range(4):
        old.must("append", "--shard", shard, input="".join(f"entry-{shard}-{n}\n" for n in range(100)))
    assert wait_until(old.is_backed_up, 60, every=0.3)
    old.kill()
    queued = []

    def hook(request):
        if queued or not (request.key.startswith("new/") and "/0/0/" in request.key and is_object(request.key)):
            return False
        if request.kind == "GET":
            return request.answer(*request.carry_out(), cut=10)
        if request.kind == "DELETE":
            queued.append(request.key)
            if not CONTROL:
                threading.Timer(2, s3.objects.pop, [request.key, None]).start()
            return request.fail(504, "GatewayTimeout")

    s3.hook, new = hook, S3Cluster(folder, "new", {"east": 3})
    if new.restore_from(s3.url("old"), s3.url("new")).returncode:
        s3.hook = lambda _: False
        new.restore_from(s3.url("old"), s3.url("new")).check_returncode()
    time.sleep(3)
    new.start()
    new.show("status", "--wait", 25)
    counts = [new.run("read", "--shard", shard, "--timeout", "5s").stdout.count("entry-") for shard in range(4)]
    say("the restored shards have", counts)
    return [f"restore succeeded, and its cluster has {sum(counts)} of 400 entries"] * (sum(counts) < 400)


main(case, seconds=400)
