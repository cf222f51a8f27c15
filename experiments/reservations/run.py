"""The rare-expert task with the README's PyTorch loop, default floors and a real cluster. No site knows the method.

Usage: python -m experiments.reservations.run SCENARIO SITE_COUNT ROUND_COUNT METHOD ROUTER SEED
Methods: "default"; "reserved"; "unused", which adds a balance loss and two experts that the router never chooses;
"revived", which also reserves those two for one large site in rounds 2 to 6.
"""

import json
import logging
import resource
import sys
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import cast

import torch
from safetensors.torch import save_model
from torch import Tensor, nn

import moefed.torch
from examples.rare_expert.dataset import Samples, Scenario, create_federation
from experiments.rare_expert_numpy.model import EXPERT_COUNT, EXPERT_NAMES, INPUT_WIDTH, Model, create_model
from experiments.rare_expert_numpy.training import BATCH_SIZE, LEARNING_RATE
from moefed.testing import LocalCluster

LAYOUT_PATH = Path(__file__).with_name("layout.toml")
UNUSED_BIAS, BALANCE_WEIGHT, STEP_COUNT, EPOCH_COUNT = -6, 0.01, 20, 4


class Experts(nn.Module):
    def __init__(self, arrays: Model) -> None:
        super().__init__()
        self.up, self.up_bias, self.down, self.down_bias = (
            nn.Parameter(torch.tensor(arrays[it])) for it in EXPERT_NAMES
        )

    def forward(self, inputs: Tensor, indexes: Tensor, weights: Tensor) -> Tensor:
        hidden = (inputs @ self.up + self.up_bias[:, None]).relu()
        outputs = hidden @ self.down + self.down_bias[:, None]
        return (outputs[indexes, torch.arange(len(inputs))[:, None]] * weights[..., None]).sum(1)


class Mixture(nn.Module):
    def __init__(self, arrays: Model, router: str) -> None:
        super().__init__()
        self.gate, self.experts, self._router = nn.Linear(INPUT_WIDTH, EXPERT_COUNT), Experts(arrays), router
        self.gate.load_state_dict({name: torch.tensor(arrays[f"gate.{name}"]) for name in ("weight", "bias")})

    def forward(self, inputs: Tensor) -> tuple[Tensor, Tensor]:
        probabilities = self.gate(inputs).softmax(-1)
        weights, indexes = probabilities.topk(2)
        if self._router == "renormalized":
            weights = weights / weights.sum(-1, keepdim=True)
        return self.experts(inputs, indexes, weights), EXPERT_COUNT * probabilities.mean(0)[indexes].mean()


def train_round(
    training_round: moefed.torch.TrainingRound, model: nn.Module, samples: Samples, balance_weight: float
) -> dict[int, int]:
    inputs, labels = torch.from_numpy(samples.inputs), torch.from_numpy(samples.labels)
    optimizer = torch.optim.Adam(model.train().parameters(), LEARNING_RATE)
    # Every site takes the same steps, so the batch makes its tokens proportional to its data.
    batch_size = max(BATCH_SIZE, EPOCH_COUNT * len(labels) // STEP_COUNT)
    for rows in torch.randint(len(labels), (STEP_COUNT, batch_size)):
        if not training_round.has_time_left():
            break
        training_round.add_records(rows.tolist())
        outputs, balance_loss = model(inputs[rows])
        optimizer.zero_grad()
        (nn.functional.cross_entropy(outputs, labels[rows]) + balance_weight * balance_loss).backward()
        optimizer.step()
    receipt = training_round.submit()
    assert receipt.status != moefed.Status.REFUSED, receipt
    return receipt.selection.tokens


@torch.no_grad()
def measure_accuracy(model: nn.Module, samples: Samples) -> float:
    return float((model.eval()(torch.from_numpy(samples.inputs))[0].argmax(1).numpy() == samples.labels).mean())


def main() -> None:
    scenario, site_count, round_count = cast(Scenario, sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    method, router, seed = sys.argv[4], sys.argv[5], int(sys.argv[6])
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    logging.getLogger("moefed").setLevel(logging.ERROR)
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    federation, arrays = create_federation(scenario, site_count, seed), create_model(seed)
    has_unused_experts = method in ("unused", "revived")
    arrays["gate.bias"][:2] = UNUSED_BIAS * has_unused_experts
    models = [nn.Sequential(Mixture(arrays, router)) for _ in range(site_count)]
    with ExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "model.safetensors"
        save_model(models[0], str(path))
        cluster = LocalCluster(
            path.parent / "cluster",
            path,
            site_count=site_count,
            options=[f"--layout={LAYOUT_PATH}", "--reservation-mode=unmasked"],
        )
        stack.enter_context(cluster)
        if method != "default":
            cluster.run_command("experts", "reserve", "30,31", "--sites=site-000,site-001,site-002")
        if method == "revived":
            cluster.run_command("experts", "reserve", "0,1", "--sites=site-003")
        sites = [stack.enter_context(moefed.torch.Site(cluster.get_site_config(i), it)) for i, it in enumerate(models)]
        rounds = [site.iterate_rounds() for site in sites]
        for _ in range(round_count):
            tokens = Counter[int]()
            for site_rounds, model, samples in zip(rounds, models, federation.sites, strict=True):
                tokens.update(train_round(next(site_rounds), model, samples, BALANCE_WEIGHT * has_unused_experts))
            if cluster.close_round() == 5 and method == "revived":
                cluster.run_command("experts", "release", "0,1")
        sites[0].load_latest(round_count)
        rare, common = (measure_accuracy(models[0], it) for it in (federation.rare_test, federation.common_test))
        result = {"arguments": sys.argv[1:], "rare": round(rare, 4), "common": round(common, 4)}
        print(
            json.dumps(result | {"tokens": [tokens[0], tokens[1]], "advice": cluster.run_command("status")["advice"]})
        )


if __name__ == "__main__":
    main()
