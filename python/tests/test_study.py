"""Reported metrics, the training configuration and reserved experts, from the operator's command to the site's loop."""

import copy
import json
import subprocess

import numpy as np
import pytest
import torch

import moefed
import moefed.torch
from moefed import Evaluation, Status
from plain_model import create_batch, create_plain_model, run_training_step
from test_distributed import distribute_model, run_ranks
from test_transformers import create_batch as create_text_batch
from test_transformers import create_model, start_family  # noqa: F401


def read_output(cluster, config, *arguments):
    return subprocess.check_output([cluster.binary, *arguments, f"--config={config}"], text=True)


def submit_zeros(site, expert):
    snapshot = site.sync()
    deltas = {name: np.zeros_like(it) for name, it in (snapshot.read_gate() | snapshot.read_expert(expert)).items()}
    return site.submit(snapshot.version, deltas, {expert: 1})


def reserve_experts(cluster, experts):
    """Reserve `experts` for the first site, and publish version 1 with unchanged weights."""
    cluster.run_command("experts", "reserve", experts, "--sites=site-000")
    with moefed.Site(cluster.get_site_config(1)) as site:
        submit_zeros(site, 0)
    cluster.close_round()


def test_metrics_reach_the_operator_unless_below_the_floor_and_are_logged(start_cluster, model):
    cluster = start_cluster(model, "--best-metric=max:val/accuracy", has_floors=True)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site, moefed.Site(cluster.get_site_config(1)) as other:
        training_round = next(site.iterate_rounds())
        assert training_round.report_metrics({"val/accuracy": torch.tensor(0.25)}, record_count=64) == Status.ACCEPTED
        assert training_round.report_metrics({"rare": 1}, record_count=63) == Status.WITHHELD
        assert other.report_metrics({"val/accuracy": np.float32(0.75)}, version=0, record_count=192) == Status.ACCEPTED
        assert other.list_metrics() == [Evaluation(0, {}, {"val/accuracy": 0.75})]
        for metrics, version, message in [
            ({"loss": float("nan")}, 0, "loss is NaN"),
            ({"loss": "0.5"}, 0, "expected one number"),
            ({"loss": torch.ones(2)}, 0, "expected one number"),
            ({}, 0, "0 metrics"),
            ({"loss": 1}, 1, "not published"),
        ]:
            with pytest.raises(moefed.InvalidInputError, match=message):
                other.report_metrics(metrics, version=version, record_count=100)
    assert read_output(cluster, cluster.admin_config, "metrics", "--csv").splitlines() == [
        "version,site,metric,value,record_count,site_count",
        "0,,val/accuracy,0.625,256,2",
        "0,site-000,val/accuracy,0.25,64,1",
        "0,site-001,val/accuracy,0.75,192,1",
    ]
    table = read_output(cluster, cluster.admin_config, "metrics", "--site=site-001")
    assert "site-001" in table and "site-000" not in table and "Best: version 0, with val/accuracy 0.6250" in table
    assert cluster.run_command("metrics", "--version=1")["versions"] == []
    log = read_output(cluster, cluster.get_site_config(0), "site", "log")
    assert "sent      val/accuracy = 0.25" in log and "63 records (floor of 64)\n  withheld  rare = 1.0" in log


def test_round_has_the_configuration_that_it_opened_with_and_scores_only_a_whole_version(start_cluster, model):
    configs = [{"learning_rate": 0.1 + 0.2}, {"betas": [0.9, 1], "schedule": {"name": "é", "warmup": None}}]
    cluster = start_cluster(model, f"--training-config={json.dumps(configs[0])}")
    cluster.run_command("settings", "set", f"--training-config={json.dumps(configs[1])}")
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[1]) as site:
        for config, training_round in zip(configs, site.iterate_rounds(), strict=False):
            with pytest.raises(moefed.InvalidInputError, match=r"call load_experts\(\)"):
                training_round.report_metrics({"loss": 1}, record_count=1)
            run_training_step(model, [1])
            training_round.submit()
            record = cluster.run_command("round", "show", cluster.close_round())
            assert training_round.training_config == record["training_config"] == config
        assert site.report_metrics({"loss": 1}, version=site.load_latest(2), record_count=1) == Status.ACCEPTED
        assert site.client.list_metrics() == [Evaluation(2, {}, {"loss": 1})]


