"""OJ5: a resumed round discards all training of a layer that reads a learned query.

Promise P8 and docs/floors.md: a branch whose input is constant counts all of its records. The site is killed in a
round, and resumes from its checkpoint. 704 further patients train the layer, so it must be sent. The control has no
kill.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step
from torch import nn

import moefed.torch

NAME, STEP_COUNT, KILLED_STEP = "query_projection.weight", 16, 4


class QueryClassifier(MixtureClassifier):
    def __init__(self):
        super().__init__()
        self.query, self.query_projection = nn.Parameter(torch.randn(16)), nn.Linear(16, 16)

    def forward(self, features):
        return super().forward(features * self.query_projection(self.query.expand_as(features)))


def train_round(config_path, checkpoint_path, is_killed):
    model, (features, labels) = QueryClassifier(), create_cohort(64 * STEP_COUNT, 0)
    optimizer, first_step = torch.optim.SGD(model.parameters(), 0.1), 0
    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        if checkpoint_path.exists():
            state, first_step = torch.load(checkpoint_path)
            model.load_state_dict(state)
        for step in range(first_step, STEP_COUNT):
            rows = list(range(step * 64, (step + 1) * 64))
            training_round.add_records(rows)
            take_step(optimizer, nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if is_killed and step == KILLED_STEP:
                torch.save((model.state_dict(), step + 1), checkpoint_path)
                signal.raise_signal(signal.SIGKILL)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(QueryClassifier(), ["--backbone=shared"]) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory / "checkpoint.pt"
        if not is_control:
            process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, True))
            process.start()
            process.join()
            assert process.exitcode == -signal.SIGKILL
        receipt = train_round(*arguments, False)
        print(f"{receipt.status}; withheld tensors: {receipt.withheld_tensors}")
        assert receipt.is_acknowledged
        return torch.equal(read_version(cluster, 0)[NAME], read_version(cluster, cluster.close_round())[NAME])


if __name__ == "__main__":
    run_script(has_bug)
