"""A clinic of 150 patients withholds metrics that 90 of them have, although it is charged for them.

Four of 16 metrics are NaN for 60 patients. In the control, no value is NaN.
"""

import math

from harness import ClinicModel, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

missing_count = 0 if parse_control_flag(__doc__) else 60
bounds = {f"metric_{index}": (0, 1) for index in range(16)}
values, missing_values = dict.fromkeys(bounds, 0.6), dict.fromkeys(list(bounds)[:4], math.nan)
patients = {index: values | missing_values if index < missing_count else values for index in range(150)}
withheld_count = 0
with start_cluster(ClinicModel(), site_count=3) as cluster:
    for site_index in range(3):
        with moefed.torch.Site(cluster.get_site_config(site_index), ClinicModel()) as site:
            site.load_latest()
            withheld_count += sum(map(math.isnan, site.evaluate_patients(patients, dict, bounds).values()))
print(message := f"three clinics withheld {withheld_count} of 12 metrics that most of their patients have")
exit_with_violations([message] if withheld_count > 2 else [])
