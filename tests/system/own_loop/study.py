"""A cluster with sites that run their own loop, and the training that the tests of this directory share."""

import copy
import multiprocessing
import signal
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field

import peft
import pytest
import torch
from torch.nn.functional import cross_entropy

import moefed.torch
from system.harness import expect_failure
from system.harness.local_cluster import read_version, run_site_command, start_local_cluster
from system.harness.models import MixtureClassifier, create_cohort, create_language_model, take_step

ALL_ROWS = {"": "all_rows"}
PATIENT_COUNT = 1024
PLANTED_PATIENT = 77
PUBLIC = "--privacy=public"
QWEN = "--preset=qwen-moe"


class Study:
    """Version 0 is `model`. The kits are `consortium` unless `options` say otherwise."""

    def __init__(self, model, *options, backbone="shared", **keywords):
        backbone_options = [] if "layout" in keywords else [f"--backbone={backbone}"]
        self.cluster = start_local_cluster(model, *backbone_options, *options, **keywords)
        self.shared = ALL_ROWS if backbone == "shared" else None

    def open_site(self, model, policy=None, site_index=0, **keywords):
        config_path = self.cluster.get_site_config(site_index)
        return moefed.torch.Site(config_path, model, policy, **{"shared": self.shared} | keywords)

    @contextmanager
    def open_round(self, model, **keywords):
        with self.open_site(model, **keywords) as site:
            yield next(site.iterate_rounds())

    @contextmanager
    def expect_refusal(self, error_type, pattern, site_index=0):
        """The block must raise the error, and neither the cluster nor the site's log may have a new submission."""

        def read_records():
            receipts = self.cluster.run_command("receipts", f"site-{site_index:03}")
            return receipts, run_site_command(self.cluster, "log", site_index=site_index)

        records = read_records()
        with pytest.raises(error_type, match=pattern):
            yield
        assert read_records() == records

    def expect_write_refusal(self, site_index=0):
        return self.expect_refusal(moefed.InvalidInputError, "create_writer", site_index)

    def publish_version(self):
        return read_version(self.cluster, self.cluster.close_round(), "--exact")

    def publish_deltas(self):
        """Closes the round, and returns its version minus the previous one."""
        version = self.cluster.close_round()
        previous = read_version(self.cluster, version - 1)
        return {name: tensor - previous[name] for name, tensor in read_version(self.cluster, version).items()}


@dataclass
class Cohort:
    """Synthetic patients with one row each. The model's arguments are `features` and each tensor of `extra_inputs`."""

    row_count: int = PATIENT_COUNT
    extra_inputs: list = field(default_factory=list)
    batch_size: int = 64
    seed: int = 0

    def __post_init__(self):
        self.features, self.labels = create_cohort(self.row_count, self.seed)
        self.patient_ids = torch.arange(self.row_count)
        self.batches = torch.arange(self.row_count).split(self.batch_size)
        self.row_masks = {}

    def compute_loss(self, model, rows, training_round=None):
        """With `training_round`, it first names the records."""
        if training_round is not None:
            masks = {key: mask[rows] for key, mask in self.row_masks.items()}
            training_round.add_records(self.patient_ids[rows], rows=masks or None)
        logits = model(*(values[rows] for values in [self.features, *self.extra_inputs]))
        return cross_entropy(logits.float(), self.labels[rows].flatten())

    def train_model(self, model, training_round=None, batches=None, optimizer=None):
        """Takes a step for each batch. The random numbers are the same in each call."""
        torch.manual_seed(1)
        optimizer = optimizer or torch.optim.SGD(model.parameters(), lr=0.05)
        for rows in self.batches if batches is None else batches:
            take_step(optimizer, self.compute_loss(model, rows, training_round))

    def train_plain_copy(self, model):
        """Returns the weights that the same steps give without moefed."""
        self.train_model(plain_model := copy.deepcopy(model))
        return plain_model.state_dict()


def submit_round(study, model, cohort, **site_keywords):
    """Trains one round on the whole cohort, and returns the receipt."""
    with study.open_round(model, **site_keywords) as training_round:
        cohort.train_model(model, training_round)
        return training_round.submit()


def expect_failure_if(is_affected, known_issue):
    return expect_failure(known_issue) if is_affected else nullcontext()


def count_tokens(receipt):
    return sum(receipt.selection.tokens.values())


def assert_same_weights(actual, expected):
    """Allows for the rounding of a delta and of its addition."""
    expected = {name: tensor.float() for name, tensor in expected.items() if tensor.is_floating_point()}
    torch.testing.assert_close({name: actual[name].float() for name in expected}, expected, atol=1e-6, rtol=1e-6)


def flatten_tensors(tensors):
    return torch.cat([tensors[name].flatten() for name in sorted(tensors)])


def select_trainable(model, *prefixes):
    for name, parameter in model.named_parameters():
        parameter.requires_grad_(name.startswith(prefixes))


def add_expert_adapters(model, extra_targets="", **options):
    targets = extra_targets + r"experts\.\d+\.[02]"
    return peft.get_peft_model(model, peft.LoraConfig(r=8, target_modules=targets, **options))


def create_frozen_head_model(**overrides):
    """Returns a language model that a `consortium` site may train."""
    model = create_language_model(**overrides)
    model.lm_head.requires_grad_(False)
    return model


def train_on_notes(model, training_round, notes, optimizer=None, batch_size=64):
    optimizer = optimizer or torch.optim.AdamW(model.parameters(), lr=1e-3)
    for batch in training_round.iterate_batches(notes, range(len(notes)), batch_size=batch_size):
        take_step(optimizer, model(input_ids=batch, labels=batch).loss)


def run_killed_process(function):
    """Calls `function` in a forked process. It must end with `kill_process`."""
    process = multiprocessing.get_context("fork").Process(target=function)
    process.start()
    process.join()
    assert process.exitcode == -signal.SIGKILL


def kill_process():
    signal.raise_signal(signal.SIGKILL)


def record_routing_manually(site, model, grad_mode=torch.enable_grad):
    def record_choices(module, inputs, logits):
        with grad_mode():
            site.record_routing(logits.topk(2).indices, is_training=module.weight.requires_grad)

    model.gate.register_forward_hook(record_choices)


def add_branch_output(branch, hidden, *inputs):
    return hidden + branch(*inputs)


class BranchClassifier(MixtureClassifier):
    """`apply_branch(branch, hidden, *inputs)` changes the encoder's output."""

    def __init__(self, branch, apply_branch=add_branch_output, **keywords):
        super().__init__(**keywords)
        self.branch, self.apply_branch = branch, apply_branch

    def forward(self, features, *inputs):
        hidden = self.apply_branch(self.branch, self.encoder(features), *inputs)
        return self.head(self.mix_experts(self.norm(hidden)))
