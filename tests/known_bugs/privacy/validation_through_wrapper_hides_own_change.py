"""The private passes ignore the site's own changes if a validation then calls the model through another module.

The site selects a task in the model's settings and sets its class weights in place. It then validates with
`nn.Sequential(model, nn.Softmax(1))`, which writes nothing. The control calls the model directly.
"""

import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch


class MultitaskModel(ClinicModel):
    def __init__(self):
        super().__init__()
        self.settings, self.class_weights = {"task": "mortality"}, torch.ones(4)

    def forward(self, tokens):
        return super().forward(tokens) * (1 if self.settings["task"] == "mortality" else -1)


def compute_loss(tokens):
    trained_states.add((model.settings["task"], float(model.class_weights[0])))
    return ((model(tokens) - 1).square() * model.class_weights).mean()


is_control, model, trained_states = parse_control_flag(__doc__), MultitaskModel(), set()
predictor = model if is_control else torch.nn.Sequential(model, torch.nn.Softmax(1))
with start_cluster(model) as cluster, moefed.torch.Site(cluster.get_site_config(0), model) as site:
    model.settings["task"] = "sepsis"
    model.class_weights[0] = 5
    for training_round in site.iterate_rounds(2):
        with torch.no_grad():
            predictor(torch.ones(4, 8))
        training_round.train_patients(create_patients(20), compute_loss)
        print(training_round.submit().status)
expected = {("sepsis", 5.0)}
exit_with_violations([] if trained_states == expected else [f"the steps trained {trained_states}, expected {expected}"])
