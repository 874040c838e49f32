"""After the addition of a region has been undone, a client that ran meanwhile can never again make a group, delete a topic or lengthen a retention.

`admin found` fails, since south's machines do not start. The old cluster file is put back and the nodes are restarted, as for BUG-5701.
`status` is healthy, with one region. A service that was connected throughout is told for good that south has not answered.
With `control`, the nodes are restarted in the same way, and no region is ever listed.

Promise: TOPICS.md, a deletion needs only "every living region" to answer.
Cause: a client's count of regions never falls (crates/client/src/machine/view.rs:329), and since BUG-5201, 5009 and 5010 these calls wait
for each of them (crates/client/src/topics.rs:162).
"""

import time

import sennit
from growing_rig import Growing
from script import CONTROL, folder, judge, say


def shows_bug():
    cluster = Growing(folder(), {"east": 3}, ("--lanes", 2, "--shards", 16)).deploy()
    old_nodes, old_file = cluster.nodes(), cluster.file.read_text()
    client = cluster.connect(timeout=8)
    client.session().append(client.create_topic("orders", 2), "order")
    if not CONTROL:
        for _ in range(3):
            cluster.add_node("south")
        cluster.install(*old_nodes)
        assert cluster.show("admin", "found", "--region", "south", "--timeout", "3s").returncode
        cluster.file.write_text(old_file)
    for node in old_nodes:
        cluster.install(node)
        cluster.stop(node)
        cluster.start(node)
        time.sleep(2)
    cluster.healthy()
    assert cluster.show("topic", "set-retention", "orders", "1h").returncode == 0
    failures = 0
    for name, call in {
        "an append": lambda: client.session().append(client.topic("orders"), "order"),
        "a read": lambda: list(client.session().read(client.topic("orders"))),
        "a new group": lambda: list(client.session().join_group("billing", client.topic("orders"), start="beginning", follow=False)),
        "a longer retention": lambda: client.set_retention("orders", "forever"),
        "a deletion": lambda: client.delete_topic("orders"),
    }.items():
        try:
            call()
            say(name, "succeeds")
        except sennit.SennitError as error:
            failures += 1
            say(name, "fails:", error)
    return failures


judge(shows_bug, 100)
