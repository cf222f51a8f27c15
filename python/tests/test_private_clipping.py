"""Each patient's weight in a private step, which must keep class weights and calibration within the same budget."""

import math
from contextlib import ExitStack
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

import moefed.torch
from moefed.torch import _compat
from moefed.torch.loop.private.census import Census
from moefed.torch.loop.private.clipping import ERROR_BUCKETS, build_error_vector, find_clip_norm
from moefed.torch.loop.private.estimates import NoisySum
from moefed.torch.loop.private.output_errors import OutputErrors
from moefed.torch.loop.private.passes import PatientPasses
from plain_model import WIDTH, export_tensors
from private_sites import ClinicModel, create_patients, remove_noise, take_step
from seeded_noise import seed_noise  # noqa: F401

LABELS = torch.tensor([0, 2])


def compute_errors(model, compute_loss):
    with ExitStack() as stack:
        output_errors = OutputErrors(model, stack)
        edges = output_errors.take_edges(loss := compute_loss())
        errors = torch.autograd.grad(loss, edges, allow_unused=True) if edges else ()
        return [error for error in errors if error is not None]


def compute_logit_error(logits, labels):
    return (logits.softmax(1) - functional.one_hot(labels, logits.shape[1])) / len(labels)


class ConvertingLayer(nn.Linear):
    def __init__(self, convert_logits):
        super().__init__(4, 3)
        self.convert_logits = convert_logits

    def forward(self, inputs):
        self.logits = super().forward(inputs)
        return self.convert_logits(self.logits)


def compute_cross_entropy(logits):
    return functional.cross_entropy(logits, LABELS)


@pytest.mark.parametrize(
    ("convert_logits", "compute_loss"),
    [
        pytest.param(lambda logits: logits, compute_cross_entropy, id="logits"),
        pytest.param(lambda logits: logits.log_softmax(1), partial(functional.nll_loss, target=LABELS), id="log"),
        pytest.param(
            lambda logits: logits.softmax(1).view(-1), lambda result: -result[[0, 5]].log().mean(), id="probabilities"
        ),
        pytest.param(lambda logits: (compute_cross_entropy(logits), logits), lambda result: result[0], id="tuple"),
        pytest.param(
            lambda logits: {"task_loss": compute_cross_entropy(logits)[None], "scores": logits, "same": [logits]},
            lambda result: result["task_loss"].sum(),
            id="mapping",
        ),
    ],
)
def test_error_of_two_records_is_the_gradient_in_the_logits(convert_logits, compute_loss):
    model = ConvertingLayer(convert_logits)
    [error] = compute_errors(model, lambda: compute_loss(model(torch.randn(2, 4))))
    torch.testing.assert_close(error, compute_logit_error(model.logits, LABELS))


def test_error_of_a_hugging_face_model_ignores_its_loss_and_hidden_states():
    import transformers

    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
    model = transformers.BertForSequenceClassification(transformers.BertConfig(vocab_size=9, num_labels=3, **sizes))
    run_model = partial(model.eval(), torch.tensor([[1, 2], [3, 4]]), labels=LABELS, output_hidden_states=True)
    [error] = compute_errors(model, lambda: run_model().loss)
    torch.testing.assert_close(error, compute_logit_error(run_model().logits, LABELS))


def create_histogram(counts_by_norm, deviation):
    counts = sum(count * build_error_vector(norm) for norm, count in counts_by_norm.items())
    return NoisySum(np.random.default_rng(0).normal(counts, deviation), deviation)


def test_clip_norm_keeps_a_rare_outcome_that_exceeds_the_noise():
    """The positives have half of the sum of the norms, so retaining 90% takes four fifths of theirs."""
    counts = {0.5: 12_800, 64: 100}
    assert find_clip_norm([create_histogram(counts, 5)]) == pytest.approx(0.8 * 64, rel=0.1)
    assert find_clip_norm([create_histogram(counts, 100)]) == pytest.approx(0.9 * 0.5, rel=0.1)
    assert find_clip_norm([create_histogram({1: 0}, 5)]) == ERROR_BUCKETS[0]


