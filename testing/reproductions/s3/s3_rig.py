"""Real clusters on loopback, and an S3 mock that can fail.

$SENNIT is the program and $PORT the first port. A case exits with 1 if it shows a fault, 0 if not, and 2 if its set-up failed.
"""
import hashlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

sys.path.append(os.path.dirname(os.path.dirname(os.path.realpath(__file__))))
from one_copy import accept_one_copy  # noqa: E402

CONTROL = "control" in sys.argv[1:]
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("AWS_", "SENNIT_")) and not k.lower().endswith("_proxy")}
ENV.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")
children, began, ports = [], time.monotonic(), itertools.count(int(os.environ["PORT"]))


def say(*words):
    print(f"[{time.monotonic() - began:6.1f}]", *words, flush=True)


def wait_until(is_done, seconds):
    deadline = time.monotonic() + seconds
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def program(*words, limit=200, **options):
    return subprocess.run([os.environ["SENNIT"], *map(str, words)], env=ENV, capture_output=True, text=True, timeout=limit, **options)


class Request(BaseHTTPRequestHandler):
    """It has `kind`, `key`, `query` and `who`, which is the access key's id."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def serve(self):
        url = urlsplit(self.path)
        self.query, length = dict(parse_qsl(url.query)), int(self.headers.get("Content-Length", 0))
        self.kind = "LIST" if "list-type" in self.query else self.command
        self.key = self.query.get("prefix", "") if self.kind == "LIST" else unquote(url.path)[len("/log/"):]
        self.who, self.body = self.headers.get("Authorization", "").partition("Credential=")[2].partition("/")[0], self.rfile.read(length)
        if len(self.body) < length:
            raise ConnectionError
        self.server.hook(self) or self.answer(*self.carry_out())

    do_GET = do_PUT = do_HEAD = do_DELETE = serve

    def answer(self, status, body=b"", headers=(), cut=None):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), "ETag": '"0"', "Last-Modified": self.date_time_string(), **dict(headers)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body[:cut])
        self.close_connection |= cut is not None
        return True

    def fail(self, status, code):
        return self.answer(status, f"<Error><Code>{code}</Code></Error>".encode())

    def carry_out(self):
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
        low, high = self.headers["Range"][len("bytes="):].split("-")
        low, high = int(low), min(int(high or len(data)), len(data) - 1)
        if low > high:
            return 416, b"<Error><Code>InvalidRange</Code></Error>", {}
        return 206, data[low:high + 1], {**headers, "Content-Range": f"bytes {low}-{high}/{len(data)}"}

    def listing(self):
        order, more = self.server.order, ""
        names = [it for it in list(self.server.objects) if it.startswith(self.key) and it > self.query.get("start-after", "")]
        names = sorted((it for it in names if order(it) > self.query.get("continuation-token", "")), key=order)
        if "delimiter" in self.query:
            folders = sorted({it[len(self.key):].partition("/")[0] for it in names})
            rows = [f"<CommonPrefixes><Prefix>{self.key}{it}/</Prefix></CommonPrefixes>" for it in folders]
        else:
            page = names[:self.server.page]
            rows = [f"<Contents><Key>{it}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>" for it in page]
            if page != names:
                more = f"<NextContinuationToken>{order(page[-1])}</NextContinuationToken>"
        return f"<ListBucketResult><IsTruncated>{json.dumps(bool(more))}</IsTruncated>{more}{''.join(rows)}</ListBucketResult>".encode()


class S3(ThreadingHTTPServer):
    """`hook(request)` returns true if it has dealt with the request."""

    request_queue_size = 512

    def __init__(self):
        self.objects, self.hook, self.order, self.page = {}, lambda _: False, str, 1000
        super().__init__(("127.0.0.1", next(ports)), Request)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        if not isinstance(sys.exc_info()[1], OSError):
            traceback.print_exc()

    def url(self, prefix):
        return f"s3://log/{prefix}?endpoint=http://127.0.0.1:{self.server_port}&region=us-east-1"


def is_object(key):
    """Whether it holds records: REGION/LANE/ORIGIN/NAME."""
    return key.count("/") >= 3 and all(it.isdigit() for it in key.split("/")[-3:-1]) and not key.endswith("/")


class Cluster:
    def __init__(self, folder, name, regions, config='[tuning]\nupload_after = "1s"\n', has_own_keys=True):
        self.folder, self.home, self.config, self.regions, self.has_own_keys = folder, folder / name, config, regions, has_own_keys
        self.ports = {f"{region}-{n + 1}": next(ports) for region, count in regions.items() for n in range(count)}
        self.sites = [f"{it}=" + ",".join(f"127.0.0.1:{self.ports[f'{it}-{n + 1}']}" for n in range(regions[it])) for it in regions]
        self.file, self.processes = self.home / "cluster.toml", {}

    def found(self, bucket, *flags, lanes=4):
        program("init", "--dir", self.home, "--lanes", lanes, "--shards", 16, "--bucket", bucket, *flags, *self.sites).check_returncode()
        self.start()
        self.must("admin", "found")
        self.must("status", "--wait", 60)
        return self

    def restore_from(self, source, bucket, *flags, **options):
        done = program("restore", "--dir", self.home, "--from", source, "--bucket", bucket, *flags, *self.sites, **options)
        lines = (done.stdout + done.stderr).split("Made a cluster")[0].splitlines()
        say("restore", *flags, "->", done.returncode, " | ".join(it for it in lines if not it.startswith("copied"))[:900])
        return done

    @property
    def token(self):
        return (self.home / "admin.token").read_text().strip()

    def start(self, *nodes):
        for node in nodes or self.ports:
            file = self.home / node / "node.toml"
            if self.config not in file.read_text():
                file.write_text(file.read_text() + "\n" + self.config)
            env = {**ENV, "AWS_ACCESS_KEY_ID": node} if self.has_own_keys else ENV
            accept_one_copy(file)
            with open(self.home / f"{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen([os.environ["SENNIT"], "node", "--config", file], env=env, stderr=log, stdout=log)
            children.append(self.processes[node])

    def kill(self, *nodes):
        for node in nodes or self.processes:
            self.processes[node].kill()
        for node in nodes or self.processes:
            self.processes[node].wait()

    def run(self, *words, **options):
        return program("--cluster", self.file, "--token", self.token, *words, **options)

    def must(self, *words, **options):
        done = self.run(*words, **options)
        assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-2500:]}{done.stderr[-700:]}"
        return done.stdout

    def show(self, *words, **options):
        done = self.run(*words, **options)
        say("sennit", *words, "->", done.returncode, done.stdout.strip()[-1800:].replace("\n", " | "), done.stderr.strip()[-400:])
        return done

    def is_backed_up(self):
        done = self.run("status")
        return done.returncode == 0 and done.stdout.count("has everything") == len(self.regions)

    def connect(self, region="east", **options):
        import sennit

        return sennit.connect(str(self.file), region=region, token=self.token, **options)


def main(case, seconds=400):
    """Runs `case(folder)`, which returns a list of faults."""
    folder = Path(tempfile.mkdtemp(prefix="sennit-s3-"))

    def give_up(*_):
        raise KeyboardInterrupt("out of time, or told to stop")

    signal.signal(signal.SIGALRM, give_up)
    signal.signal(signal.SIGTERM, give_up)
    signal.alarm(seconds)
    try:
        faults = case(folder)
        status, finding = (1, "FAIL: " + "; ".join(faults)) if faults else (0, "PASS")
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        status, finding = 2, f"SET-UP FAILED: {error!r}"[:300]
    signal.alarm(0)
    for child in children:
        child.kill()
        child.wait()
    for log in folder.glob("*/*.log"):
        text = log.read_text(errors="replace")
        if "panicked" in text:
            print(log.relative_to(folder), text[text.index("panicked"):][:400])
    if status and os.environ.get("KEEP"):
        print("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(finding, flush=True)
    os._exit(status)
