"""An entry that is read as JSON and appended again has its headers in another order, and an input entry that has both
`headers` and `raw_headers` is acknowledged without those of `headers`.

The control uses names that are in alphabetical order, and a `headers` that says nothing more than `raw_headers`.
"""
import json

from http_rig import call, create_settled, ok, run
from script import CONTROL


def check(cluster):
    import sennit

    node, client = cluster.endpoints()[0], sennit.connect(cluster.file)
    for topic in ("source", "by-command", "by-batch", "both"):
        create_settled(node, topic, 1)
    def headers(topic):
        return [entry.raw_headers for entry in client.session().read([client.topic(topic)])]

    names = ["hop", "trace"] if CONTROL else ["trace", "hop"]
    ok(node, "POST", "/v1/append", "order", topic="source", header=[f"{name}=1" for name in names])
    exported = cluster.cli("read", "--topic", "source", "--json").stdout
    cluster.cli("append", "--topic", "by-command", "--input", "json", stdin=exported)
    ok(node, "POST", "/v1/append/batch", json.dumps(ok(node, "GET", "/v1/read", topic="source")["entries"]), topic="by-batch")
    for topic in ("source", "by-command", "by-batch"):
        print(topic, headers(topic))
    is_reordered = not headers("source") == headers("by-command") == headers("by-batch")

    raw = [{"name": "retried"}] + [{"name": "tenant", "value": "acme"}] * CONTROL
    entry = {"data": "order", "headers": {"tenant": "acme"}, "raw_headers": raw}
    status, _ = call(node, "POST", "/v1/append/batch", json.dumps(entry), topic="both")
    print(entry, status, headers("both"))
    return is_reordered or status == 200 and (b"tenant", b"acme") not in headers("both")[0]


run(check)