def test_other_sites_omit_a_reserved_expert_or_are_refused_until_its_release(cluster, model):
    for arguments, message in [("reserve 1 --sites=north", "unknown site"), ("release 1", "1 is not reserved")]:
        with pytest.raises(moefed.MoefedError, match=message):
            cluster.run_command("experts", *arguments.split())
    # This model's caller chooses the experts, and a mask would only zero their weights.
    cluster.run_command("settings", "set", "--reservation-mode=unmasked")
    reserve_experts(cluster, "4,5")
    reservations = cluster.run_command("experts", "release", "4")["reservations"]
    assert reservations == [{"experts": [5], "sites": ["site-000"]}]
    output = read_output(cluster, cluster.get_site_config(1), "site", "sync", f"--output={cluster.directory}/model")
    assert "excluded_experts: [4,5]" in output
    with moefed.torch.Site(cluster.get_site_config(1), model) as site:
        assert "site-000" not in site.client._start_round_query(0).wait(None)
        assert submit_zeros(site.client, 4).reason == moefed.RefusalReason.RESERVED_EXPERT
        cases = [([0, 4, 5], {0}), ([4, 5], {4}), ([5], set())]
        for (choices, expected), training_round in zip(cases, site.iterate_rounds(), strict=False):
            run_training_step(model, choices)
            receipt = training_round.submit()
            assert (set(receipt.selection.tokens), receipt.is_acknowledged) == (expected, bool(expected))
            if expected:
                cluster.close_round()


@pytest.mark.parametrize("is_compiled", [False, True])
def test_reserving_site_gets_the_gradient_of_a_masked_router_with_a_cross_entropy_term(cluster, model, is_compiled):
    reserve_experts(cluster, "4,5")
    tokens, reference_tokens = (create_batch([4, 5, 4])[0].requires_grad_() for _ in range(2))
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[0]) as site:
        assert next(site.iterate_rounds()).working_set == {0, 4, 5}
        site.set_router_loss_weight(3)
        reference = copy.deepcopy(model).gate
        logits = reference(reference_tokens)
        (logits[:, 4:].softmax(-1)[:, 0].mean() - 3 * logits.log_softmax(-1)[:, 4:].mean()).backward()
        compute_loss = torch.compile(
            lambda: model.gate(tokens).softmax(-1)[:, 4].mean(),
            backend="aot_eager",
            fullgraph=True,
            disable=not is_compiled,
        )
        compute_loss().backward()
        torch.testing.assert_close(tokens.grad, reference_tokens.grad)
        for actual, expected in zip(model.gate.parameters(), reference.parameters(), strict=True):
            torch.testing.assert_close(actual.grad[4:], expected.grad[4:])
            assert not actual.grad[:4].any(), "the rows that are not sent must take no part of the correction"
        with torch.no_grad():
            torch.testing.assert_close(model.eval().gate(tokens), logits)


def test_router_without_a_matrix_product_is_an_error_at_a_reserving_site(cluster, model):
    reserve_experts(cluster, "4")
    model.gate.forward = lambda tokens: (tokens[:, None] * model.gate.weight).sum(-1)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        run_training_step(model, [0])
        with pytest.raises(moefed.ModelMismatchError, match="cannot route to this site's reserved experts"):
            training_round.submit()


@pytest.mark.parametrize("family", ["mixtral", "granite", "phimoe", "gpt-oss"])
def test_transformers_model_trains_only_the_reserved_experts_of_their_layer(start_family, family):  # noqa: F811
    cluster, model = start_family(family, "shared"), create_model(family, seed=1)
    reserve_experts(cluster, "5,6")
    model.gradient_checkpointing_enable()
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        model(**create_text_batch(family, 0)).loss.backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        assert set(training_round.submit().selection.tokens) == {0, 1, 2, 3, 5, 6}


def report_and_train(job):
    model = distribute_model(create_plain_model(job.rank), "fsdp")
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round, logits = next(site.iterate_rounds()), []
        assert training_round.training_config == {"steps": 1}
        assert training_round.report_metrics({"loss": 2 + job.rank}, record_count=10) == Status.ACCEPTED
        model.gate.register_forward_hook(lambda _, __, output: logits.append(output))
        run_training_step(model, [4, 4])
        assert logits[0].softmax(-1)[:, 4].tolist() == [1, 1]
        assert training_round.submit().status == Status.ACCEPTED


def test_every_rank_follows_the_round_and_the_first_one_reports(start_cluster, model):
    cluster = start_cluster(model, '--training-config={"steps": 1}')
    reserve_experts(cluster, "4")
    run_ranks(2, report_and_train, cluster)
    [evaluation] = cluster.run_command("metrics")["versions"]
    assert evaluation["means"] == {"loss": {"mean": 2, "record_count": 10, "site_count": 1}}
