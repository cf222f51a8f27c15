"""Which version each expert holds in a round, and that nothing is loaded once the round has begun."""

from types import SimpleNamespace

import pytest
import torch

import moefed
import moefed.torch
from plain_model import EXPERT_COUNT, create_batch, create_plain_model, export_tensors, run_training_step

ALL_EXPERTS = list(range(EXPERT_COUNT))


@pytest.fixture
def publish_version(cluster):
    """Return a function with which another site changes every expert."""
    other_model = create_plain_model(seed=2)
    with moefed.torch.Site(cluster.get_site_config(1), other_model, working_set=ALL_EXPERTS) as site:

        def publish():
            training_round = next(site.iterate_rounds())
            run_training_step(other_model, ALL_EXPERTS)
            training_round.submit()
            cluster.close_round()

        yield publish


def list_expert_versions(cluster, model):
    versions = [export_tensors(cluster, it) for it in range(cluster.run_command("status")["version"] + 1)]
    assert torch.equal(model.gate.weight, versions[-1]["gate.weight"])
    return [
        [torch.equal(tensors[f"experts.{index}.0.weight"], expert[0].weight) for tensors in versions].index(True)
        for index, expert in enumerate(model.experts)
    ]


def test_every_expert_is_loaded_before_the_round_if_the_link_allows(cluster, model, publish_version):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(2):
            expected = export_tensors(cluster, training_round.base_version)
            torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)
            run_training_step(model, [0])
            trained = {name: tensor.clone() for name, tensor in model.state_dict().items()}
            training_round.load_experts()
            torch.testing.assert_close(model.state_dict(), trained, rtol=0, atol=0)
            assert training_round.get_token_counts() == {0: 1}
            publish_version()


def test_expert_outside_the_working_set_runs_on_the_cached_version_and_is_not_sent(cluster, model, publish_version):
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[1]) as site:
        next(site.iterate_rounds())
        assert list_expert_versions(cluster, model) == [0] * EXPERT_COUNT
    publish_version()
    model = create_plain_model(seed=3)
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[1]) as site:
        rounds = site.iterate_rounds()
        training_round = next(rounds)
        training_round.load_experts([2])
        assert list_expert_versions(cluster, model) == [0, 1, 1, 0, 0, 0]
        with torch.no_grad():
            model(*create_batch([1]))
        with pytest.raises(moefed.InvalidInputError, match=r"experts \[4\] .* before the round's first forward pass"):
            training_round.load_experts([2, 4])
        run_training_step(model, [1, 2, 2, 4])
        selection = training_round.submit().selection
        assert (selection.tokens, selection.outside_tokens) == ({1: 1, 2: 2}, {4: 1})
        assert (selection.outside_token_share, training_round.snapshot.downloaded_experts) == (0.25, [1, 2])
        cluster.close_round()
        next(rounds)
        assert list_expert_versions(cluster, model) == [0, 2, 1, 0, 0, 0]


def test_damaged_expert_outside_the_working_set_is_downloaded_again(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[1]) as site:
        site.load_latest()
    for path in site.client.state_directory.glob("cache*/*"):
        path.write_bytes(bytes(path.stat().st_size))
    model = create_plain_model(seed=3)
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[1]) as site:
        next(site.iterate_rounds())
    assert list_expert_versions(cluster, model) == [0] * EXPERT_COUNT


def test_slow_downlink_updates_the_used_experts_in_turns_across_restarts(cluster, publish_version, monkeypatch):
    # An expert takes 160 s on the simulated clock, rather than the expected 61 s, and the budget is 360 s.
    clock, fetch_experts = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds), moefed.Snapshot.fetch_experts

    def fetch_slowly(snapshot, experts):
        previous_count = len(snapshot.downloaded_experts)
        fetch_experts(snapshot, experts)
        clock.seconds += 160 * (len(snapshot.downloaded_experts) - previous_count)

    monkeypatch.setattr("moefed.torch.loop.working_set.time", clock)
    monkeypatch.setattr(moefed.Snapshot, "fetch_experts", fetch_slowly)
    monkeypatch.setattr(moefed.Site, "get_downlink_mbps", lambda _: 1e-4)
    working_sets = []
    for _ in range(5):
        model = create_plain_model(seed=3)
        with moefed.torch.Site(cluster.get_site_config(0), model, weights_format="f32") as site:
            training_round = next(site.iterate_rounds())
            run_training_step(model, [5] * 5 + [3] * 4 + [4] * 3)
            assert training_round.submit().selection.tokens.keys() == training_round.working_set & {3, 4, 5}
            working_sets.append(sorted(training_round.working_set))
        publish_version()
    assert working_sets == [ALL_EXPERTS, [3, 5], [4, 5], [3, 5], [4, 5]]


def test_round_with_tokens_only_outside_the_working_set_is_withheld(start_cluster, model):
    cluster = start_cluster(create_plain_model(seed=0), round_duration="1s")
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[1]) as site:
        receipts = []
        for training_round, expert in zip(site.iterate_rounds(2), (0, 1), strict=True):
            run_training_step(model, [expert])
            receipts.append(training_round.submit())
    outcomes = [(receipt.status, receipt.is_acknowledged, receipt.base_version) for receipt in receipts]
    assert outcomes == [("withheld", False, 0), ("accepted", True, 0)]


def test_receipt_has_the_discarded_training_of_an_expert_outside_the_working_set(cluster, model, publish_version):
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[1]) as site:
        next(rounds := site.iterate_rounds())
        publish_version()
        training_round = next(rounds)
        run_training_step(model, [1, 2, 2])
        selection = training_round.submit().selection
    assert (selection.carried_tokens, selection.outside_tokens, selection.outside_token_share) == ({}, {2: 2}, 2 / 3)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="YB5b: the cache stores no version for an expert")
def test_experts_that_were_cached_after_a_revert_are_not_downloaded_again(cluster, model, publish_version):
    publish_version()
    cluster.run_command("model", "revert", "--version", 0)
    with moefed.Site(cluster.get_site_config(0)) as client:
        client.sync(min_version=2)
    publish_version()
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[1]) as site:
        if (experts := next(site.iterate_rounds()).snapshot.downloaded_experts) != [1]:
            pytest.fail(f"downloaded_experts is {experts}, expected [1]")
