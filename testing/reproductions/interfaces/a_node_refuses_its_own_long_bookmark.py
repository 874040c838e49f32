"""A read over HTTP gives a bookmark that is too long for a URL, so nobody can get the second page.

Two topics of 1,024 shards have each shard trimmed at its own place, as a queue's workers or Kafka's DeleteRecords do.
A read from `oldest` then gives a bookmark of about 80 KB, and a URL may have 64 KiB.
The control trims each topic at once.
"""
import sys
import urllib.error
import urllib.request

import sennit
from http_rig import create_settled, ok, run

CONTROL = bool({"control", "--control"} & set(sys.argv))
SHARDS = 1024


def status_of(url, headers):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(url, None, headers)) as answer:
            return answer.status
    except urllib.error.HTTPError as error:
        return error.code


def check(cluster):
    node, client = cluster.endpoints()[0], sennit.connect(cluster.file)
    session = client.session()
    for name in ("jobs", "mail"):
        create_settled(node, name, SHARDS)
        topic = client.topic(name)
        for data in (b"done", b"waiting"):
            for number in range(SHARDS):
                session.append(topic.shard(number), data)
        # The first shard's worker is behind, and has trimmed nothing.
        for shards in [name] if CONTROL else [f"{name}/{number}" for number in range(1, SHARDS)]:
            ok(node, "POST", "/v1/trim", shards=shards, before=ok(node, "GET", "/v1/read", shards=shards, limit=1)["bookmark"])
    page = ok(node, "GET", "/v1/read", topic="jobs,mail", start="oldest", limit=1)
    bookmark = page["bookmark"]
    statuses = [status_of(f"http://{node}/v1/read?topic=jobs,mail&bookmark={bookmark}", {}),
                status_of(f"http://{node}/v1/follow?topic=jobs,mail", {"Last-Event-ID": bookmark})]
    print(f"the bookmark has {len(bookmark)} bytes; the next page and a resumed stream get {statuses}")
    return statuses != [200, 200]


run(check)
