"""YB3: the patients decide whether a second evaluation exceeds the limit of metrics, and that error is not charged.

Two sites report 64 metrics, and then evaluate one more, which only the first site's synthetic patients have. In the
control they report 63 metrics first.
"""

import math

from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    parse_control_flag,
    run_site_command,
    start_cluster,
)

import moefed.torch

ATTEMPT_COUNT = 3


def count_uncharged_errors(cluster, site_index, metric_count, last_value):
    def read_epsilon():
        return run_site_command(cluster, "log", site_index=site_index)["max_epsilon"]

    patients, bounds = create_patients(400), {f"metric_{index}": (0, 1) for index in range(metric_count)}
    error_count = 0
    with moefed.torch.Site(cluster.get_site_config(site_index), ClinicModel()) as site:
        training_round = next(site.iterate_rounds())
        training_round.evaluate_patients(patients, lambda _: dict.fromkeys(bounds, 0.5), bounds)
        for _ in range(ATTEMPT_COUNT):
            previous_epsilon = read_epsilon()
            try:
                result = training_round.evaluate_patients(patients, lambda _: {"last": last_value}, {"last": (0, 1)})
            except moefed.InvalidInputError as error:
                result, error_count = error, error_count + (read_epsilon() == previous_epsilon)
            print(f"site {site_index}: {result!r}; epsilon {previous_epsilon} -> {read_epsilon()}")
    return error_count


metric_count = 63 if parse_control_flag(__doc__) else 64
with start_cluster(ClinicModel(), site_count=2, round_duration="6s") as cluster:
    counts = [count_uncharged_errors(cluster, index, metric_count, it) for index, it in enumerate((0.5, math.nan))]
summary = f"{counts[0]} uncharged errors if the patients have the metric, and {counts[1]} if they lack it"
exit_with_violations([summary] if counts[0] != counts[1] else [])
