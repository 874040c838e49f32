"""An S3 server in memory, with one bucket named `log`, whose answers a script can change."""

import hashlib
import json
import sys
import threading
import traceback
from collections.abc import Callable, Mapping
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from node_rig import next_port


class Request(BaseHTTPRequestHandler):
    """It has `kind`, `key`, `query` and `who`, which is the access key's id."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: "S3"

    def log_message(self, *_: object) -> None:
        pass

    def serve(self) -> None:
        url = urlsplit(self.path)
        self.query, length = dict(parse_qsl(url.query)), int(self.headers.get("Content-Length", 0))
        self.kind = "LIST" if "list-type" in self.query else self.command
        self.key = self.query.get("prefix", "") if self.kind == "LIST" else unquote(url.path)[len("/log/") :]
        self.who, self.body = self.headers.get("Authorization", "").partition("Credential=")[2].partition("/")[0], self.rfile.read(length)
        if len(self.body) < length:
            raise ConnectionError
        self.server.hook(self) or self.answer(*self.carry_out())

    do_GET = do_PUT = do_HEAD = do_DELETE = serve

    def answer(self, status: int, body: bytes = b"", headers: Mapping[str, object] = {}, cut: int | None = None) -> bool:
        self.send_response(status)
        for name, value in {"Content-Length": len(body), "ETag": '"0"', "Last-Modified": self.date_time_string(), **dict(headers)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body[:cut])
        self.close_connection |= cut is not None
        return True

    def fail(self, status: int, code: str) -> bool:
        return self.answer(status, f"<Error><Code>{code}</Code></Error>".encode())

    def carry_out(self) -> tuple[int, bytes, dict[str, str]]:
        objects = self.server.objects
        if self.kind == "PUT":
            objects[self.key] = self.body
            return 200, b"", {}
        if self.kind == "DELETE":
            objects.pop(self.key, None)
            return 204, b"", {}
        if self.kind == "LIST":
            return 200, self.listing(), {}
        if (data := objects.get(self.key)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        headers = {"ETag": f'"{hashlib.md5(data[-999:]).hexdigest()}"'}
        if "Range" not in self.headers:
            return 200, data, headers
        first, last = self.headers["Range"][len("bytes=") :].split("-")
        low, high = int(first), min(int(last or len(data)), len(data) - 1)
        if low > high:
            return 416, b"<Error><Code>InvalidRange</Code></Error>", {}
        return 206, data[low : high + 1], {**headers, "Content-Range": f"bytes {low}-{high}/{len(data)}"}

    def listing(self) -> bytes:
        order, more = self.server.order, ""
        names = [it for it in list(self.server.objects) if it.startswith(self.key) and it > self.query.get("start-after", "")]
        names = sorted((it for it in names if order(it) > self.query.get("continuation-token", "")), key=order)
        if "delimiter" in self.query:
            folders = sorted({it[len(self.key) :].partition("/")[0] for it in names})
            rows = [f"<CommonPrefixes><Prefix>{self.key}{it}/</Prefix></CommonPrefixes>" for it in folders]
        else:
            page = names[: self.server.page]
            rows = [f"<Contents><Key>{it}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>" for it in page]
            if page != names:
                more = f"<NextContinuationToken>{order(page[-1])}</NextContinuationToken>"
        return f"<ListBucketResult><IsTruncated>{json.dumps(bool(more))}</IsTruncated>{more}{''.join(rows)}</ListBucketResult>".encode()


class S3(ThreadingHTTPServer):
    """`hook(request)` returns true if it has dealt with the request."""

    request_queue_size = 512

    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.hook: Callable[[Request], object] = lambda _: False
        self.order: Callable[[str], str] = str
        self.page = 1000
        super().__init__(("127.0.0.1", next_port()), Request)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        if not isinstance(sys.exc_info()[1], OSError):
            traceback.print_exc()

    def url(self, prefix: str) -> str:
        return f"s3://log/{prefix}?endpoint=http://127.0.0.1:{self.server_port}&region=us-east-1"


def is_object(key: str) -> bool:
    """Whether it holds records: REGION/LANE/ORIGIN/NAME."""
    return key.count("/") >= 3 and all(it.isdigit() for it in key.split("/")[-3:-1]) and not key.endswith("/")
