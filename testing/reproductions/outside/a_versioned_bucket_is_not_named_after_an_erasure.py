"""An erasure finishes, and `status` names no copy in the bucket, although the bucket keeps every old version of the erased bytes.

A cluster is founded on an S3 server (versitygw, from $PATH), and versioning is then turned on for its bucket. A topic gets an entry,
is uploaded, and is erased. `status` says that the erasure has finished, and leaves the bucket out of what it cannot reach.
An old version of an object still has the entry.

The promise, in docs/ERASURE.md, "What it cannot reach": of old versions of objects, "`status` says that the bucket keeps versions".

The cause: the node asks only whether a HEAD of the region's marker has `x-amz-version-id`
(crates/storage/src/archive/rewrite/erase.rs:49, crates/node/src/bucket/s3.rs:205). The marker is written once, so it is older than
the versioning. Its unit test expects `x-amz-version-id: null` for such an object, but MinIO and versitygw send no header.
MinIO's setObjectHeaders has `if objInfo.VersionID != "" && objInfo.VersionID != nullVersionID`.

  control   versioning is on before the cluster is founded
"""

import os
import subprocess
import time

import boto3
from bucket_cluster import BucketCluster
from script import CONTROL, PORT, children, folder, judge, say, wait_until

ENDPOINT, ACCESS, SECRET = f"http://127.0.0.1:{PORT + 199}", "dummy", "dummy-secret"
PERSON = "Ann-Lee-4-Mill-Lane-" + os.urandom(8).hex()


def shows_bug():
    os.environ.update(no_proxy="127.0.0.1", AWS_EC2_METADATA_DISABLED="true")
    server = ["versitygw", "--access", ACCESS, "--secret", SECRET, "--quiet", "--port", ENDPOINT.removeprefix("http://")]
    server += ["posix", "--sidecar", folder(), "--versioning-dir", folder(), folder()]
    children.append(subprocess.Popen(server, stdout=subprocess.DEVNULL))
    time.sleep(1.5)
    s3 = boto3.client("s3", endpoint_url=ENDPOINT, region_name="us-east-1", aws_access_key_id=ACCESS, aws_secret_access_key=SECRET)
    s3.create_bucket(Bucket="log")

    def keep_versions():
        s3.put_bucket_versioning(Bucket="log", VersioningConfiguration={"Status": "Enabled"})

    def holders():
        pages = s3.get_paginator("list_object_versions").paginate(Bucket="log")
        versions = [it for page in pages for it in page.get("Versions", [])]
        def has_it(it):
            return PERSON.encode() in s3.get_object(Bucket="log", Key=it["Key"], VersionId=it["VersionId"])["Body"].read()
        return [(it["Key"], "current" if it["IsLatest"] else "old") for it in versions if has_it(it)]

    if CONTROL:
        keep_versions()
    cluster = BucketCluster(f"s3://log/prod?region=us-east-1&endpoint={ENDPOINT}", has_own_keys=False)
    assert wait_until(lambda: s3.list_objects_v2(Bucket="log")["KeyCount"] > 1, 60, every=1)
    keep_versions()
    cluster.must("topic", "create", "customer-1042", "--shards", 1)
    cluster.must("append", "--topic", "customer-1042", PERSON)
    assert wait_until(holders, 90, every=1)
    say("uploaded:", holders())
    say(cluster.erase("customer-1042"))
    erasure, left = cluster.status()["erasure"], holders()
    say("status:", erasure)
    say("the bucket still has the entry in:", left)
    assert not erasure["waits"]
    return bool(left) and not any("version" in it for it in erasure["unreachable"])


judge(shows_bug, 170)
