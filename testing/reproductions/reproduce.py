"""Runs the scripts of list.txt on real processes, and fails unless each ends as expected. `check` sets up what they need."""

import argparse
import os
import queue
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
# The scripts import the rigs, and `wire` from the tests of Kafka's port.
LIBRARIES = [str(HERE.parent / "rig"), str(HERE.parent / "kafka")]
LIMIT_S = 900
VERDICTS = {0: "fixed", 1: "open"}
# Python exits with 1 for an exception, which must not count as the bug.
CALL = """
import os, runpy, sys
sys.excepthook = lambda *failure: (sys.__excepthook__(*failure), os._exit(2))
del sys.argv[0]
sys.path[0] = os.path.dirname(sys.argv[0])
runpy.run_path(sys.argv[0], run_name="__main__")
"""
# A script takes up to 200 ports from $PORT, and the same ones 1,000 and 2,000 higher.
PORT_OFFSETS = [block + slot for block in range(0, 12_000, 3000) for slot in range(0, 1000, 200)]


@dataclass(frozen=True)
class Case:
    bug: str
    expected: str
    when: str
    command: list[str]


def listed() -> list[Case]:
    rows = [line.split() for line in (HERE / "list.txt").read_text().splitlines() if not line.startswith("#")]
    return [Case(bug, expected, when, command) for bug, expected, when, *command in rows]


def run_script(command: list[str], port: int) -> tuple[str, str]:
    """Returns its verdict and its output."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, tempfile.TemporaryFile() as log:
        environment = os.environ | {"PORT": str(port), "PYTHON": sys.executable, "PYTHONDONTWRITEBYTECODE": "1", "TMPDIR": folder}
        environment["PYTHONPATH"] = os.pathsep.join(filter(None, [*LIBRARIES, os.environ.get("PYTHONPATH")]))
        words = [sys.executable, "-u", "-c", CALL, str(HERE / command[0]), *command[1:]]
        with subprocess.Popen(words, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True) as script:
            with suppress(subprocess.TimeoutExpired):
                script.wait(LIMIT_S)
            with suppress(ProcessLookupError):
                os.killpg(script.pid, signal.SIGKILL)
        log.seek(0)
        return VERDICTS.get(script.returncode, "no verdict"), log.read().decode(errors="replace")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that no bug may show")
    parser.add_argument("words", nargs="*", help="bugs' numbers, `ci`, `nightly`, `fixed` or `open` (default: all)")
    options = parser.parse_args()
    ports = queue.Queue[int]()
    for offset in PORT_OFFSETS[: options.jobs]:
        ports.put(int(os.environ.get("PORT", "14000")) + offset)

    def ends_as_expected(case: Case) -> bool:
        port = ports.get()
        began = time.monotonic()
        verdict, output = run_script(case.command + ["control"] * options.control, port)
        ports.put(port)
        is_expected = verdict == ("fixed" if options.control else case.expected)
        line = f"BUG-{case.bug} {verdict:10} {time.monotonic() - began:4.0f} s  {' '.join(case.command)}"
        print(line if is_expected else f"{output}{line}: NOT AS EXPECTED", flush=True)
        return is_expected

    cases = [it for it in listed() if not options.words or {it.bug, it.expected, it.when} & set(options.words)]
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(ends_as_expected, cases))
    print(f"{outcomes.count(True)} passed, {outcomes.count(False)} failed")
    return 0 if outcomes and all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
