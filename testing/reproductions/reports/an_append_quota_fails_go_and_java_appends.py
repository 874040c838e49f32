"""An append quota makes the Go and Java clients fail appends, where the manual says that it only slows them.

One session submits 20 MB of entries, under a quota of 100 KB a second on each of three nodes. It should take about 70 s, with
`Submit` blocking. Instead each batch of 1 MiB waits at a node for longer than the client's patience, and the client takes the
node for silent. Batches that have queued for 30 s are refused unsent, while later ones are appended, so the key's history has a hole.

Promise: docs/SECURITY.md, "A client over its quota is slowed. It gets no error, and loses nothing."
Cause: clients/go/append.go:138 and Batch.java:71 count the wait behind the session's own earlier batches, which are succeeding,
toward the timeout, and the queue holds 8 MiB whatever the rate. The control has no quota.
"""

import random
from collections import Counter

from script import CONTROL, folder, judge, say, wait_until
from secure_rig import SecureCluster
from thin import LANGUAGES, Thin, built, record

COUNT = 2000


def shows_bug():
    [built(it) for it in LANGUAGES]
    cluster = SecureCluster(folder())
    client, workers, failed = cluster.connect(), {}, 0
    for language in LANGUAGES:
        client.create_topic(language, 4)
        workers[language] = cluster.add_token(language, "--read", "all", "--append", "all", wait=0)
        if not CONTROL:
            cluster.must("token", "quota", language, "--append", "100KB")
    wait_until(lambda: False, 1.5)
    for language, token in workers.items():
        workers[language] = Thin.of(language, cluster, token)
    for language, worker in workers.items():
        worker.tell("append", records=[record(language, f"{n:05} " + random.randbytes(5000).hex(), "ann") for n in range(COUNT)])
    for language, worker in workers.items():
        outcomes = worker.answers.get(timeout=160)["outcomes"]
        errors = Counter((it["outcome"], it["message"][:70]) for it in outcomes if "stamp" not in it)
        stored = [int(it.data[:5]) for it in client.session().read(client.topic(language))]
        holes = sum(b != a + 1 for a, b in zip(stored, stored[1:], strict=False))
        say(f"{language}: {len(stored)} of {COUNT} are stored, with {holes} holes; in order: {stored == sorted(set(stored))}; errors: {dict(errors)}")
        failed += sum(errors.values())
    return failed


judge(shows_bug)
