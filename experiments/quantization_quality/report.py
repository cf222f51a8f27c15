"""Prints each arm's paired difference from the lossless arm, with its 95% confidence interval over seeds.

python -m experiments.quantization_quality.report results.jsonl
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
from scipy import stats


def format_interval(differences):
    half_width = stats.t.ppf(0.975, len(differences) - 1) * stats.sem(differences)
    return f"{np.mean(differences):+.3f} ± {half_width:.3f}"


def print_comparison(workload, arm, name, pairs):
    """A loss is compared in percent of perplexity, and an accuracy in points."""
    baseline, scores = np.array([[np.mean(run["scores"][name]) for run in pair] for pair in pairs]).T
    copy_differences = np.array([run["copy"][name] - run["scores"][name][-1] for _, run in pairs])
    convert_difference = np.expm1 if name == "loss" else np.asarray
    differences = 100 * convert_difference(scores - baseline)
    cells = [
        *(workload, arm, name, len(pairs)),
        f"{np.mean([run['initial'][name] for run, _ in pairs]):.4f}",
        f"{baseline.mean():.4f}",
        format_interval(differences),
        f"{differences.min():+.2f} to {differences.max():+.2f}",
        format_interval(100 * convert_difference(copy_differences)),
        f"{np.mean([run['upload_bits'] for _, run in pairs]):.1f}",
    ]
    print("|", " | ".join(map(str, cells)), "|")


if __name__ == "__main__":
    groups = defaultdict(dict)
    for run in map(json.loads, Path(sys.argv[1]).read_text().splitlines()):
        groups[run["workload"], run["arm"]][run["seed"]] = run
    print("| Workload | Arm | Score | Seeds | Initial | Lossless | Difference | Range | Copy - exact | Bits up |")
    print("|---" * 10 + "|")
    for (workload, arm), runs in sorted(groups.items()):
        baselines = groups[workload, "lossless"]
        pairs = [(baselines[seed], runs[seed]) for seed in sorted(runs.keys() & baselines.keys())]
        for name in pairs[0][0]["scores"] if pairs and arm != "lossless" else ():
            print_comparison(workload, arm, name, pairs)
