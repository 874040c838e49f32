"""A cluster as its clients see it, through the command line and the Python SDK. Each kind of cluster is a subclass of this one."""

import importlib
import json
import re
import subprocess
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Self

from script import BINARY, children, say


def region_of(node: str) -> str:
    return node.rsplit("-", 1)[0]


class Cluster:
    # How long a command may take, unless its call says.
    command_timeout_s = 130

    def __init__(self, file: Path, program: str | None = None) -> None:
        self.file, self.program = file, program or BINARY
        self.token: str | None = None
        self.env: Mapping[str, str] | None = None
        self.cwd: Path | None = None

    def command(self, *words: object, program: str | None = None, file: Path | str | None = None, token: str | None = None) -> list[str]:
        token = token or self.token
        return [program or self.program, "--cluster", str(file or self.file), *(["--token", token] if token else []), *map(str, words)]

    def run(
        self, *words: object, program: str | None = None, file: Path | str | None = None, token: str | None = None, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        """Runs a command of `sennit`, which may fail. The other options go to `subprocess.run`."""
        options = {"timeout": self.command_timeout_s, "env": self.env, "cwd": self.cwd, **options}
        command = self.command(*words, program=program, file=file, token=token)
        return subprocess.run(command, capture_output=True, text=True, errors="replace", **options)

    def must(self, *words: object, **options: Any) -> str:
        """Runs a command that must succeed, and returns what it prints."""
        done = self.run(*words, **options)
        assert done.returncode == 0, f"{words} gave {done.returncode}: {done.stdout[-2500:]}{done.stderr[-700:]}"
        return done.stdout

    def show(self, *words: object, **options: Any) -> subprocess.CompletedProcess[str]:
        done = self.run(*words, **options)
        say("sennit", *words, "->", done.returncode, done.stdout.strip()[-2500:], done.stderr.strip()[-700:])
        return done

    def spawn(self, *words: object, **options: Any) -> subprocess.Popen[str]:
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, **options}
        children.append(subprocess.Popen(self.command(*words), text=True, **options))
        return children[-1]

    def status(self, *words: object, **options: Any) -> Any:
        return json.loads(self.run("status", "--json", *words, **options).stdout)

    def healthy(self, seconds: int = 60) -> Self:
        self.must("status", "--wait", seconds)
        return self

    def read(self, topic: str, *flags: object) -> list[dict[str, Any]]:
        """The entries as a native reader gets them."""
        return [json.loads(line) for line in self.must("read", "--topic", topic, "--json", *flags).splitlines()]

    def values(self, topic: str, *flags: object) -> list[str]:
        return [entry["data"] for entry in self.read(topic, *flags)]

    def connect(self, region: str = "east", **options: Any) -> Any:
        """A client of the Python SDK, which only the callers of this need to install."""
        return importlib.import_module("sennit").connect(str(self.file), region=region, **{"token": self.token, **options})

    def logs(self) -> Iterable[Path]:
        raise NotImplementedError

    def panics(self) -> list[str]:
        """A panic in a request does not stop its node, so only the logs show it."""
        return [f"{log}: {it}" for log in self.logs() for it in re.findall(r".*panick.*\n?.*", log.read_text(errors="replace"))]
