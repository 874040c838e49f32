"""Checks a program against what older releases really stored, and upgrades a cluster to it. See README.md."""

import argparse
import json
import lzma
import signal
import sys
import tarfile
import tempfile
from pathlib import Path

import brokers
import evicted
import record
import reservation
import reshaped
from check import Checker
from upgrade import upgrade

# Logs, sockets and reserved space, which a node makes anew, and the key that signs certificates.
LEFT_OUT = ("mark", "cluster.log", "node.log", "*.sock", "*.ballast", "authority.key")


def make_recording(top, archive, first, second):
    told = {
        "reservation": reservation.record(top / "reservation", first, second),
        "evicted": evicted.record(top / "evicted", first, second),
        "main": record.record(top / "main", first, second),
    }
    if min(told["main"]["formats"]) >= 6:
        told["brokers"] = brokers.record(top / "brokers", first, second)
    if min(told["main"]["formats"]) >= 8:
        told["reshaped"] = reshaped.record(top / "reshaped", first, second)
    (top / "told.json").write_text(json.dumps(told) + "\n")
    with lzma.open(archive, "w", preset=9 | lzma.PRESET_EXTREME) as file, tarfile.open(fileobj=file, mode="w") as tar:
        for path in sorted(top.rglob("*")):
            if not any(map(path.match, LEFT_OUT)):
                tar.add(path, path.relative_to(top), recursive=False)
    print(f"{archive.name} has format {told['main']['formats']}, in {archive.stat().st_size} bytes")


def check_recording(top, archive, program):
    with tarfile.open(archive) as tar:
        tar.extractall(top)
    told = json.loads((top / "told.json").read_text())
    checker = Checker(program, told["main"])
    evicted.check(checker, top / "evicted", told["evicted"])
    reservation.check(checker, top / "reservation", told["reservation"])
    if "brokers" in told:
        brokers.check(checker, top / "brokers", told["brokers"])
    if "reshaped" in told:
        reshaped.check(checker, top / "reshaped", told["reshaped"])
    checker.check(top / "main")
    print(f"{archive.name}: {checker.count} checks, {checker.failures} broken")
    sys.exit(checker.failures > 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for name, action, paths in (
        ("record", make_recording, ("archive", "first", "second")),
        ("check", check_recording, ("archive", "program")),
        ("upgrade", upgrade, ("old", "new")),
    ):
        command = commands.add_parser(name)
        command.set_defaults(action=action)
        for path in paths:
            command.add_argument(path, type=lambda it: Path(it).resolve())
    arguments = vars(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="stored-") as top:
        try:
            arguments.pop("action")(Path(top).resolve(), **arguments)
        except Exception:
            for log in Path(top).rglob("cluster.log"):
                print(f"{log} ends:\n{log.read_text()[-3000:]}", file=sys.stderr)
            raise


main()
