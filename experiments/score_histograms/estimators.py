"""Measures estimators of AUROC and of calibration error on noisy histograms of synthetic scores.

python experiments/score_histograms/estimators.py
"""

import numpy as np
from numpy.typing import NDArray
from sklearn.isotonic import isotonic_regression
from sklearn.metrics import roc_auc_score

Floats = NDArray[np.float64]
TRIAL_COUNT = 1000
DEVIATION, SCORE_SUM_FACTOR = 7.7, 3.2
"""The noise in a count at the default budget, and that in a bin's sum of scores, per half width of the bin."""
EDGES = {
    "5 equal": np.linspace(0, 1, 6),
    "10 equal": np.linspace(0, 1, 11),
    "20 equal": np.linspace(0, 1, 21),
    "8 unequal": np.array([0, 0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1]),
    "10 unequal": np.array([0, 0.01, 0.025, 0.05, 0.1, 0.2, 0.35, 0.5, 0.7, 0.9, 1]),
}


def compute_auroc(counts: Floats, min_total: float = 1) -> float:
    negatives, positives = counts
    pairs = positives @ (np.cumsum(negatives) - negatives / 2)
    return float(
        np.clip(0.5 + (pairs - positives.sum() * negatives.sum() / 2) / counts.sum(1).clip(min_total).prod(), 0, 1)
    )


def project_counts(counts: Floats) -> Floats:
    """Return the nearest non-negative counts with the same totals, by their cumulative sums."""
    sums = [isotonic_regression(np.cumsum(row)).clip(0, max(0, row.sum())) for row in counts]
    return np.diff(sums, prepend=0)


def measure_case(
    site_count: int, patient_count: int, prevalence: float, edges: Floats, shift: float = 0
) -> dict[str, str]:
    generator, separation = np.random.default_rng(0), 1.466  # An AUROC of 0.85.
    errors: dict[str, list[float]] = {}
    for _ in range(TRIAL_COUNT if site_count < 100 else TRIAL_COUNT // 5):
        labels = generator.random((site_count, patient_count)) < prevalence
        logits = separation * (generator.normal(size=labels.shape) + separation * (labels - 0.5))
        scores = 1 / (1 + np.exp(-logits - shift) * (1 - prevalence) / prevalence)
        bins, exact = np.digitize(scores, edges[1:-1]), np.zeros((site_count, 2, len(edges) - 1))
        np.add.at(exact, (np.arange(site_count)[:, None], labels.astype(int), bins), 1)
        noisy = exact + DEVIATION * generator.normal(size=exact.shape)
        pooled, deviation = noisy.sum(0), DEVIATION * site_count**0.5
        estimates = {
            "no noise": compute_auroc(exact.sum(0)),
            "raw": compute_auroc(pooled, deviation * exact.shape[2] ** 0.5),
            "clamp at sites": compute_auroc(noisy.clip(0).sum(0)),
            "clamp pooled": compute_auroc(pooled.clip(0)),
            "isotonic": compute_auroc(project_counts(pooled)),
            "mean of sites": float(np.mean([compute_auroc(site) for site in noisy])),
        }
        expected = roc_auc_score(labels.ravel(), scores.ravel())
        for name, estimate in estimates.items():
            errors.setdefault(name, []).append(estimate - expected)
        centers, half_widths = (edges[1:] + edges[:-1]) / 2, np.diff(edges) / 2
        gaps = np.bincount(bins.ravel(), (labels - scores).ravel(), len(centers))
        variances = deviation**2 * (centers**2 + (1 - centers) ** 2 + (SCORE_SUM_FACTOR * half_widths) ** 2)
        noisy_gaps = gaps + variances**0.5 * generator.normal(size=len(gaps))
        totals = {
            "ECE raw": abs(noisy_gaps).sum(),
            "ECE root": ((noisy_gaps**2 - variances).clip(0) ** 0.5).sum(),
            "ECE shifted": (abs(noisy_gaps) - (2 / np.pi * variances) ** 0.5).sum().clip(0),
        }
        for name, total in totals.items():
            errors.setdefault(name, []).append((total - abs(gaps).sum()) / labels.size)
    return {name: f"{np.mean(it):+.3f} / {np.mean(np.square(it)) ** 0.5:.3f}" for name, it in errors.items()}


if __name__ == "__main__":
    print("Each cell has the bias and the root mean square error.")
    for case in [(1, 1000, 0.2), (20, 200, 0.2), (20, 1000, 0.2), (20, 1000, 0.03), (400, 200, 0.2), (400, 200, 0.03)]:
        print("sites, patients at each, prevalence:", case, measure_case(*case, EDGES["10 unequal"]), sep="\n  ")
        print("  with logits shifted by 1:", measure_case(*case, EDGES["10 unequal"], 1))
        for name, edges in EDGES.items():
            print(
                f"  {name}:",
                {key: cell for key, cell in measure_case(*case, edges).items() if key in ("no noise", "raw")},
            )
