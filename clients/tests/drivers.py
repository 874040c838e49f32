"""A client in another process, which takes commands as lines of JSON. go/main.go and java/Driver.java obey the same ones."""

import json
import os
import queue
import subprocess
import threading
from base64 import b64decode, b64encode

from dev_rig import PATIENCE_S

BUILT = os.environ["SENNIT_CLIENTS"]
LANGUAGES = ["go", "java"]


def program(language, name):
    return [f"{BUILT}/{name}"] if language == "go" else ["java", "-cp", f"{BUILT}:{BUILT}/*", name.capitalize()]


def encode(data):
    return b64encode(data if isinstance(data, bytes) else data.encode()).decode()


def record(topic, data, *keys, headers=(), **others):
    headers = [{"name": name, "value": encode(value)} for name, value in headers]
    return {"topic": topic, "data": encode(data), "keys": keys, "headers": headers, **others}


def texts(entries):
    return [b64decode(entry["data"]).decode() for entry in entries]


class Failed(Exception):
    def __init__(self, answer):
        super().__init__(answer)
        self.code, self.answer = answer["error"], answer


class Driver:
    def __init__(self, language):
        self.process = subprocess.Popen(program(language, "driver"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8")
        self.answers = queue.Queue()
        threading.Thread(target=lambda: [*map(self.answers.put, self.process.stdout)], daemon=True).start()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def tell(self, verb, **arguments):
        print(json.dumps({"do": verb, **arguments}), file=self.process.stdin, flush=True)

    def answer(self):
        answer = json.loads(self.answers.get(timeout=2 * PATIENCE_S))
        if "error" in answer:
            raise Failed(answer)
        return answer

    def ask(self, verb, **arguments):
        self.tell(verb, **arguments)
        return self.answer()

    def append(self, *records):
        """Submits them all, and then gives each one's stamp or error."""
        return self.ask("append", records=records)["outcomes"]

    def stamps(self, *records):
        outcomes = self.append(*records)
        assert [it for it in outcomes if "stamp" not in it] == []
        return [it["stamp"] for it in outcomes]

    def pages(self):
        return iter(self.answer, {})

    def read(self, *topics, **query):
        """The entries, and the last bookmark."""
        self.tell("read", topics=topics, **query)
        pages = list(self.pages())
        return [entry for page in pages for entry in page["entries"]], pages[-1]["bookmark"]

    def take(self, count):
        """At least so many entries from the pages of a read or a tail that is running."""
        entries = []
        while len(entries) < count:
            entries += self.answer()["entries"]
        return entries
