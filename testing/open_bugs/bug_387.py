"""Ten tokens take all 10,000 names. Not even an administrator can then make a topic, a group or a snapshot, and nothing frees a name."""
from hostile_cluster import *


def open_bug_ten_tokens_fill_the_catalogue():
    with Dev("--direct") as dev:
        dev.must("topic", "create", "orders", "--shards", 1)
        tokens = [dev.must("token", "add", f"t{number}", "--append", "all").strip() for number in range(10)]
        time.sleep(1.5)
        for number, token in enumerate(tokens):
            node = Native(dev, Native(dev, "east-1", token).heads[-1], token)
            for count in range(1000):
                node.send(v(11, count) + sized(b"junk-%d-%d" % (number, count)) + v(1, 0))  # CreateTopic
                node.expect(3, 9, 12)
            dev.must("token", "revoke", f"t{number}")
        place = dev.http("east-1", "GET", "/v1/read?topic=orders")[1]["bookmark"]
        answers = [dev.http("east-1", "PUT", "/v1/topics/new?shards=1"), dev.http("east-1", "POST", "/v1/groups/new/members?topic=orders"),
                   dev.http("east-1", "PUT", f"/v1/snapshots/new?bookmark={place}", "state")]
        print("with the admin token:", [(status, body.get("error")) for status, body in answers])
        return any(status != 200 for status, _ in answers)
