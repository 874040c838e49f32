#!/usr/bin/env python3
"""Says what it costs to keep history: runs the main job with a log that retention takes at once, and with one that is compacted."""

import argparse
import json
import random
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from run import HERE
from where import LOAD, processes

WARM_UP_S = 10
# Segments are compacted sooner than by default, so that a short run reaches the steady state.
RETENTIONS = {"dropped": 'settings.retain_bytes = "1GiB"', "kept": 'settings.retain_age = "1h"\nnode.storage.compact_after = "3s"'}


def workload(retention: str, options: argparse.Namespace) -> str:
    text = (HERE / "main.toml").read_text()
    for old, new in {
        "seed = 1": f"seed = {random.randrange(10**6)}",
        'warm_up = "12s"': f'warm_up = "{WARM_UP_S}s"',
        '["east", "central", "far"]': json.dumps(["east", "central", "far"][: options.regions]),
        "shards = 400": f"shards = {options.shards}",
        RETENTIONS["dropped"]: RETENTIONS[retention],
        "[{ bytes = 200 }]": f'[{{ bytes = {options.bytes} }}]\nfiller = "{options.filler}"',
    }.items():
        assert old in text
        text = text.replace(old, new)
    return text


def background_s(load: int) -> float:
    """The CPU time of the threads that compact, index and delete."""
    threads = (it for name, pid in processes(load).items() if name != LOAD for it in Path(f"/proc/{pid}/task").iterdir())
    background = (it for it in threads if (it / "comm").read_text().startswith("disk-background"))
    return sum(int((it / "schedstat").read_text().split()[0]) for it in background) / 1e9


def run(retention: str, options: argparse.Namespace) -> float:
    """Prints one line, and returns the servers' cores."""
    with tempfile.TemporaryDirectory(prefix="scene-", dir=options.dir) as folder:
        file = Path(folder, "workload.toml")
        file.write_text(workload(retention, options))
        flags = ["--json", "--dir", folder, "--rate", str(options.rate), "--duration", str(options.seconds)]
        with subprocess.Popen([options.program, "bench", file, *flags], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as load:
            time.sleep(WARM_UP_S + 2)
            before_s = background_s(load.pid)
            time.sleep(options.seconds - 2)
            background = (background_s(load.pid) - before_s) / (options.seconds - 2)
            sizes: Counter[str] = Counter()
            for path in Path(folder).rglob("*.*"):
                with suppress(OSError):  # It has just been deleted.
                    sizes[path.suffix] += path.stat().st_size
            figures = json.loads(load.communicate()[0])
    print(
        f"{retention}: {figures['acked_per_s'] / 1e3:.0f}k/s, {figures['server_cores']:.2f} cores ({background:.2f} background),",
        f"p99 {figures['append_p99_ms']:.1f} ms, {sizes['.log'] >> 20} MiB of segments, {sizes['.pack'] >> 20} of packs,",
        f"{figures['violations']} violations",
        flush=True,
    )
    return float(figures["server_cores"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=HERE / "../../target/release/sennit")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where the nodes keep their data")
    parser.add_argument("--filler", choices=["json", "random"], default="json")
    for name, default in {"rate": 461_000, "regions": 3, "shards": 400, "bytes": 200, "seconds": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    dropped, kept = (run(retention, options) for retention in RETENTIONS)
    print(f"history costs {kept / dropped - 1:.0%} more")


if __name__ == "__main__":
    main()
