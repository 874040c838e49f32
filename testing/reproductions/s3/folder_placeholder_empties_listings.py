"""A folder's placeholder, the empty object `FOLDER/` that copying tools and gateways to file systems make, ends that folder's listing.

So `restore` finds no file of cutoffs, and undoes a trim that is long inside its point. `unsorted` has no placeholders, but lists
in another order, as S3's directory buckets do. `error` answers the listing of cutoffs with status 200 and an <Error> body,
which is taken for an empty folder. `control` has none of these.
"""
import sys

from s3_mock import S3, is_object
from s3_rig import ENV, S3Cluster
from script import CONTROL, main, say, wait_until

ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")


# The case. All above is s3_rig.py.


def case(folder):
    s3 = S3()
    old = S3Cluster(folder, "old", {"east": 3}, '[tuning]\nupload_after = "8s"\n').found(s3.url("old"))
    session, bookmarks = old.connect().session(), []
    for part in ("first", "second"):
        for n in range(100):
            session.append(0, f"{part}-{n}")
        reader = session.read(0)
        list(reader)
        bookmarks.append(reader.bookmark)
    session.trim(0, bookmarks[0])
    for _ in range(2):
        session.append(1, "tick")
        assert wait_until(old.is_backed_up, 60, every=0.3)
    # The region dies once a second trim is in a manifest, and before its epoch is uploaded.
    before = {it for it in list(s3.objects) if "/0/manifests/" in it}
    s3.hook = lambda it: it.kind == "PUT" and is_object(it.key) and it.fail(503, "SlowDown")
    session.trim(0, bookmarks[1])
    assert wait_until(lambda: not before & set(s3.objects.copy()), 30, every=0.3)
    old.kill()
    s3.hook = lambda _: False
    if "unsorted" in sys.argv and not CONTROL:
        s3.order = lambda name: bytes(255 - it for it in name.encode()).hex()
    elif "error" in sys.argv and not CONTROL:
        s3.hook = lambda it: it.kind == "LIST" and "/cutoffs/" in it.key and it.fail(200, "InternalError")
    elif not CONTROL:
        s3.objects.update({it.rpartition("/")[0] + "/": b"" for it in list(s3.objects)})
    new = S3Cluster(folder, "new", {"east": 3})
    new.restore_from(s3.url("old"), s3.url("new")).check_returncode()
    new.start()
    new.must("status", "--wait", 60)
    text = new.must("read", "--shard", 0, "--from", "oldest")
    say("of the first trim's entries", text.count("first-"), "are back, and of the second's", text.count("second-"))
    assert text.count("second-") == 100
    return [f"{text.count('first-')} entries are back, whose trim was inside the restored point"] * ("first-" in text)


main(case, seconds=400)
