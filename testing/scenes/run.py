#!/usr/bin/env python3
"""Runs scenes, and judges each by the pass.toml beside it. It exits 0 only if all pass, and marks a missed target with "!"."""

import argparse
import contextlib
import json
import math
import os
import resource
import signal
import statistics
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
HUNG_AFTER_S = 300


def bench(program: Path, scene: Path, parent: Path) -> dict[str, Any]:
    """Runs a scene on a cluster of its own, and returns its figures."""
    environment = {key: value for key, value in os.environ.items() if key != "SENNIT_CLUSTER"}
    with tempfile.TemporaryDirectory(prefix="scene-", dir=parent, ignore_cleanup_errors=True) as data:
        command = [str(program), "bench", str(scene), "--json", "--dir", data]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True, env=environment, start_new_session=True) as child:
            try:
                output, log = child.communicate(timeout=HUNG_AFTER_S)
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(child.pid, signal.SIGKILL)
    if child.returncode != 0:
        raise subprocess.SubprocessError(f"exit {child.returncode}: {' '.join(log.split())[-200:]}")
    figures: dict[str, Any] = json.loads(output)
    return figures


def find(value: Any, path: str) -> list[float | None]:
    """Every value at a dotted path. In a list, `*` is all, `3` is one, and `3:9` is a range."""
    if not path:
        return [value]
    step, _, rest = path.partition(".")
    if isinstance(value, dict):
        return find(value.get(step), rest)
    if not isinstance(value, list):
        return [None]
    first, _, end = step.partition(":")
    items = value if step == "*" else value[int(first) : int(end or int(first) + 1)]
    return [found for item in items for found in find(item, rest)] or [None]


def judge(figures: dict[str, Any], path: str, target: dict[str, Any]) -> tuple[bool, str]:
    """Whether the target is met, and a word that says by how much. A missing value is the worst of all."""
    values, is_max = find(figures, path), "max" in target
    limit = target["max" if is_max else "min"]
    if "of" in target:
        limit *= statistics.median(value or math.nan for value in find(figures, str(target["of"])))
    missing = [value for value in values if value is None]
    worst_first = [*missing, *sorted((value for value in values if value is not None), reverse=is_max)]
    worst = worst_first[min(int(target.get("except", 0)), len(values) - 1)]
    is_met = worst is not None and (worst <= limit if is_max else worst >= limit)
    return is_met, f"{'' if is_met else '!'}{path}={short(worst)}({'<=' if is_max else '>='}{short(limit)})"


def short(number: float | None) -> str:
    if number is None:
        return "null"
    if number >= 1e6:
        return f"{number / 1e6:.4g}M"
    return f"{number / 1e3:.4g}k" if number >= 1e4 else f"{number:.4g}"


def scenes() -> dict[str, tuple[Path, dict[str, Any]]]:
    """Each scene's file and targets, by its name."""
    found: dict[str, tuple[Path, dict[str, Any]]] = {}
    for file in sorted(HERE.rglob("pass.toml"), reverse=True):
        targets = tomllib.loads(file.read_text())
        common = targets.pop("all") | {"violations": {"max": 0}}
        found |= {name: (file.with_stem(name), own | common) for name, own in targets.items()}
    return found


def busiest_threads(figures: dict[str, Any]) -> list[str]:
    threads = filter(None, (figures["busiest_server_thread"], figures["busiest_generator_thread"]))
    return [f"[{thread['name']}: {thread['mean_percent']:.0f}%]" for thread in threads]


def main() -> int:
    known = scenes()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenes", nargs="*", help=f"by default all of: {' '.join(known)}")
    parser.add_argument("--program", type=Path, default=HERE / "../../target/release/sennit")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where the nodes keep their data, up to 40 GB of it")
    arguments = parser.parse_args()
    if unknown := set(arguments.scenes) - set(known):
        parser.error(f"there is no scene {min(unknown)}")
    if not arguments.program.is_file():
        parser.error(f"{arguments.program} is missing; run `cargo build --release`")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    have_all_passed = True
    for scene in arguments.scenes or known:
        file, targets = known[scene]
        try:
            figures = bench(arguments.program.resolve(), file, arguments.dir)
            verdicts = [judge(figures, path, target) for path, target in targets.items()]
            notes = busiest_threads(figures)
        except subprocess.SubprocessError as error:
            verdicts, notes = [(False, str(error))], []
        has_passed = all(is_met for is_met, _ in verdicts)
        have_all_passed &= has_passed
        print(scene, "PASS" if has_passed else "FAIL", *(word for _, word in verdicts), *notes, flush=True)
    return 0 if have_all_passed else 1


if __name__ == "__main__":
    sys.exit(main())
