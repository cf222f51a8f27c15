"""A charged report that exceeds the limit of 64 metrics for a version ends every later `iterate_rounds`.

The first script evaluates 40 metrics for each of two subgroups. The corrected script, which only trains, must then
take part again. The control evaluates 30 metrics for each subgroup.
"""

import subprocess
import sys

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch


def train_site(config_path, metric_count):
    model, patients = ClinicModel(), create_patients(30)

    def evaluate_subgroup(training_round, subgroup):
        bounds = {f"{subgroup}/class-{index}": (0, 1) for index in range(metric_count)}
        held_out = create_patients(200, prefix=subgroup)
        training_round.evaluate_patients(held_out, lambda _: dict.fromkeys(bounds, 0.5), bounds)

    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            training_round.load_experts()
            for subgroup in ("female", "male") if metric_count else ():
                evaluate_subgroup(training_round, subgroup)
            training_round.train_patients(patients, model.compute_loss)
            print(training_round.submit().status)


def run_script(cluster, metric_count):
    command = [sys.executable, __file__, "--site", cluster.get_site_config(0), str(metric_count)]
    result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=120)
    last_line = (result.stderr if result.returncode else result.stdout).strip().splitlines()[-1]
    print(f"metric_count {metric_count}: exit status {result.returncode}, {last_line}")
    return last_line if result.returncode else None


if sys.argv[1:2] == ["--site"]:
    sys.exit(train_site(sys.argv[2], int(sys.argv[3])))
is_control = parse_control_flag(__doc__)
with start_cluster(ClinicModel(), round_duration="5s") as cluster:
    run_script(cluster, 30 if is_control else 40)
    errors = [run_script(cluster, 0) for _ in range(2)]
exit_with_violations([f"the script without evaluations fails: {error}" for error in errors if error])
