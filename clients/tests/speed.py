"""Times each client against one region of three nodes, with its data in memory.

    check install FOLDER && SENNIT_CLIENTS=FOLDER PYTHONPATH=testing/rig python3 speed.py path/to/sennit
"""

import statistics
import sys
import tempfile
from pathlib import Path

from dev_rig import running

from drivers import LANGUAGES, Driver

COUNT = 2_000_000

for language in LANGUAGES:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        with running(str(Path(sys.argv[1]).resolve()), Path(folder), "--regions", "east", "--nodes", "3", "--direct") as cluster:
            driver = Driver(language)
            driver.ask("connect", nodes=cluster.urls(), timeoutMs=30_000)
            driver.ask("create", topic="orders", shards=64)
            times = driver.ask("time", topic="orders", count=COUNT)
            driver.kill()
    assert times["read"] == COUNT
    percentiles = statistics.quantiles(times["loneUs"], n=100)
    print(f"{language}: {COUNT / times['appendingS']:,.0f} appends and {COUNT / times['readingS']:,.0f} reads a second;", end=" ")
    print(f"a lone append takes {percentiles[49]:.0f} µs, and {percentiles[98]:.0f} at p99")
