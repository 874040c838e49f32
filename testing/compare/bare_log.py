#!/usr/bin/env python3
"""The bare control for logs on a disk: writers that only append and sync. It shows what the disk allows.

Bytes fall due every 2 ms. A writer puts all that are due in one direct write and one fdatasync, and keeps every file.
A wait counts from when its bytes fell due, as in `sennit bench`.
"""

import argparse
import mmap
import os
import random
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

TICK_S = 0.002
BLOCK_BYTES = 4096
MAX_WRITE_BYTES = 8 << 20
FILE_BYTES = 256 << 20


def write_log(folder: Path, bytes_per_s: float, seconds: int) -> list[float]:
    """Returns each tick's wait, in seconds."""
    noise = mmap.mmap(-1, 2 * MAX_WRITE_BYTES)  # Direct writes need aligned memory.
    noise.write(random.randbytes(len(noise)))
    tick_bytes, ticks = bytes_per_s * TICK_S, round(seconds / TICK_S)
    waits_s: list[float] = []
    began, written = time.monotonic(), 0
    while len(waits_s) < ticks:
        file = os.open(folder / f"{os.getpid()}-{written}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        full_at = written + FILE_BYTES
        while (first := len(waits_s)) < ticks and written < full_at:
            time.sleep(max(began + first * TICK_S - time.monotonic(), 0))
            due = int((time.monotonic() - began) / TICK_S) + 1
            end = min(due, ticks, first + int(MAX_WRITE_BYTES / tick_bytes))
            length = int(end * tick_bytes - written) // BLOCK_BYTES * BLOCK_BYTES
            start = random.randrange(0, MAX_WRITE_BYTES, BLOCK_BYTES)
            written += os.write(file, memoryview(noise)[start : start + length])
            os.fdatasync(file)
            synced_s = time.monotonic() - began
            waits_s += [synced_s - tick * TICK_S for tick in range(first, end)]
        os.close(file)
    return waits_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("mb_per_s", type=float, help="of all writers together")
    parser.add_argument("--writers", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=60)
    arguments = parser.parse_args()
    bytes_per_s = arguments.mb_per_s * 1e6 / arguments.writers
    with tempfile.TemporaryDirectory(dir=arguments.dir) as folder, ProcessPoolExecutor(arguments.writers) as pool:
        logs = [pool.submit(write_log, Path(folder), bytes_per_s, arguments.seconds) for _ in range(arguments.writers)]
        waits_ms = [wait_s * 1e3 for log in logs for wait_s in log.result()]
    shares = statistics.quantiles(waits_ms, n=1000)
    print(f"bare {arguments.mb_per_s:g} MB/s: p50 {shares[499]:.1f} p99 {shares[989]:.1f} p99.9 {shares[998]:.1f} ms")


if __name__ == "__main__":
    main()
