"""A Go or Java group whose results are large beside its append quota commits one batch, and then none for ever.

Each result has 500 KB, and the quota is 50 KB a second, so five should take 40 s. A commit waits for the quota before its handler
marks the member as in use, so the member is ended meanwhile. The commit is then charged and refused, so the next waits as long.

Promise: docs/SECURITY.md, "A client over its quota is slowed." The control has no quota.
Cause: crates/http/src/service.rs:93 waits before crates/http/src/groups.rs:336 finds the member, and the clients stop their
heartbeats before they commit (clients/go/group.go:127, Member.java:80).
"""

import random
import time

from script import CONTROL, folder, judge, say, wait_until
from secure_rig import SecureCluster
from thin import LANGUAGES, Thin, built

COUNT, LIMIT_S = 10, 90


def shows_bug():
    [built(it) for it in LANGUAGES]
    cluster = SecureCluster(folder())
    client, workers = cluster.connect(), {}
    orders, session = client.create_topic("orders", 1), client.session()
    # The drivers' handler takes the first entry of a batch for the result's key.
    [session.append(orders, random.randbytes(250_000).hex() if n % 2 else str(n)) for n in range(COUNT)]
    for language in LANGUAGES:
        client.create_topic(f"done-{language}", 1)
        workers[language] = cluster.add_token(language, "--read", "all", "--append", "all", wait=0)
        if not CONTROL:
            cluster.must("token", "quota", language, "--append", "50KB")
    time.sleep(1.5)
    for language, token in workers.items():
        workers[language] = Thin.of(language, cluster, token)
        workers[language].tell("process", group=language, topics=["orders"], topic=f"done-{language}", batchEntries=2)
    def done(language):
        return sum(len(it.data.split()) for it in session.read(client.topic(f"done-{language}")))
    wait_until(lambda: all(done(it) == COUNT or workers[it].answers.qsize() for it in LANGUAGES), LIMIT_S, 1)
    said = {it: worker.said() for it, worker in workers.items()}
    say({it: done(it) for it in LANGUAGES}, f"of {COUNT}; told:", said)
    assert not any("key" in str(it) for it in said.values()), "a batch began with a large entry"
    return [it for it in LANGUAGES if done(it) < COUNT and not said[it]]


judge(shows_bug)
