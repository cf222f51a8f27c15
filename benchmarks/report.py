"""Prints each speed target beside its measurement as Markdown, and plots the comparison with the peers.

A figure is the median of its samples, followed by their range. Round times start at round 2. A target is met only if
the worst sample meets it, and "no worse" if the median is at most the baseline's worst sample. A row whose runs are
absent is left out.
"""

import argparse
import json
from collections.abc import Iterator
from pathlib import Path
from statistics import median
from typing import Any

import matplotlib.pyplot as plt
from scenarios import FAILOVER_FAULTS, MOEFED_OPTIONS, SCENARIOS

Row = tuple[str, str, str, bool]

QUANTIZED = "moefed-quantized"
SYSTEM_STYLES = {
    "flare": ("NVIDIA FLARE", "#b0b0b0"),
    "flower": ("Flower", "#707070"),
    "flower-4bit": ("4-bit Flower", "#909090"),
    "moefed": ("lossless moefed", "#2171b5"),
    "baseline": ("quantized moefed 0.3.1", "#a1d99b"),
    QUANTIZED: ("quantized moefed", "#41ab5d"),
}
COMPARISON_TITLES = {
    "private-40": "40 private sites, 20/100 Mbps",
    "throttled-40": "40 sites, 20/100 Mbps",
    "unthrottled-100": "100 sites, unthrottled",
}
SPEEDUP_TARGETS = [
    ("private-40", QUANTIZED, "flower", 20),
    ("private-40", QUANTIZED, "flower-4bit", 3),
    ("throttled-40", QUANTIZED, "flower", 10),
    ("unthrottled-100", QUANTIZED, "flower", 15),
    ("throttled-40", "moefed", "flower", 2),
    ("unthrottled-100", "moefed", "flower", 4),
]
BIT_TARGETS = [("upload_bits", "up on the socket", 3.7), ("held_download_bits", "down for held experts", 4.5)]
BASELINE_FIGURES = [
    ("private-40", "round_seconds", "round, 40 private sites"),
    ("throttled-40", "round_seconds", "round, 40 sites"),
    ("unthrottled-100", "round_seconds", "round, 100 sites"),
    ("meridale", "p99_seconds", "p99 overhead, `meridale`"),
    ("deadline-burst", "p99_seconds", "p99 overhead, `deadline-burst`"),
]
PLOTTED_FIGURES = {
    "round_seconds": "Round wall time, s",
    "cpu_seconds_per_gb": "Server CPU, s per GB of deltas",
    "peak_rss_mb": "Peak memory of one server, MB",
}


class Results:
    def __init__(self, path: Path) -> None:
        self.runs: list[dict[str, Any]] = [json.loads(line) for line in path.read_text().splitlines() if line.strip()]

    def list_runs(self, scenario: str, system: str = "moefed") -> list[dict[str, Any]]:
        return [run for run in self.runs if (run["scenario"], run["system"]) == (scenario, system)]

    def list_samples(self, scenario: str, figure: str, system: str = "moefed") -> list[float]:
        runs = self.list_runs(scenario, system)
        values = [run[figure][1:] if figure in ("round_seconds", "floor_seconds") else run[figure] for run in runs]
        return [sample for value in values for sample in (value if isinstance(value, list) else [value])]


def format_samples(samples: list[float], digits: int = 1) -> str:
    middle, low, high = (f"{value:,.{digits}f}" for value in (median(samples), min(samples), max(samples)))
    return middle if low == high else f"{middle} ({low} to {high})"


def iterate_speedup_rows(results: Results) -> Iterator[Row]:
    for scenario, system, peer, factor in SPEEDUP_TARGETS:
        seconds, peer_seconds = (results.list_samples(scenario, "round_seconds", name) for name in (system, peer))
        if seconds and peer_seconds:
            speedup = median(peer_seconds) / median(seconds)
            yield (
                f"Round, {COMPARISON_TITLES[scenario]}: {SYSTEM_STYLES[system][0]} against {SYSTEM_STYLES[peer][0]}",
                f"{factor}x",
                f"{speedup:.2f}x: {format_samples(seconds, 2)} s against {format_samples(peer_seconds)} s",
                median(peer_seconds) / max(seconds) >= factor,
            )