class RiskModel(ClinicModel):
    def forward(self, tokens):
        return super().forward(tokens)[:, 0]


class LossModel(RiskModel):
    def forward(self, tokens, target, compute_loss):
        return compute_loss(super().forward(tokens), target)


def compute_risk_loss(model, records, compute_loss):
    return (
        model(*records, compute_loss) if isinstance(model, LossModel) else compute_loss(model(records[0]), records[1])
    )


def create_cohort(targets):
    """All patients have the same input, so the best prediction follows from the targets alone."""
    tokens = torch.full((1, WIDTH), WIDTH**-0.5)
    return {index: (tokens, torch.tensor([float(target)])) for index, target in enumerate(targets)}


BINARY_LOSS, OUTCOMES = functional.binary_cross_entropy_with_logits, [1] * 2 + [0] * 23
CLASS_WEIGHTS = torch.tensor([1, 11.5])


def compute_weighted_entropy(logit, target):
    return nn.CrossEntropyLoss(CLASS_WEIGHTS)(functional.pad(logit[:, None], (1, 0)), target.long())


def compute_weighted_likelihood(logit, target):
    return functional.nll_loss(functional.pad(logit[:, None], (1, 0)).log_softmax(1), target.long(), CLASS_WEIGHTS)


@pytest.mark.parametrize(
    ("model_type", "compute_loss", "targets", "expected"),
    [
        pytest.param(RiskModel, BINARY_LOSS, OUTCOMES, math.log(2 / 23), id="unweighted"),
        pytest.param(RiskModel, partial(BINARY_LOSS, pos_weight=torch.tensor(11.5)), OUTCOMES, 0, id="weighted"),
        pytest.param(LossModel, partial(BINARY_LOSS, pos_weight=torch.tensor(11.5)), OUTCOMES, 0, id="only a loss"),
        pytest.param(RiskModel, compute_weighted_entropy, OUTCOMES, 0, id="class weights"),
        pytest.param(LossModel, compute_weighted_likelihood, OUTCOMES, 0, id="class weights within the model"),
        pytest.param(RiskModel, functional.mse_loss, [1] * 20 + [6] * 5, 2, id="skewed regression"),
    ],
)
def test_prediction_reaches_the_optimum_of_the_loss(start_cluster, model_type, compute_loss, targets, expected):
    """With equal weights, the logit falls without limit, and the regression reaches the median of 1.

    Clipping a tenth of the errors, by a histogram in powers of 2, leaves a bias.
    """
    cluster = start_cluster(model := RiskModel(), "--backbone=shared", '--training-config={"max_rate": 0.7}')
    with moefed.torch.Site(remove_noise(cluster), model_type) as site:
        for _ in range(14):
            take_step(site, patients := create_cohort(targets), partial(compute_risk_loss, compute_loss=compute_loss))
            version = cluster.close_round()
    model.load_state_dict(export_tensors(cluster, version))
    assert model(patients[0][0]).item() == pytest.approx(expected, abs=0.5)


@pytest.mark.parametrize("options", [{}, {"label_smoothing": 0.1}, {"ignore_index": 1}])
@pytest.mark.parametrize("is_compiled", [False, True])
def test_weighted_losses_of_single_patients_add_up_to_that_of_their_batch(options, is_compiled):
    logits, labels = torch.randn(5, 3), torch.tensor([0, 2, 2, 0, 0])
    criterion = nn.CrossEntropyLoss(weight := torch.tensor([1, 3, 11.5]), **options)
    expected = criterion(logits, labels) * weight[labels].sum()
    with _compat.keep_class_weights():
        compute_loss = torch.compile(criterion, backend="aot_eager") if is_compiled else criterion
        torch.testing.assert_close(sum(map(compute_loss, logits[:, None], labels[:, None])), expected)
    torch.testing.assert_close(criterion(logits, labels) * weight[labels].sum(), expected)


