"""Prints each speed target beside its measurement as Markdown, and plots the comparison with the peers.

A figure is the median of its samples, followed by their range. A target is met only if the worst run meets it, where a
run's round time is the median of its rounds. A row whose runs are absent is left out.
"""

import argparse
import json
from collections.abc import Iterator
from itertools import chain
from pathlib import Path
from statistics import median
from typing import Any

import matplotlib.pyplot as plt
from scenarios import FAILOVER_FAULTS, PEERS, SCENARIOS

Row = tuple[str, str, str, bool]

SYSTEM_STYLES = {
    "flare": ("NVIDIA FLARE", "#b0b0b0"),
    "flower": ("Flower, legacy API", "#707070"),
    "baseline": ("moefed, baseline", "#9ecae1"),
    "moefed": ("moefed", "#2171b5"),
    "moefed-bf16": ("moefed, bf16 deltas", "#41ab5d"),
}
COMPARISON_TITLES = {
    "throttled-40": "40 sites, 20/100 Mbps",
    "throttled-100": "100 sites, 20/100 Mbps",
    "unthrottled-100": "100 sites, unthrottled",
}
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
        values = [run[figure] for run in self.list_runs(scenario, system)]
        return [sample for value in values for sample in (value if isinstance(value, list) else [value])]

    def find_best_peer(self, scenario: str, figure: str) -> float | None:
        samples = (self.list_samples(scenario, figure, peer) for peer in PEERS)
        return min(map(median, filter(None, samples)), default=None)


def format_samples(samples: list[float], digits: int = 1) -> str:
    middle, low, high = (f"{value:,.{digits}f}" for value in (median(samples), min(samples), max(samples)))
    return middle if low == high else f"{middle} ({low} to {high})"


def compute_floor_excess_percentages(run: dict[str, Any]) -> list[float]:
    return [100 * (wall / floor - 1) for wall, floor in zip(run["round_seconds"], run["floor_seconds"], strict=True)]


def iterate_comparison_rows(results: Results, scenario: str, title: str) -> Iterator[Row]:
    is_throttled = SCENARIOS[scenario].is_throttled
    peer_seconds = results.find_best_peer(scenario, "round_seconds")
    for system, encoding, factor in [("moefed", "lossless", 2 if is_throttled else 4), ("moefed-bf16", "bf16", 3)]:
        if peer_seconds and (seconds := results.list_samples(scenario, "round_seconds", system)):
            speedup = peer_seconds / median(seconds)
            measured = f"{speedup:.2f}x: {format_samples(seconds)} s against {peer_seconds:.1f} s"
            worst_seconds = max(median(run["round_seconds"]) for run in results.list_runs(scenario, system))
            yield f"Round, {title}, {encoding}", f"{factor}x faster", measured, peer_seconds / worst_seconds >= factor
    if is_throttled and (runs := results.list_runs(scenario)):
        excess_by_run = [compute_floor_excess_percentages(run) for run in runs]
        measured = f"{format_samples(list(chain.from_iterable(excess_by_run)))} %"
        yield f"Round over the link floor, {title}", "8%", measured, max(map(median, excess_by_run)) <= 8


def iterate_overhead_rows(results: Results) -> Iterator[Row]:
    for scenario in ("meridale", "deadline-burst"):
        if seconds := results.list_samples(scenario, "p99_seconds"):
            on_time = min(results.list_samples(scenario, "on_time_fraction"))
            measured = f"{format_samples(seconds, 2)} s, {on_time:.1%} on time"
            yield f"p99 overhead, `{scenario}`", "1 s, all on time", measured, max(seconds) <= 1 and on_time == 1
    if runs := results.list_runs("failover"):
        on_time = min(run["on_time_fraction"] for run in runs)
        for round_index, (leader, action) in enumerate(FAILOVER_FAULTS, start=1):
            seconds = [run["round_p99_seconds"][round_index] for run in runs]
            measured = f"{format_samples(seconds, 2)} s, {on_time:.1%} on time over all rounds"
            yield f"p99 overhead, {action} the {leader} leader", "2.5 s", measured, max(seconds) <= 2.5


def iterate_rows(results: Results) -> Iterator[Row]:
    for scenario, title in COMPARISON_TITLES.items():
        yield from iterate_comparison_rows(results, scenario, title)
    yield from iterate_overhead_rows(results)
    for direction in ("upload", "download"):
        if bits := results.list_samples("throttled-100", f"{direction}_bits"):
            yield f"Lossless {direction}, bits a parameter", "21.5", format_samples(bits, 2), max(bits) <= 21.5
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
        if figure == "round_seconds" and system not in PEERS and SCENARIOS[scenario].is_throttled:
            floor = median(results.list_samples(scenario, "floor_seconds", system))
            axes.vlines(floor, position - 0.45, position + 0.45, color="#e6550d", linewidth=2)
    axes.set_yticks(range(len(SYSTEM_STYLES)), [label for label, _ in SYSTEM_STYLES.values()])
    axes.set_ylim(len(SYSTEM_STYLES) - 0.4, -0.6)
    axes.margins(x=0.2)
    axes.set_xlabel(PLOTTED_FIGURES[figure])
    axes.spines[["top", "right"]].set_visible(False)


def draw_plot(results: Results, path: Path) -> None:
    plot, grid = plt.subplots(3, 3, figsize=(12, 7.5), sharey=True, layout="constrained")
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
