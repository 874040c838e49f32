"""The three ways in (Python, HTTP and the command line), made to look alike.

`append` gives (outcome, stamp). `read` hands batches of (data, stamp, origin, shards) to `deliver`, and says whether
it reached the end; with `follow_s` it follows for that long instead. Both keep a `ClientState` up to date.
"""

import base64
import http.client
import json
import os
import signal
import ssl
import subprocess
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from urllib.parse import urlencode

import sennit
from record import SMALL_PAGE, SmallPage

# Shorter than the longest outage, so that some appends do end as unknown.
TIMEOUT_S = 4


@dataclass
class ClientState:
    """All that a client carries from one request to the next, through any adapter and into any region."""

    context: str | None = None
    bookmark: str | None = None


def listed(shards):
    return ",".join(map(str, shards))


def from_json(entry):
    data = entry["data"].encode() if "data" in entry else base64.b64decode(entry["data_base64"])
    return data, entry["stamp"], entry["origin"], entry["shards"]


def from_python(entry):
    return entry.data, str(entry.stamp), entry.origin, list(entry.shards)


def outcome_of(call):
    try:
        return "acknowledged", str(call())
    except sennit.Refused:
        return "refused", None
    except sennit.OutcomeUnknown:
        return "unknown", None
    except sennit.KeyReused:
        return "conflict", None


class Python:
    name = "python"

    def __init__(self, cluster, region):
        self.region = region
        self.client = sennit.connect(
            cluster.file, region=region, token=cluster.token, timeout=TIMEOUT_S, connect_timeout=60)

    def session(self, client_state):
        session = self.client.session()
        if client_state.context:
            session.follow(client_state.context)
        return session

    def append(self, client_state, shards, data, key=None):
        try:
            session = self.session(client_state)
        except sennit.ContextError:
            return "unknown" if key else "refused", None
        outcome = outcome_of(lambda: session.append(shards, data, idempotency_key=key))
        client_state.context = session.context
        return outcome

    def read(self, client_state, shards, deliver, follow_s=None):
        with suppress(sennit.ContextError, sennit.ReadError, TimeoutError):
            session = self.session(client_state)
            deadline = time.monotonic() + (follow_s or 120)
            with session.read(shards, start=client_state.bookmark or "beginning", follow=bool(follow_s)) as reader:
                while (left := deadline - time.monotonic()) > 0:
                    batch = reader.batch(left)
                    client_state.context, client_state.bookmark = session.context, reader.bookmark
                    if not batch:
                        return True
                    deliver([from_python(entry) for entry in batch])
        return False

    def replay(self, shard, start, deliver):
        """Says how the read ended: at the "end", as "trimmed", or "failed"."""
        try:
            with self.client.session().read(shard, **{"last" if isinstance(start, int) else "start": start}) as reader:
                while batch := reader.batch():
                    deliver([from_python(entry) for entry in batch])
        except sennit.ReadError as error:
            return "trimmed" if isinstance(error, sennit.Trimmed) else "failed"
        return "end"


