"""BUG-2780: readers of evicted entries make the nodes download the same objects again and again.

Eight Kafka consumers resume 128 partitions from an S3 server that takes 200 ms for each GET. It fails if they are not done
in 60 s, though the bucket has by then served more than the whole log for each. `control` evicts nothing.
"""
import hashlib
import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from backup_rig import BackupCluster
from node_rig import next_port
from script import CONTROL, main, say, wait_until

objects, served, delay = {}, [], [0]


class S3(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        self.send_response(status)
        usual = {"Content-Length": len(body), "ETag": f'"{hashlib.md5(body).hexdigest()}"', "Last-Modified": self.date_time_string()}
        for name, value in {**usual, **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def serve(self):
        url = urlsplit(self.path)
        key, query = unquote(url.path)[len("/log/"):], dict(parse_qsl(url.query))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT":
            objects[key] = body
            return self.answer(200)
        if self.command == "DELETE":
            objects.pop(key, None)
            return self.answer(204)
        if "list-type" in query:
            prefix, rows = query.get("prefix", ""), {}
            for name, data in sorted(objects.copy().items()):
                if name.startswith(prefix) and name > query.get("start-after", ""):
                    first, slash, _ = name[len(prefix):].partition("/")
                    rows[f"<CommonPrefixes><Prefix>{prefix}{first}/</Prefix></CommonPrefixes>" if slash and "delimiter" in query else
                         f"<Contents><Key>{name}</Key><Size>{len(data)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"] = 0
            return self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(sorted(rows))}</ListBucketResult>".encode())
        if (data := objects.get(key)) is None:
            return self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        time.sleep(delay[0])
        if "Range" not in self.headers:
            served.append(len(data) * (self.command == "GET"))
            return self.answer(200, data)
        low, high = self.headers["Range"][len("bytes="):].split("-")
        low, high = (int(low), min(int(high or len(data)), len(data) - 1)) if low else (max(0, len(data) - int(high)), len(data) - 1)
        served.append(high + 1 - low)
        self.answer(206, data[low:high + 1], **{"Content-Range": f"bytes {low}-{high}/{len(data)}"})

    do_GET = do_PUT = do_HEAD = do_DELETE = serve


def case(folder):
    from confluent_kafka import Consumer, TopicPartition

    port, count = next_port(), 20_000
    ThreadingHTTPServer.request_queue_size, ThreadingHTTPServer.handle_error = 256, lambda *_: None
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", port), S3).serve_forever, daemon=True).start()
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
    config = '[tuning]\nupload_after = "1s"\n[storage]\ncache_bytes = "256KiB"\n' + ("" if CONTROL else 'local_bytes = "4MiB"\n')
    cluster = BackupCluster(folder, "old", {"east": 3}, config).found("--bucket", f"s3://log/prod?endpoint=http://127.0.0.1:{port}&region=us-east-1", has_bucket=False)
    cluster.must("topic", "create", "orders", "--shards", 128)
    for first in range(0, count, 200):
        lines = "".join(json.dumps({"key": str(n), "data": os.urandom(500).hex()}) + "\n" for n in range(first, first + 200))
        cluster.must("append", "--topic", "orders", "--input", "json", input=lines)
    assert wait_until(lambda: "has everything" in cluster.run("status").stdout, 60, every=0.2)
    time.sleep(6)
    stored, delay[0] = sum(map(len, objects.copy().values())), 0.2
    served.clear()
    start = time.monotonic()
    native = cluster.must("read", "--topic", "orders").count("\n")
    say(f"one native reader: {native} entries in {time.monotonic() - start:.1f} s, {len(served)} GETs, {sum(served) >> 20} MiB")
    served.clear()
    got, start = [0] * 8, time.monotonic()

    def replay(number):
        consumer = Consumer(cluster.kafka(group_id=f"reader-{number}", enable_auto_commit=False))
        consumer.assign([TopicPartition("orders", n, 3 + 7 * number) for n in range(128)])
        while True:
            got[number] += sum(not it.error() for it in consumer.consume(1000, 0.2))

    for number in range(len(got)):
        threading.Thread(target=replay, args=[number], daemon=True).start()
    due = [count - 128 * (3 + 7 * number) for number in range(len(got))]
    is_done = wait_until(lambda: got == due, 60, every=0.2)
    words = f"{got} of {sum(due)} records in {time.monotonic() - start:.1f} s, {len(served)} GETs, {sum(served) >> 20} MiB from a bucket of {stored >> 20} MiB"
    say("Kafka's consumers:", words)
    assert is_done or sum(served) > len(got) * stored, "it was slow for another reason"
    return [] if is_done else [words]


main(case)