def iterate_overhead_rows(results: Results) -> Iterator[Row]:
    def build_row(scenario: str, title: str, seconds: list[float], max_seconds: float) -> Row:
        on_time = min(results.list_samples(scenario, "on_time_fraction", QUANTIZED))
        measured = f"{format_samples(seconds, 2)} s, {on_time:.1%} on time"
        return f"p99 overhead, quantized, {title}", f"{max_seconds} s", measured, max(seconds) <= max_seconds

    if seconds := results.list_samples("deadline-burst", "p99_seconds", QUANTIZED):
        yield build_row("deadline-burst", "`deadline-burst`", seconds, 0.5)
    for round_index, (leader, action) in enumerate(FAILOVER_FAULTS, start=1):
        if seconds := [run["round_p99_seconds"][round_index] for run in results.list_runs("failover", QUANTIZED)]:
            yield build_row("failover", f"{action} the {leader} leader", seconds, 1.5)


def iterate_baseline_rows(results: Results) -> Iterator[Row]:
    for scenario, figure, title in BASELINE_FIGURES:
        seconds, baseline = (results.list_samples(scenario, figure, system) for system in (QUANTIZED, "baseline"))
        if seconds and baseline:
            measured = f"{format_samples(seconds, 2)} s against {format_samples(baseline, 2)} s"
            yield f"Quantized against release 0.3.1: {title}", "no worse", measured, median(seconds) <= max(baseline)


def iterate_rows(results: Results) -> Iterator[Row]:
    yield from iterate_speedup_rows(results)
    for figure, title, max_bits in BIT_TARGETS:
        if bits := results.list_samples("throttled-40", figure, QUANTIZED):
            yield f"Bits a parameter, quantized, {title}", str(max_bits), format_samples(bits, 2), max(bits) <= max_bits
    yield from iterate_overhead_rows(results)
    yield from iterate_baseline_rows(results)
    if excess := [run["peak_rss_mb"] - run["sums_mb"] for run in results.list_runs("memory-4000")]:
        measured = f"{format_samples(excess, 0)} MB"
        yield "Node memory beyond its sums, 4,000 sites", "1,500 MB", measured, max(excess) <= 1500
    if ratios := results.list_samples("hot-experts", "load_ratio"):
        yield "Busiest of 12 nodes over the mean, `hot-experts`", "1.1", format_samples(ratios, 3), max(ratios) <= 1.1


def draw_panel(axes: Any, results: Results, scenario: str, figure: str) -> None:
    for position, (system, (_, color)) in enumerate(SYSTEM_STYLES.items()):
        if not (samples := results.list_samples(scenario, figure, system)):
            continue
        middle, text = median(samples), "{:,.0f}" if figure == "peak_rss_mb" else "{:.1f}"
        axes.barh(position, middle, color=color, xerr=[[middle - min(samples)], [max(samples) - middle]], capsize=2)
        axes.annotate(text.format(middle), (max(samples), position), (5, 0), textcoords="offset points", va="center")
        if figure == "round_seconds" and system in MOEFED_OPTIONS and SCENARIOS[scenario].is_throttled:
            floor = median(results.list_samples(scenario, "floor_seconds", system))
            axes.vlines(floor, position - 0.45, position + 0.45, color="#e6550d", linewidth=2)
    axes.set_yticks(range(len(SYSTEM_STYLES)), [label for label, _ in SYSTEM_STYLES.values()])
    axes.set_ylim(len(SYSTEM_STYLES) - 0.4, -0.6)
    axes.margins(x=0.2)
    axes.set_xlabel(PLOTTED_FIGURES[figure])
    axes.spines[["top", "right"]].set_visible(False)


def draw_plot(results: Results, path: Path) -> None:
    plot, grid = plt.subplots(3, len(COMPARISON_TITLES), figsize=(14, 7.5), sharey=True, layout="constrained")
    for row, figure in zip(grid, PLOTTED_FIGURES, strict=True):
        for axes, scenario in zip(row, COMPARISON_TITLES, strict=True):
            draw_panel(axes, results, scenario, figure)
    for axes, title in zip(grid[0], COMPARISON_TITLES.values(), strict=True):
        axes.set_title(title, fontweight="bold")
    caption = (
        "Median and range; lower is better. Orange: link floor. moefed: five nodes, three durable copies. Peers: one"
    )
    plot.supxlabel(f"{caption} server, nothing durable.", fontsize=10)
    plot.savefig(path, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the JSON Lines file that measure.py wrote")
    parser.add_argument("plot", type=Path, help="the PNG file to write")
    arguments = parser.parse_args()
    results = Results(arguments.results)
    print("| Figure | Target | Measured | Met |\n|---|---|---|---|")
    for figure, target, measured, is_met in iterate_rows(results):
        print(f"| {figure} | {target} | {measured} | {'yes' if is_met else '**no**'} |")
    draw_plot(results, arguments.plot)


if __name__ == "__main__":
    main()
