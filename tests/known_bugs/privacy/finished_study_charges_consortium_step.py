"""OB4: a `consortium` site charges a private step although the study has finished during its passes.

Promise of docs/private-training.md: a pass that no round would accept is withheld, and is not charged (TE1). In the
control, a revert instead of `study finish` makes the base stale.
"""

from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    parse_control_flag,
    run_site_command,
    start_cluster,
)

import moefed.torch


def main():
    is_control, model, patients = parse_control_flag(__doc__), ClinicModel(), create_patients(20)
    with start_cluster(model, "--backbone=shared", round_duration="15m") as cluster:
        config_path, commands = cluster.get_site_config(0), []
        config_path.write_text(config_path.read_text().replace('"differential"', '"consortium"'))

        def compute_loss(tokens):
            while commands:
                cluster.run_command(*commands.pop())
            return model.compute_loss(tokens)

        with moefed.torch.Site(config_path, model) as site:
            for training_round in site.iterate_rounds(2):
                if training_round.base_version > 0:
                    commands.append(("model", "revert", "--version", 0) if is_control else ("study", "finish"))
                training_round.train_patients(patients, compute_loss)
                receipt = training_round.submit()
                if training_round.base_version == 0:
                    cluster.close_round()
        entries = run_site_command(cluster, "log")["entries"]
    epsilons = [it["max_epsilon"] for it in entries if "max_epsilon" in it]
    print(f"the second step is {receipt.status} ({receipt.reason}); epsilon after each charged step: {epsilons}")
    exit_with_violations(["a step that no round accepts was charged"] if len(epsilons) > 1 else [])


if __name__ == "__main__":
    main()
