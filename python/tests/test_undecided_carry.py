"""Carried progress is merged once if the kit changes while the submission that sends it has no receipt."""

import shutil

import pytest
import torch

import moefed
import moefed.torch
from moefed.torch.loop.own_session import OwnSession
from plain_model import WIDTH
from test_floors import SHARED, SharedModel, train_round


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(SharedModel(), "--backbone=shared", has_floors=True)
    assert train_round(cluster, {1: range(50)})[0].selection.carried_tokens == {1: 50}
    return cluster


def interrupt_submission(cluster, tmp_path, *, is_committed):
    """Leave the state directory as after a crash between the spool and the receipt."""

    def start_upload(session, submission_input, handler):
        session.client._native_site.prepare(submission_input)
        shutil.copytree(session.client.state_directory, tmp_path / "state")
        if is_committed:
            session.client.resume_submissions()
        raise KeyboardInterrupt(session.client.state_directory)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt) as interruption:
        patch.setattr(OwnSession, "start_upload", start_upload)
        train_round(cluster, {1: range(50, 80)})
    shutil.rmtree(state_directory := interruption.value.args[0])
    shutil.copytree(tmp_path / "state", state_directory)


def count_copies(cluster):
    """Return how often the progress of expert 1 is acknowledged, and how often it is still carried."""
    with moefed.torch.Site(cluster.get_site_config(0), SharedModel(), shared=SHARED) as site:
        list(site.iterate_rounds(0))
        acknowledged_count = sum(it.is_acknowledged and it.max_epsilon is None for it in site.client.list_receipts())
        return acknowledged_count, len(site._session.get_carried_tokens())


def compute_first_expert_loss(model, records):
    return model(records, torch.tensor([0])).square().mean()


@pytest.mark.parametrize("takes_step", [False, True])
@pytest.mark.parametrize("is_committed", [False, True])
def test_run_in_differential_mode_keeps_progress_pending(cluster, tmp_path, monkeypatch, is_committed, takes_step):
    monkeypatch.setattr("moefed.torch.loop.private.charges.RoundCharges._wait_for_release", lambda _: None)
    interrupt_submission(cluster, tmp_path, is_committed=is_committed)
    kit_text = (kit_path := cluster.get_site_config(0)).read_text()
    kit_path.write_text(kit_text.replace('"consortium"', '"differential"'))
    with moefed.torch.Site(kit_path, SharedModel) as site:
        training_round = next(site.iterate_rounds())
        if takes_step:
            patients = dict(enumerate(torch.randn(5, 1, WIDTH)))
            training_round.train_patients(patients, compute_first_expert_loss)
            assert training_round.submit().status == ("refused" if is_committed else "accepted")
    kit_path.write_text(kit_text)
    assert count_copies(cluster) == ((0, 1) if takes_step and not is_committed else (1, 0))


@pytest.mark.parametrize("is_committed", [False, True])
def test_run_under_higher_floors_leaves_one_copy_of_the_progress(cluster, tmp_path, is_committed):
    interrupt_submission(cluster, tmp_path, is_committed=is_committed)
    kit_text = (kit_path := cluster.get_site_config(0)).read_text()
    for text in kit_text + "min_records = 500\n", kit_text:
        kit_path.write_text(text)
        assert count_copies(cluster) == ((1, 0) if is_committed else (0, 1))
