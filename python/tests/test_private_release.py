"""What a differential site downloads, and when it releases what it has charged. The loop's clock is simulated."""

import dataclasses
import shutil
import subprocess
import threading
from unittest.mock import Mock

import pytest
import torch

import moefed
import moefed.torch
from moefed.torch.loop import deadline, session
from moefed.torch.loop.private import release
from plain_model import WIDTH, export_tensors
from private_sites import (
    ClinicModel,
    compute_loss_metric,
    copy_metrics,
    create_patients,
    name_metric,
    read_expert_weights,
    remove_noise,
    take_step,
)

EVALUATION = dict.fromkeys(range(300), 0.5), name_metric, {"error": (0, 1)}


@pytest.fixture
def model():
    return ClinicModel()


@pytest.fixture
def cluster(start_cluster, model):
    return start_cluster(model, "--backbone=shared", "--privacy=differential", has_floors=True, site_count=3)


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    def advance_clock(seconds):
        clock.monotonic.return_value += seconds

    clock = Mock(monotonic=Mock(return_value=0.0), sleep=advance_clock)
    monkeypatch.setattr(release, "time", clock)
    return clock


def publish_round(cluster):
    with moefed.torch.Site(cluster.get_site_config(1), ClinicModel) as site:
        take_step(site, create_patients(5))
    cluster.close_round()


def wait_for_queries(site, monkeypatch):
    """Return once a background thread has processed the open round, or after 30 s if none queries it."""
    queries, get_round = threading.Semaphore(0), site.client.get_round
    monkeypatch.setattr(site.client, "get_round", lambda: queries.release() or get_round())
    return queries.acquire(timeout=30) and queries.acquire(timeout=30)


def test_close_sends_the_charged_report_at_its_release_time(cluster, clock):
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        next(site.iterate_rounds()).evaluate_patients(*EVALUATION)
    assert 450 < clock.monotonic() < 900
    with moefed.Site(cluster.get_site_config(0)) as client:
        assert any(evaluation.values for evaluation in client.list_metrics())


def test_restart_sends_the_report_that_an_error_of_the_script_has_charged(cluster):
    with pytest.raises(ZeroDivisionError), moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        next(site.iterate_rounds()).evaluate_patients(*EVALUATION)
        raise ZeroDivisionError
    assert not cluster.run_command("metrics")["versions"]
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        next(site.iterate_rounds())
        assert any(evaluation.values for evaluation in site.client.list_metrics())
    assert get_site_privacy(cluster)["charge_count"] == 1


class ObservedPatients(dict):
    def __init__(self, patients, observe_read):
        super().__init__(patients)
        self.observe_read = observe_read

    def __getitem__(self, identifier):
        self.observe_read()
        return super().__getitem__(identifier)


def interrupt_passes(patients, is_interrupted):
    return ObservedPatients(patients, Mock(side_effect=KeyboardInterrupt if is_interrupted else None))


