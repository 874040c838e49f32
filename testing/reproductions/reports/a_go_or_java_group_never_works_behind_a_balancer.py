"""Behind a load balancer that takes the nodes in turn, a Go or Java group processes nothing, and says nothing.

Both clients have a setting for a load balancer (`OnlyGivenNodes`), and appends and reads work through one. But a member lives on
the node that it joined at. Its read reaches the next node and gets `unknown_member`, which `Process` takes as a reason to join
again, without end. It joins ten times a second, and each join leaves a member behind for 4 s.

Promise: 14, "a live member takes over within 5 s"; clients/go/client.go:43, "Set it behind a load balancer".
Cause: crates/http/src/groups.rs:414 knows only this node's members. clients/go/group.go:51 and Session.java:85 join again after
`unknown_member` with no limit, even if no member has ever had an answer to a read.
Any fix passes: the entries are processed, or the program gets an error. In the control the balancer keeps to one node.
"""

from collections import Counter

from balancer import Balancer
from dev_rig import DevCluster
from script import CONTROL, PORT, judge, say, wait_until
from thin import LANGUAGES, Thin, built, record

COUNT, LIMIT_S = 50, 40


def shows_bug():
    [built(it) for it in LANGUAGES]
    cluster = DevCluster(lanes=3)
    client = cluster.connect()
    client.create_topic("orders", 4)
    stuck, workers = [], {}
    for number, language in enumerate(LANGUAGES):
        balancer = Balancer(PORT + 50 + number, cluster.endpoints())
        if CONTROL:
            balancer.choose = lambda _: cluster.endpoints()[0]
        client.create_topic(f"done-{language}", 1)
        workers[language] = Thin(language, [balancer.url], onlyGivenNodes=True), balancer
    # Appends through the balancer work.
    assert all("stamp" in it for it in workers["go"][0].append([record("orders", str(n), str(n)) for n in range(COUNT)]))

    def done(language):
        return sum(len(it.data.split()) for it in client.session().read(client.topic(f"done-{language}")))

    # One at a time, so that each is judged by itself.
    for language, (worker, balancer) in workers.items():
        worker.tell("process", group=language, topics=["orders"], topic=f"done-{language}", batchEntries=100)
        wait_until(lambda language=language, worker=worker: done(language) == COUNT or worker.answers.qsize(), LIMIT_S, 1)
        errors = worker.said()
        say(f"{language}: {done(language)} of {COUNT} entries were committed; the program was told {errors}")
        say("  the balancer saw", dict(Counter((method, last if len(last) < 10 else "member", status) for method, last, status in balancer.seen)))
        stuck += [language] * (done(language) < COUNT and not errors)
        worker.kill()
    return stuck


judge(shows_bug)
