"""The private passes ignore the site's assignment if a validation has left the same value in that attribute.

`model.predict(tokens, task)` stores the task. The site then sets `model.task = "sepsis"` and trains, but the passes
see the constructor's task. The control validates another task.
"""

import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch


class MultitaskModel(ClinicModel):
    def __init__(self):
        super().__init__()
        self.task = "mortality"

    @torch.no_grad()
    def predict(self, tokens, task):
        self.task = task
        return self(tokens)


def compute_loss(tokens):
    trained_tasks.add(model.task)
    return model.compute_loss(tokens)


is_control, model, trained_tasks = parse_control_flag(__doc__), MultitaskModel(), set()
with start_cluster(model) as cluster, moefed.torch.Site(cluster.get_site_config(0), model) as site:
    for training_round in site.iterate_rounds(2):
        model.predict(torch.ones(4, 8), "readmission" if is_control else "sepsis")
        model.task = "sepsis"
        training_round.train_patients(create_patients(20), compute_loss)
        print(training_round.submit().status)
exit_with_violations([] if trained_tasks == {"sepsis"} else [f"the steps trained {trained_tasks}, expected sepsis"])
