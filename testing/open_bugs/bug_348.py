"""A retry under a key of the caller's choosing is appended again in another region, which already has the first entry."""

import contextlib

import sennit
from dev_cluster import Cluster


def open_bug_a_retry_in_another_region_duplicates():
    with Cluster(regions="east,far") as cluster:
        east, far = cluster.connect().session(), cluster.connect("far").session()
        east.append(3, "pay 17", idempotency_key="order-17")
        far.follow(east.context)
        with contextlib.suppress(sennit.OutcomeUnknown):
            far.append(3, "pay 17", idempotency_key="order-17")
        copies = len(list(far.read(3)))
        print(f"the log has the entry {copies} times")
        return copies > 1
