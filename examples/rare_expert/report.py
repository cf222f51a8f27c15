"""Prints a Markdown table of the results of run.py, and plots the rare task's accuracy by round."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
import numpy as np

FINAL_ROUND_COUNT = 5
SUCCESS_PERCENT = 85
STYLES = {
    "default": ("Defaults", "tab:blue"),
    "none": ("No reservation", "tab:red"),
    "public": ("No privacy floors", "tab:gray"),
    "cap": ("site_token_cap", "tab:orange"),
    "reserved": ("Reserved by hand", "tab:green"),
}
# The runs of each method, for each scenario and site count.
Results = dict[tuple[str, int], dict[str, list[dict[str, Any]]]]


def load_results(path: Path) -> Results:
    results: Results = defaultdict(lambda: defaultdict(list))
    for run in map(json.loads, path.read_text().splitlines()):
        results[run["scenario"], run["site_count"]][run["method"]].append(run)
    return results


def print_table(results: Results) -> None:
    print(f"| Rare task | Sites | Method | Rare, mean (min) | Runs at {SUCCESS_PERCENT}% | Common, mean |")
    print("|---|---|---|---|---|---|")
    for (scenario, site_count), methods in results.items():
        for method, runs in methods.items():
            rare, common = (
                100 * np.array([np.mean(run[task][-FINAL_ROUND_COUNT:]) for run in runs]) for task in ("rare", "common")
            )
            print(
                f"| {scenario} | {site_count} | {STYLES[method][0]} | {rare.mean():.1f}% ({rare.min():.1f}%) "
                f"| {np.sum(rare >= SUCCESS_PERCENT)} of {len(runs)} | {common.mean():.1f}% |"
            )


def plot_results(results: Results, path: Path) -> None:
    figure, axes = plt.subplots(1, len(results), figsize=(4.2 * len(results), 3.8), sharey=True, squeeze=False)
    for panel, ((scenario, site_count), methods) in zip(axes[0], results.items(), strict=True):
        for method, runs in methods.items():
            label, color = STYLES[method]
            curves = 100 * np.array([run["rare"] for run in runs])
            rounds = np.arange(1, curves.shape[1] + 1)
            panel.plot(rounds, curves.T, color=color, alpha=0.15, linewidth=0.8)
            panel.plot(rounds, curves.mean(axis=0), color=color, label=label, linewidth=2)
        panel.set(title=f"Rare {scenario}, 3 clinics among {site_count} sites", xlabel="Round", ylim=(0, 100))
    axes[0, 0].set_ylabel("Accuracy on the rare task (%), synthetic data")
    axes[0, 0].legend(loc="center right", fontsize="x-small", framealpha=0.5)
    figure.tight_layout()
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("plot", type=Path)
    arguments = parser.parse_args()
    results = load_results(arguments.results)
    print_table(results)
    plot_results(results, arguments.plot)


if __name__ == "__main__":
    main()