def interrupt_round(cluster, site_index=0, completed_call_count=2, error=KeyboardInterrupt):
    """End the site in the passes of the evaluation (0) or of the step (1), or before their release (2)."""
    with pytest.raises(error), moefed.torch.Site(cluster.get_site_config(site_index), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        training_round.evaluate_patients(interrupt_passes(EVALUATION[0], completed_call_count == 0), *EVALUATION[1:])
        training_round.train_patients(
            interrupt_passes(create_patients(5), completed_call_count == 1), ClinicModel.compute_loss
        )
        raise error
    return site.client.state_directory


def get_site_privacy(cluster, site_index=0):
    return cluster.run_command("status")["site_privacy"][f"site-{site_index:03}"]


def test_restart_does_not_show_which_passes_had_ended(cluster, clock):
    epsilons = set()
    for index in range(3):
        interrupt_round(cluster, index, completed_call_count=index)
        clock.monotonic.return_value = 0.0
        with moefed.torch.Site(cluster.get_site_config(index), ClinicModel) as site:
            training_round = next(site.iterate_rounds())
            training_round.evaluate_patients(*EVALUATION)
            training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
            assert (site.resumed_receipts, get_site_privacy(cluster, index)["charge_count"]) == ([], 0)
            assert not any(evaluation.values for evaluation in site.client.list_metrics())
            receipt = training_round.submit()
            assert receipt.status == "accepted" and receipt.selection.tokens
            assert site.client.list_metrics()[0].values
        assert 450 < clock.monotonic() < 900
        assert get_site_privacy(cluster, index)["charge_count"] == 1
        epsilons.add(receipt.max_epsilon)
    assert len(epsilons) == 1


def test_overrun_after_a_restart_hides_which_passes_had_ended(cluster, clock, caplog, monkeypatch):
    monkeypatch.setattr(release.OverrunTracker, "_poll_rounds", Mock())  # It follows the cluster's real clock.
    for index in 0, 2:
        interrupt_round(cluster, index, completed_call_count=index)
        clock.monotonic.return_value = 0.0
        caplog.clear()
        with moefed.torch.Site(cluster.get_site_config(index), ClinicModel) as site:
            training_round = next(site.iterate_rounds())
            clock.sleep(1000)
            training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
            training_round.submit()
        assert "now waits for a later period" in caplog.text
        assert clock.monotonic() > 1350


@pytest.mark.parametrize("has_ended_passes", [False, True])
def test_restart_on_slow_uplink_meets_the_deadline(start_cluster, clock, monkeypatch, has_ended_passes):
    """As case PB5: the whole upload takes 48% of the round, and the restart leaves 50%. Only sleeps take time."""

    def get_simulated_round(client, *arguments):
        return dataclasses.replace(get_round(client, *arguments), remaining_seconds=900 - clock.monotonic())

    model, get_round = ClinicModel(), moefed.Site.get_round
    cluster = start_cluster(model, "--backbone=shared", "--privacy=differential", has_floors=True)
    encoded_bits = 32 * 0.85 * sum(it.numel() for it in model.parameters())
    monkeypatch.setattr(moefed.Site, "get_uplink_mbps", lambda _: encoded_bits / 1e6 / (0.48 * 900))
    monkeypatch.setattr(moefed.Site, "get_round", get_simulated_round)
    monkeypatch.setattr(release.OverrunTracker, "_poll_rounds", Mock())  # It follows the cluster's real clock.
    for module in deadline, session:
        monkeypatch.setattr(module, "time", clock)
    arguments = remove_noise(cluster), ClinicModel, moefed.torch.UploadPolicy(encoding="lossless")
    with pytest.raises(KeyboardInterrupt), moefed.torch.Site(*arguments) as site:
        training_round = next(site.iterate_rounds())
        patients = interrupt_passes(create_patients(20), not has_ended_passes)
        training_round.train_patients(patients, ClinicModel.compute_loss)
        assert (link_seconds := training_round.get_selection().link_seconds) == pytest.approx(0.48 * 900)
        raise KeyboardInterrupt
    clock.sleep(450)
    with moefed.torch.Site(*arguments) as site:
        link_seconds = take_step(site, create_patients(20)).selection.link_seconds
        assert [it.status for it in site.client.list_receipts()] == ["accepted"]
    assert clock.monotonic() + link_seconds < 900


def test_late_restart_does_not_show_which_passes_had_ended(cluster):
    observations = []
    for index in 0, 2:
        state_directory = interrupt_round(cluster, index, completed_call_count=index)
        publish_round(cluster)
        options = f"--config={cluster.get_site_config(index)}", f"--output={state_directory}.safetensors"
        subprocess.run([cluster.binary, "site", "sync", *options], check=True)
        assert not cluster.run_command("receipts", f"site-{index:03}")["receipts"]
        with moefed.torch.Site(cluster.get_site_config(index), ClinicModel) as site:
            training_round = next(site.iterate_rounds())
            assert not site.resumed_receipts and not any(it.values for it in site.client.list_metrics())
            assert get_site_privacy(cluster, index)["charge_count"] == 0
            file_names = {path.name for path in state_directory.iterdir() if path.is_file()}
            assert file_names.isdisjoint({"patient-budgets", "momentum-1.npz", "evaluation-inputs.json"})
            assert not [*state_directory.glob("spool/*"), *state_directory.glob("*routing-history.json")]
            training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
            observations.append((training_round.submit().max_epsilon, len(site.client.list_receipts())))
    assert observations == [(1.6394, 1)] * 2


@pytest.mark.parametrize("closes_round", [False, True])
def test_restart_sends_the_step_that_an_error_of_the_script_has_charged(cluster, closes_round):
    interrupt_round(cluster, error=ZeroDivisionError)
    if closes_round:
        publish_round(cluster)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        list(site.iterate_rounds(0))
    assert [it.status for it in site.resumed_receipts] == ["deferred" if closes_round else "accepted"]
    assert cluster.run_command("metrics")["versions"]


def test_next_loop_sends_the_step_of_an_abandoned_round_at_its_release_time(cluster, clock):
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        next(site.iterate_rounds()).train_patients(create_patients(5), ClinicModel.compute_loss)
        list(site.iterate_rounds(0))
        assert [it.status for it in site.client.list_receipts()] == ["accepted"]
    assert 450 < clock.monotonic() < 900


def test_backup_from_within_a_round_does_not_hide_a_rollback(cluster, tmp_path):
    shutil.copytree(state_directory := interrupt_round(cluster, completed_call_count=1), tmp_path / "backup")
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        assert take_step(site, create_patients(5)).status == "accepted"
    shutil.rmtree(state_directory)
    shutil.copytree(tmp_path / "backup", state_directory)
    next(cluster.directory.rglob("*.charges")).unlink()
    with (
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site,
        pytest.raises(moefed.StorageError, match="rolled back"),
    ):
        next(site.iterate_rounds())


@pytest.mark.parametrize("restarts", [False, True])
def test_evaluation_of_a_newer_version_first_sends_the_earlier_report(cluster, restarts):
    if restarts:
        interrupt_round(cluster, error=ZeroDivisionError)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        if not restarts:
            next(site.iterate_rounds()).evaluate_patients(*EVALUATION)
        publish_round(cluster)
        site.load_latest(1)
        site.evaluate_patients(*EVALUATION)
    assert [it["version"] for it in cluster.run_command("metrics")["versions"]] == [0, 1]


def test_evaluation_after_submit_leaves_most_of_the_next_round(cluster, clock):
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        for training_round in site.iterate_rounds(1):
            training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
            training_round.submit()
            clock.sleep(5)
            training_round.evaluate_patients(*EVALUATION)
        assert site.client.list_metrics()[0].values
    assert 900 < clock.monotonic() < 900 * 1.4


def test_script_time_before_an_evaluation_after_submit_moves_no_request(cluster, clock, monkeypatch):
    delays = []
    for index, loading_seconds in enumerate((0, 200, 400)):
        with moefed.torch.Site(cluster.get_site_config(index), ClinicModel) as site:
            for training_round in site.iterate_rounds(1):
                training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
                training_round.submit()
                submitted_at = clock.monotonic()
                clock.sleep(loading_seconds)
                monkeypatch.setattr(training_round.charges, "_client", client := Mock(wraps=site.client._native_site))
                assert training_round.evaluate_patients(*EVALUATION)
                client.witness_charges.assert_not_called()
        delays.append(clock.monotonic() - submitted_at)
    assert delays == pytest.approx([delays[0], delays[0], delays[0] + 300])


def test_step_that_is_too_late_for_a_deferral_is_not_charged(cluster, clock, monkeypatch):
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        take_step(site, create_patients(1))
        cluster.close_round()
        training_round = next(site.iterate_rounds())
        publish_round(cluster)
        publish_round(cluster)
        training_round.train_patients(
            ObservedPatients(create_patients(1), lambda: wait_for_queries(site, monkeypatch)), ClinicModel.compute_loss
        )
        monkeypatch.setattr(release.ReleaseSchedule, "wait_for_release", Mock())
        receipt = training_round.submit()
        assert receipt.status == "withheld" and "too late" in receipt.next_step
        assert take_step(site, create_patients(1)).max_epsilon == 1.8022


def test_stale_step_of_a_consortium_site_is_not_charged(start_cluster, model):
    cluster = start_cluster(model, "--backbone=shared", "--privacy=consortium", has_floors=True)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        take_step(site, create_patients(1))
        cluster.close_round()
        training_round = next(site.iterate_rounds())
        publish_round(cluster)
        publish_round(cluster)
        training_round.train_patients(create_patients(1), ClinicModel.compute_loss)
        assert training_round.submit().status == "withheld"
        assert take_step(site, create_patients(1)).max_epsilon == 1.8022


def test_charged_step_that_would_expire_in_a_later_period_starts_at_once(cluster, model, clock, monkeypatch):
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        # The gate and one expert take 1,200 s, so the release is 478 s into the round.
        encoded_bits = 32 * sum(
            it.numel() for part in (model.stem, model.gate, model.experts[0]) for it in part.parameters()
        )
        monkeypatch.setattr(site.client, "get_uplink_mbps", lambda: encoded_bits / 1e6 / 1200)
        site.set_encodings(encoding="raw", weights_format="auto")
        training_round = next(site.iterate_rounds())
        training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
        clock.sleep(501)
        assert training_round.submit().status == "accepted"
    assert clock.monotonic() == 501


def test_late_step_is_released_before_the_deadline_of_a_shortened_round(cluster, clock, monkeypatch):
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        cluster.run_command("settings", "set", "--round-duration=7s")
        publish_round(cluster)
        clock.monotonic.return_value = 1000.0
        training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
        wait_for_queries(site, monkeypatch)
        assert training_round.submit().status == "deferred"
    assert clock.monotonic() == 1000, "the site slept for the period of the earlier round"


def test_round_waits_only_for_the_used_experts_and_evaluates_the_last_whole_version(cluster, monkeypatch):
    """Site 0 uses two experts, and site 1 changes all four in every round."""

    def list_versions(training_round):
        models = [export_tensors(cluster, version) for version in range(training_round.base_version + 1)]
        weights = site._worker.call(read_expert_weights)
        find_version = [
            [torch.equal(it[f"experts.{index}.0.weight"], weights[index]) for it in models] for index in range(4)
        ]
        return [len(models) - 1 - matches[::-1].index(True) for matches in find_version]

    def publish_all_experts():
        with moefed.torch.Site(other_config, ClinicModel) as other_site:
            assert len(take_step(other_site, create_patients(30)).selection.tokens) == 4
        cluster.close_round()

    patients, other_config = dict.fromkeys(range(5), torch.ones(4, WIDTH)), remove_noise(cluster, 1)
    plan = '{"start_seconds": 0, "end_seconds": 0, "deadline_seconds": 60}'
    with moefed.torch.Site(remove_noise(cluster), ClinicModel, weights_format="f32") as site:
        monkeypatch.setattr(site.client, "get_downlink_mbps", lambda: 0.001)
        monkeypatch.setattr(site._session.planner, "plan_background_download", Mock(return_value=plan))
        used_experts = take_step(site, patients).selection.tokens.keys()
        for version in 1, 2:
            publish_all_experts()
            training_round = next(site.iterate_rounds())
            assert training_round.working_set == used_experts == {*training_round.snapshot.downloaded_experts}
            site._session._background_download.wait(None)
            assert training_round.evaluate_patients(*EVALUATION)
            assert (training_round.evaluation_version, list_versions(training_round)) == (
                version - 1,
                [version - 1] * 4,
            )
            training_round.train_patients(patients, ClinicModel.compute_loss)
            site._worker.stop()  # A restarted worker must not get the experts that have arrived meanwhile.
            assert list_versions(training_round) == [version - (it not in used_experts) for it in range(4)]
            assert training_round.submit().status == "accepted"
            assert (training_round.evaluation_version, list_versions(training_round)) == (version, [version] * 4)
    assert len(used_experts) == 2 and [it["version"] for it in cluster.run_command("metrics")["versions"]] == [0, 1]


def test_downloads_do_not_follow_the_experts_that_the_caller_names(cluster, tmp_path):
    with moefed.Site(cluster.get_site_config(0)) as client:
        assert client.sync([1]).downloaded_experts == [0, 1, 2, 3]
    options = f"--config={cluster.get_site_config(2)}", f"--output={tmp_path}/model.safetensors", "--experts=1"
    assert "changes to 4 experts" in subprocess.check_output([cluster.binary, "site", "sync", *options], text=True)
    with moefed.torch.Site(cluster.get_site_config(1), ClinicModel, working_set=[1]) as site:
        assert next(site.iterate_rounds()).working_set == {0, 1, 2, 3}


@pytest.mark.parametrize("patient_count", [2, 100])
def test_consortium_site_raises_the_error_of_every_pass_without_a_charge(start_cluster, model, patient_count):
    cluster = start_cluster(model, "--backbone=shared", "--privacy=consortium", has_floors=True)
    patients = dict.fromkeys(range(patient_count))
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        for _ in range(5):
            with pytest.raises(TypeError):
                training_round.train_patients(patients, ClinicModel.compute_loss)
            with pytest.raises(TypeError):
                training_round.evaluate_patients(patients, compute_loss_metric, {"loss": (0, 1)})
        assert take_step(site, create_patients(5)).max_epsilon == 1.6394


def test_third_failure_blocks_the_site_until_its_record_is_deleted(cluster):
    for _ in range(3):
        with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site, pytest.raises(TypeError):
            take_step(site, dict.fromkeys(range(100)))
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        with pytest.raises(moefed.InvalidInputError, match=r"delete .*failed-passes\.json"):
            take_step(site, interrupt_passes(create_patients(5), is_interrupted=True))
        (site.client.state_directory / "failed-passes.json").unlink()
        assert take_step(site, create_patients(5)).status == "accepted"


@pytest.mark.parametrize("valid_count", [0, 1])
def test_error_of_nearly_all_passes_is_raised_and_charged(cluster, valid_count):
    patients = dict.fromkeys(range(100)) | create_patients(valid_count)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        with pytest.raises(TypeError):
            training_round.train_patients(patients, ClinicModel.compute_loss)
        with pytest.raises(TypeError):
            training_round.evaluate_patients(patients, compute_loss_metric, {"loss": (0, 1)})
        training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
        # Each error costs 1/84 of the budget, and the campaign's first step 5/84 of the remainder.
        assert training_round.submit().max_epsilon == 1.9513


def test_small_site_takes_part_whether_or_not_any_pass_succeeds(cluster, caplog):
    for valid_count in 1, 0:
        patients = dict.fromkeys(range(2)) | create_patients(valid_count)
        with moefed.torch.Site(cluster.get_site_config(valid_count), ClinicModel) as site:
            assert take_step(site, patients).status == "accepted"
        assert ("failed for all 2 patients" in caplog.text) == (valid_count == 0)


def test_step_whose_base_became_stale_during_its_download_is_not_charged(cluster, monkeypatch):
    def load_slowly(*arguments, **keywords):
        load_snapshot(*arguments, **keywords)
        publish_round(cluster)
        publish_round(cluster)

    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        load_snapshot = site._session._load_snapshot
        monkeypatch.setattr(site._session, "_load_snapshot", load_slowly)
        assert "became too old" in take_step(site, create_patients(5)).next_step
        assert not (site.client.state_directory / "patient-budgets").exists()


def test_evaluation_beyond_the_metric_limit_of_its_version_is_not_charged(cluster):
    bounds = {f"class-{index}": (0, 1) for index in range(64)}
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        (training_round := next(site.iterate_rounds())).evaluate_patients(*EVALUATION)
        training_round.charges.release_charges()
        budgets = (path := site.client.state_directory / "patient-budgets").read_bytes()
        with pytest.raises(moefed.InvalidInputError, match="has 65 metrics"):
            training_round.evaluate_patients(
                dict.fromkeys(range(1000), dict.fromkeys(bounds, 0.5)), copy_metrics, bounds
            )
        training_round.charges.release_charges()
        assert path.read_bytes() == budgets


@pytest.mark.parametrize("name", ["mean error", "_error", "e" * 65, ""])
def test_invalid_metric_name_is_refused_before_any_pass(cluster, name):
    patients = interrupt_passes(dict.fromkeys(range(50)), is_interrupted=True)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        with pytest.raises(moefed.InvalidInputError, match="must have 1 to 64 characters"):
            training_round.evaluate_patients(patients, copy_metrics, {name: (0, 1)})


def test_charged_report_that_the_cluster_refuses_does_not_end_the_loop(start_cluster, model, caplog):
    with moefed.torch.Site(start_cluster(model, "--backbone=shared").get_site_config(0), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        site.report_metrics({f"class-{index}": 0 for index in range(64)}, version=0, record_count=100)
        training_round.evaluate_patients(*EVALUATION)
    assert "has 65 metrics" in caplog.text and "too old" not in caplog.text


def test_damaged_momentum_file_is_ignored(cluster, caplog):
    publish_round(cluster)
    (path,) = cluster.directory.rglob("momentum-1.npz")
    path.write_bytes(path.read_bytes()[:1000])
    publish_round(cluster)
    assert "this step has no momentum" in caplog.text


def test_step_after_an_expiry_is_charged_only_if_its_upload_can_finish(cluster, monkeypatch):
    refusal = moefed.Receipt(moefed.Status.REFUSED, "", "site-000", 0, None, moefed.RefusalReason.EXPIRED, None)
    monkeypatch.setattr(moefed.Site, "list_receipts", lambda _: [refusal])
    monkeypatch.setattr(moefed.Site, "measure_uplink", measure_uplink := Mock())
    monkeypatch.setattr(moefed.Site, "get_uplink_mbps", lambda _: 20 if measure_uplink.call_count > 1 else 1e-9)
    for expected in ("withheld", None), ("accepted", 1.6394):
        with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
            receipt = take_step(site, create_patients(5))
        assert (receipt.status, receipt.max_epsilon) == expected