class Http:
    name = "http"

    def __init__(self, cluster, addresses, region, random):
        self.cluster, self.addresses, self.region, self.random = cluster, addresses, region, random
        self.connect, self.headers = http.client.HTTPConnection, {}
        if cluster.token:
            trust = ssl.create_default_context(cafile=cluster.folder / "authority.pem")
            self.connect = partial(http.client.HTTPSConnection, context=trust)
            self.headers = {"Authorization": f"Bearer {cluster.token}"}

    @contextmanager
    def request(self, method, path, query, body=None, headers=None, timeout=TIMEOUT_S):
        connection = self.connect(self.random.choice(self.addresses(self.region)), timeout=timeout)
        try:
            query = urlencode({name: value for name, value in query.items() if value})
            connection.request(method, f"{path}?{query}", body, {k: v for k, v in (headers or {}).items() if v} | self.headers)
            yield connection
        finally:
            connection.close()

    def new_key(self):
        with suppress(OSError, http.client.HTTPException), self.request("POST", "/v1/keys", {}) as connection:
            return json.load(connection.getresponse()).get("key")

    def append(self, client_state, shards, data, key=None, hang_up=False):
        query = {"shards": listed(shards), "context": client_state.context}
        try:
            with self.request("POST", "/v1/append", query, data, {"Idempotency-Key": key}) as connection:
                if hang_up:
                    time.sleep(self.random.uniform(0, 0.003))
                    return "unknown", None
                response = connection.getresponse()
                answer = json.load(response)
        except (OSError, http.client.HTTPException):
            return "unknown", None
        if response.status == 200:
            client_state.context = answer["context"]
            return "acknowledged", answer["stamp"]
        is_unknown = key or response.status in (410, 504)
        assert answer["outcome"] == ("conflict" if response.status == 422 else "unknown" if is_unknown else "refused"), answer
        return answer["outcome"], None

    def read(self, client_state, shards, deliver, follow_s=None):
        with suppress(OSError, http.client.HTTPException):
            if follow_s:
                self.follow(client_state, shards, deliver, follow_s)
            else:
                return self.read_pages(client_state, shards, deliver)
        return False

    def read_pages(self, client_state, shards, deliver):
        while True:
            query = {"shards": listed(shards), "limit": self.random.choice([SMALL_PAGE, 1000]), **vars(client_state)}
            with self.request("GET", "/v1/read", query) as connection:
                response = connection.getresponse()
                page = json.load(response)
            if response.status != 200:
                return False
            client_state.context, client_state.bookmark = page["context"], page["bookmark"]
            deliver((SmallPage if query["limit"] == SMALL_PAGE else list)(map(from_json, page["entries"])))
            if page["at_end"]:
                return True

    def follow(self, client_state, shards, deliver, follow_s):
        deadline = time.monotonic() + follow_s
        query = {"shards": listed(shards), "context": client_state.context}
        with self.request("GET", "/v1/follow", query, None, {"Last-Event-ID": client_state.bookmark}, follow_s) as connection:
            event = {}
            for line in connection.getresponse():
                if line != b"\n":
                    name, _, value = line.decode().rstrip("\n").partition(": ")
                    event[name] = value
                    continue
                if "data" in event and "event" not in event:
                    entry = json.loads(event["data"])
                    client_state.context, client_state.bookmark = entry["context"], event["id"]
                    deliver([from_json(entry)])
                if time.monotonic() > deadline:
                    return
                event = {}


class CommandLine:
    name = "cli"

    def __init__(self, cluster, region):
        self.cluster, self.region = cluster, region

    def command(self, *arguments):
        return self.cluster.command("--region", self.region, "--timeout", f"{TIMEOUT_S}s", *arguments, "--json")

    @contextmanager
    def files(self, client_state, *names):
        """Puts the client's state in files for the length of one command, and gives the options that name them."""
        with tempfile.TemporaryDirectory(dir=self.cluster.folder.parent) as folder:
            paths = {name: Path(folder, name) for name in names}
            for name, path in paths.items():
                if getattr(client_state, name):
                    path.write_text(getattr(client_state, name))
            yield [f"--{name}={path}" for name, path in paths.items()]
            for name, path in paths.items():
                if path.exists():
                    setattr(client_state, name, path.read_text().strip())

    def append(self, client_state, shards, data, key=None):
        return self.append_lines(client_state, shards, [data], *(["--idempotency-key", key, os.fsdecode(data)] if key else []))[0]

    def append_lines(self, client_state, shards, lines, *options):
        with self.files(client_state, "context") as files:
            command = self.command("append", "--shard", listed(shards), *files, *options)
            done = subprocess.run(command, input=b"\n".join(lines) + b"\n", capture_output=True)
        stamps = {each["line"]: each["stamp"] for each in map(json.loads, done.stdout.splitlines())}
        assert list(stamps) == sorted(stamps), f"acknowledgements are out of input order: {done}"
        assert done.returncode in ((0,) if len(stamps) == len(lines) else (1, 3)), done
        failure = "unknown" if done.returncode == 3 else "conflict" if b"key was used" in done.stderr else "refused"
        return [("acknowledged" if line in stamps else failure, stamps.get(line)) for line in range(1, len(lines) + 1)]

    def read(self, client_state, shards, deliver, follow_s=None):
        with self.files(client_state, "context", "bookmark") as files:
            arguments = ["read", "--shard", listed(shards), *files, *(["--follow"] if follow_s else [])]
            return self.stream(arguments, deliver, follow_s or 120) and not follow_s

    def stream(self, arguments, deliver, seconds):
        """Runs a command that prints entries, and presses Ctrl-C after `seconds`."""
        with subprocess.Popen(self.command(*arguments), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            interrupt = threading.Timer(seconds, process.send_signal, [signal.SIGINT])
            interrupt.start()
            for line in process.stdout:
                deliver([from_json(json.loads(line))])
            interrupt.cancel()
        return process.returncode == 0
