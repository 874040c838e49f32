"""What a script on real processes needs around its scenario: a clock, waits, clean-ups and a verdict.

$SENNIT is the program and $PORT the first port. A script exits with 1 if its bug shows, 0 if not, and 2 if its set-up failed.
With $KEEP set, a script that does not pass leaves its folders behind.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn, TypeVar

T = TypeVar("T")

# It is absolute, since commands may run in other folders.
BINARY = os.path.abspath(shutil.which(name := os.environ.get("SENNIT", "sennit")) or name)
PORT = int(os.environ.get("PORT", "14000"))
# A control run leaves the trigger out, so that the bug may not show.
CONTROL = "control" in sys.argv[1:]

# When the script ends, the clean-ups run from last to first, then the children are killed, and then the folders go.
CLEAN_UPS: list[Callable[[], object]] = []
children: list[subprocess.Popen[Any]] = []
folders: list[str] = []
began = time.monotonic()


class SetUpFailed(Exception):
    pass


def say(*words: object) -> None:
    print(f"[{time.monotonic() - began:6.1f}]", *words, flush=True)


def background(work: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def within(seconds: float, condition: Callable[[], T], every: float = 0.2) -> T:
    """The condition's first true value, or its last value once the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(every)
    return found


def wait_until(is_done: Callable[[], object], seconds: float, every: float = 0.1) -> bool:
    return bool(within(seconds, is_done, every))


def folder() -> str:
    folders.append(tempfile.mkdtemp(prefix="sennit-"))
    return folders[-1]


def judge(shows_bug: Callable[[], object], seconds: int | None = 280) -> NoReturn:
    """Runs a scenario that returns whether its bug showed, and exits with the verdict."""

    def give_up(*_: object) -> None:
        # No scenario's `except Exception` can swallow this one.
        raise KeyboardInterrupt("out of time, or told to stop")

    signal.signal(signal.SIGALRM, give_up)
    signal.signal(signal.SIGTERM, give_up)
    signal.alarm(seconds or 0)
    try:
        status = int(bool(shows_bug()))
    except BaseException:
        traceback.print_exc()
        status = 2
    signal.alarm(0)
    clean_up(keeps_folders=bool(status and os.environ.get("KEEP")))
    print(["passed", "THE BUG SHOWS", "THE SET-UP FAILED"][status], flush=True)
    os._exit(status)


def main(case: Callable[[Path], list[str] | None], seconds: int = 280) -> NoReturn:
    """Like `judge`, for a scenario that takes a folder and returns a list of faults."""

    def has_faults() -> bool:
        if faults := case(Path(folder())):
            print(("FAIL: " + "; ".join(faults))[:3000])
        return bool(faults)

    judge(has_faults, seconds)


def clean_up(keeps_folders: bool) -> None:
    # The scenario's threads fail as their nodes go, which is no news.
    threading.excepthook = lambda _: None
    for step in reversed(CLEAN_UPS):
        try:
            step()
        except Exception:
            traceback.print_exc()
    for child in children:
        child.kill()
        child.wait()
    for path in folders:
        if keeps_folders:
            print("kept", path)
        else:
            shutil.rmtree(path, ignore_errors=True)
