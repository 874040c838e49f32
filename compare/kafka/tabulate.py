"""Turns FOLDER/runs/SYSTEM-RATE-RUN.json into FOLDER/table.md and FOLDER/latency.svg."""

import json
import math
import statistics
import sys
from pathlib import Path

COLOURS = {"kafka": "#d55e00", "sennit": "#0072b2"}
LEFT, RIGHT, TOP, BOTTOM = 70, 730, 40, 370


def read(folder):
    """Every run by (rate, system). Flat out is an infinite rate, and a failed run is None."""
    runs = {}
    for path in sorted((folder / "runs").glob("*.json")):
        system, rate, _ = path.stem.split("-")
        key = (math.inf if rate == "max" else int(rate), system)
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
        rows.append(["flat out, on tmpfs" if rate == math.inf else f"{rate:,}", system.title(), *cells])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def plot(runs):
    """A dot for each run, hollow if it was flat out, and a line through the medians of the others."""
    points = {key: [(run["acked_per_s"] / 1e6, max(run["append_p99_ms"], 0.1)) for run in repeats if run]
              for key, repeats in runs.items()}
    loads, waits = zip(*(point for repeats in points.values() for point in repeats))
    widest = math.ceil(max(loads))
    low, high = math.floor(math.log10(min(waits))), math.floor(math.log10(max(waits))) + 1

    def x(load):
        return round(LEFT + (RIGHT - LEFT) * load / widest, 1)

    def y(wait):
        return round(BOTTOM - (BOTTOM - TOP) * (math.log10(wait) - low) / (high - low), 1)

    parts = [
        '<rect width="760" height="420" fill="white"/>',
        f'<text x="{LEFT}" y="22">append p99 in ms (hollow: flat out, on tmpfs)</text>',
        '<text x="400" y="410" text-anchor="middle">million appends acknowledged a second</text>',
    ]
    for wait in (10.0**power for power in range(low, high + 1)):
        parts.append(f'<path d="M{LEFT} {y(wait)}H{RIGHT}" stroke="#ddd"/>')
        parts.append(f'<text x="{LEFT - 8}" y="{y(wait) + 4}" text-anchor="end">{wait:g}</text>')
    parts += [f'<text x="{x(load)}" y="388" text-anchor="middle">{load}</text>' for load in range(widest + 1)]
    for place, (system, colour) in enumerate(COLOURS.items()):
        parts.append(f'<text x="{610 + 65 * place}" y="22" fill="{colour}">{system.title()}</text>')
        own = {rate: repeats for (rate, whose), repeats in points.items() if whose == system and repeats}
        medians = [map(statistics.median, zip(*repeats)) for rate, repeats in own.items() if rate != math.inf]
        line = " ".join(f"{x(load)},{y(wait)}" for load, wait in medians)
        parts.append(f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>')
        for rate, repeats in own.items():
            style = f'r="4" stroke="{colour}" fill="{"white" if rate == math.inf else colour}"'
            parts += [f'<circle cx="{x(load)}" cy="{y(wait)}" {style}/>' for load, wait in repeats]
    opening = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 420" font-family="sans-serif" font-size="14">'
    return "\n".join([opening, *parts, "</svg>\n"])


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    runs = read(folder)
    (folder / "table.md").write_text(table(runs))
    print(table(runs))
    (folder / "latency.svg").write_text(plot(runs))
