"""Turns FOLDER/runs/SYSTEM-RATE-RUN.json into FOLDER/table.md and FOLDER/kafka.toml."""

import json
import sys
from pathlib import Path

HEADING = '''title = "Sennit and Kafka, in turn on one machine"
notes = ["Name the versions and the machine here."]
runs = [
'''


def read(folder):
    """Every run by (rate, system). A failed run is None."""
    runs = {}
    for path in sorted((folder / "runs").glob("*.json")):
        system, rate, _ = path.stem.split("-")
        key = (int(rate), system.capitalize().replace("_", ", "))
        runs.setdefault(key, []).append(json.loads(path.read_text() or "null"))
    return dict(sorted(runs.items()))


def table(runs):
    columns = {
        "acknowledged a second": lambda run: f"{run['acked_per_s']:,.0f}",
        "p50 ms": lambda run: f"{run['waits']['append']['p50_ms']:.1f}",
        "p99 ms": lambda run: f"{run['append_p99_ms']:.1f}",
        "CPU-seconds for a million": lambda run: f"{run['server_cpu_s_per_million']:.2f}",
        "failed appends": lambda run: str(run["unknown"] + run.get("refused", 0)),
    }
    rows = [["offered", "system", *columns], ["---"] * (2 + len(columns))]
    for (rate, system), repeats in runs.items():
        cells = [" / ".join(cell(run) if run else "failed" for run in repeats) for cell in columns.values()]
        rows.append([f"{rate:,}", system, *cells])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def chart_data(runs):
    """In the form of docs/kafka.toml, from which the README's chart is drawn."""
    lines = [HEADING]
    for (rate, system), repeats in runs.items():
        for run in filter(None, repeats):
            lines.append(
                f'  {{ system = "{system}", offered_per_s = {rate}, acked_per_s = {run["acked_per_s"]:.0f}, '
                f'p99_ms = {run["append_p99_ms"]:.1f}, cpu_s_per_million = {run["server_cpu_s_per_million"]:.2f} }},\n'
            )
    return "".join(lines) + "]\n"


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    runs = read(folder)
    (folder / "table.md").write_text(table(runs))
    print(table(runs))
    (folder / "kafka.toml").write_text(chart_data(runs))
