"""As much of an S3 server as Sennit uses, in memory, with faults. It runs in a process of its own, and checks no signature."""

import multiprocessing
import random
import time
import zlib
from collections import Counter
from contextlib import suppress
from enum import IntEnum
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

# Far fewer than Amazon's 1,000, so that listings have several pages.
PAGE = 20


class Fault(IntEnum):
    NONE = 0
    ERROR = 1
    # The request is carried out, and then its connection is closed.
    LOST_ANSWER = 2
    # The request fails, and is carried out some seconds later.
    LATE_EFFECT = 3
    SLOW = 4
    # These two strike only the answer with an object's bytes.
    FLIPPED_BIT = 5
    CUT_SHORT = 6


class S3(ThreadingHTTPServer):
    """While `fault` is set, it strikes the `share` of all requests."""

    request_queue_size = 512

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.objects: dict[str, bytes] = {}
        self.fault, self.share = multiprocessing.Value("i", 0), multiprocessing.Value("d", 0)
        self.requests = multiprocessing.Array("i", len(Fault))
        self.process = multiprocessing.get_context("fork").Process(target=self.serve_forever, daemon=True)
        self.process.start()

    def url(self, prefix: str) -> str:
        return f"s3://log/{prefix}?region=here&endpoint=http://127.0.0.1:{self.server_port}"

    def tally(self) -> Counter[str]:
        return Counter({fault.name.lower(): self.requests[fault] for fault in Fault})


class Request(BaseHTTPRequestHandler):
    server: S3
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, format: str, *arguments: Any) -> None:
        pass

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def serve(self) -> None:
        length = int(self.headers.get("Content-Length", 0))
        if len(sent := self.rfile.read(length)) < length:
            raise ConnectionError
        fault = self.server.fault.value if random.random() < self.server.share.value else Fault.NONE
        self.server.requests[fault] += 1
        if fault in (Fault.ERROR, Fault.LATE_EFFECT):
            self.answer(503, b"<Error><Code>SlowDown</Code></Error>", {})
        if fault in (Fault.SLOW, Fault.LATE_EFFECT):
            time.sleep(random.uniform(0, 6))
        if fault == Fault.ERROR:
            return
        status, body, headers = self.carry_out(sent)
        if fault in (Fault.LOST_ANSWER, Fault.LATE_EFFECT):
            raise ConnectionError
        if body and "ETag" in headers and fault in (Fault.FLIPPED_BIT, Fault.CUT_SHORT):
            at = random.randrange(len(body))
            headers |= {"Content-Length": str(len(body)), "Connection": "close"}
            body = body[:at] + bytes([body[at] ^ 4]) + body[at + 1:] if fault == Fault.FLIPPED_BIT else body[:at]
        self.answer(status, body, headers)

    do_GET = do_HEAD = do_PUT = do_DELETE = serve

    def answer(self, status: int, body: bytes, headers: dict[str, str]) -> None:
        self.send_response(status)
        for name, value in ({"Content-Length": str(len(body))} | ({"Connection": "close"} if status == 503 else headers)).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def carry_out(self, sent: bytes) -> tuple[int, bytes, dict[str, str]]:
        url, objects = urlsplit(self.path), self.server.objects
        if not (key := unquote(url.path).removeprefix("/log").lstrip("/")):
            return 200, self.listing(dict(parse_qsl(url.query))).encode(), {}
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, b"", {}
        if self.command == "PUT":
            objects[key] = sent
            return 200, b"", {"ETag": f'"{zlib.crc32(sent)}"'}
        if (body := objects.get(key)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        headers = {"ETag": f'"{zlib.crc32(body)}"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if not (wanted := self.headers.get("Range")):
            return 200, body, headers
        first, last = wanted.removeprefix("bytes=").split("-")
        part = range(len(body))[slice(int(first), int(last) + 1 if last else None) if first else slice(-int(last), None)]
        if not part:
            return 416, b"<Error><Code>InvalidRange</Code></Error>", {}
        return 206, body[part.start:part.stop], headers | {"Content-Range": f"bytes {part[0]}-{part[-1]}/{len(body)}"}

    def listing(self, query: dict[str, str]) -> str:
        prefix, after = query.get("prefix", ""), query.get("continuation-token") or query.get("start-after", "")
        found = {}
        for key, body in self.server.objects.copy().items():
            if key.startswith(prefix):
                folder, slash, _ = key[len(prefix):].partition("/")
                if slash and "delimiter" in query:
                    found[f"{prefix}{folder}/"] = f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
                else:
                    about = f"<Key>{key}</Key><Size>{len(body)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified>"
                    found[key] = f"<Contents>{about}</Contents>"
        names = sorted(name for name in found if name > after)
        more = f"<NextContinuationToken>{names[PAGE - 1]}</NextContinuationToken>" if len(names) > PAGE else ""
        return f"<ListBucketResult>{''.join(found[name] for name in names[:PAGE])}{more}</ListBucketResult>"