def compute_scaled_output(model, factor):
    return factor * model(torch.ones(1, WIDTH)).sum()


def test_sites_detect_a_rare_outcome_together_that_none_detects_alone(start_cluster, monkeypatch, caplog):
    """At an epsilon of 30, a bucket's noise is 1.4 patients."""

    def record_clip_norm(census, experts):
        clip_norms.append((measurement := create_measurement(census, experts)).clip_norm)
        return measurement

    clip_norms, create_measurement = [], Census.create_measurement
    monkeypatch.setattr(Census, "create_measurement", record_clip_norm)
    cluster, patients = start_cluster(RiskModel(), "--backbone=shared", site_count=8), [64.0] * 3 + [1.0] * 40
    with ExitStack() as stack:
        for kit in (kits := list(map(cluster.get_site_config, range(8)))):
            kit.write_text(kit.read_text() + "epsilon = 30\n")
        sites = [stack.enter_context(moefed.torch.Site(kit, RiskModel)) for kit in kits]
        for site in sites:
            take_step(site, dict(enumerate(patients)), compute_scaled_output)
        assert max(clip_norms) < 1 and "clipping removed 8" in caplog.text
        cluster.close_round()
        caplog.clear()
        take_step(sites[0], dict(enumerate(patients)), compute_scaled_output)
    assert clip_norms[-1] == pytest.approx(0.88 * 64, rel=0.1) and "clipping" not in caplog.text


def test_patients_whose_error_is_not_finite_change_nothing(start_cluster):
    cluster, norms = start_cluster(RiskModel(), "--backbone=shared", '--training-config={"max_rate": 1}'), []
    for index, factors in enumerate([[1.0] * 4, [1.0] * 4 + [math.nan, math.inf]]):
        with moefed.torch.Site(remove_noise(cluster, index), RiskModel) as site:
            take_step(site, dict(enumerate(factors)), compute_scaled_output)
        published, base = export_tensors(cluster, cluster.close_round()), export_tensors(cluster, 0)
        norms.append(len(factors) * torch.cat([(published[name] - base[name]).ravel() for name in base]).norm().item())
        cluster.run_command("model", "revert", "--version=0")
    assert norms[1] == pytest.approx(norms[0], rel=0.01) and norms[0] > 4


class HeadModel(ClinicModel):
    def __init__(self):
        super().__init__()
        self.head = nn.Linear(4, 2)

    def forward(self, tokens):
        return self.head(super().forward(tokens))


def test_releases_of_a_campaign_have_the_epsilon_of_its_receipt(start_cluster, monkeypatch):
    """Each sum has a sensitivity of 1, so the squares of the inverse deviations add up to that of mu."""

    def record_deviations(*arguments):
        sums = compute_noisy_sums(*arguments)
        precisions.extend(total.deviation**-2 for total in sums.values())
        return sums

    precisions, compute_noisy_sums = [], PatientPasses.compute_noisy_sums
    monkeypatch.setattr(PatientPasses, "compute_noisy_sums", record_deviations)
    cluster = start_cluster(HeadModel(), "--backbone=shared")
    with moefed.torch.Site(cluster.get_site_config(0), HeadModel) as site:
        for step in range(5):
            epsilon = take_step(site, create_patients(3)).max_epsilon
            mu = math.sqrt(sum(precisions))
            lower_tail, upper_tail = (math.erfc((epsilon / mu + sign * mu / 2) / 2**0.5) / 2 for sign in (-1, 1))
            assert 0.99e-6 < lower_tail - math.exp(epsilon) * upper_tail <= 1e-6
            cluster.close_round()
            if step == 2:
                cluster.run_command("model", "revert", "--version=0")
