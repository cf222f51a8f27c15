"""PB9: a resumed round is refused if the model already held the round's checkpoint when the `Site` was opened.

The site saves a checkpoint and fails. Its next run builds the model from that checkpoint, as `load_from_checkpoint`
does, and resumes it in the same round. In the control, that run's model has random initial weights.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, run_script, start_cluster, take_step

import moefed.torch


def train_steps(training_round, model, step_count):
    optimizer, (features, labels) = torch.optim.Adam(model.parameters()), create_cohort(512, 1)
    for _ in range(step_count):
        training_round.add_records(range(512))
        take_step(optimizer, torch.nn.functional.cross_entropy(model(features), labels))


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(MixtureClassifier(), ["--backbone=shared"]) as cluster:
        with moefed.torch.Site(cluster.get_site_config(0), model := MixtureClassifier()) as site:
            train_steps(next(site.iterate_rounds()), model, 4)
        checkpoint, model = copy_state(model), MixtureClassifier()
        if not is_control:
            model.load_state_dict(checkpoint)
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            training_round = next(site.iterate_rounds())
            model.load_state_dict(checkpoint)
            train_steps(training_round, model, 4)
            try:
                return not training_round.submit().is_acknowledged
            except moefed.InvalidInputError as error:
                print(f"the resumed round is refused: {error}")
                return True


if __name__ == "__main__":
    run_script(has_bug)
