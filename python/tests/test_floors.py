"""What the privacy floors withhold, carry and log, through the PyTorch loop, the NumPy API and the CLI."""

import itertools
import json
import re
import subprocess

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file
from torch import nn

import moefed
import moefed.torch
from moefed.carry import Progress
from plain_model import WIDTH, PlainModel, export_tensors

SHARED = {"stem": "all_rows", "": "all_rows"}


class SharedModel(PlainModel):
    def __init__(self):
        super().__init__(hidden_width=16)
        self.stem, self.scale = nn.BatchNorm1d(WIDTH), nn.Parameter(torch.ones(WIDTH))

    def forward(self, tokens, choices):
        return super().forward(self.stem(tokens), choices) * self.scale


@pytest.fixture
def cluster(start_cluster):
    torch.manual_seed(0)
    return start_cluster(SharedModel(), "--backbone=shared", has_floors=True)


def run_site_command(cluster, *arguments, expected_status=0):
    command = [cluster.binary, "site", *map(str, arguments), f"--config={cluster.get_site_config(0)}"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return result.stderr if expected_status else result.stdout


def train_round(cluster, patients_by_expert, learning_rate=1):
    """Take one step with a new model and a new `Site`, as after a restart. Return the receipt and the local deltas."""
    pairs = [(expert, patient) for expert, patients in patients_by_expert.items() for patient in patients]
    with moefed.torch.Site(cluster.get_site_config(0), model := SharedModel(), shared=SHARED) as site:
        training_round = next(site.iterate_rounds())
        base = {name: tensor.clone() for name, tensor in model.state_dict().items()}
        training_round.add_records([f"patient-{patient}" for _, patient in pairs])
        output = model(torch.randn(len(pairs), WIDTH), torch.tensor([expert for expert, _ in pairs]))
        (output - 1).square().mean().backward()
        torch.optim.SGD(model.parameters(), lr=learning_rate).step()
        return training_round.submit(), {name: tensor - base[name] for name, tensor in model.state_dict().items()}


def publish_deltas(cluster):
    version = cluster.close_round()
    base, published = export_tensors(cluster, version - 1), export_tensors(cluster, version)
    return {name: published[name] - base[name] for name in base}


def test_withheld_progress_survives_restarts_and_is_sent_once_with_one_rounds_tokens(cluster):
    first_receipt, first = train_round(cluster, {1: range(50)})
    second_receipt, second = train_round(cluster, {1: range(30, 63)})
    assert (first_receipt.status, second_receipt.status) == ("withheld", "withheld")
    assert (second_receipt.withheld_experts, second_receipt.selection.carried_tokens) == (
        {1: "63 of 64 records"},
        {1: 83},
    )

    receipt, third = train_round(cluster, {1: range(24, 64)})
    assert (receipt.status, receipt.selection.tokens) == ("accepted", {1: 40})
    scales = receipt.selection.carry_scales
    assert min(scales.values()) > 0
    published = publish_deltas(cluster)
    for name, key in {
        "experts.1.0.weight": 1,
        "stem.weight": "stem",
        "scale": "shared tensors",
        "gate.weight": 1,
    }.items():
        row = 1 if name == "gate.weight" else ...
        torch.testing.assert_close(published[name][row], scales[key] * (first[name] + second[name] + third[name])[row])
    assert not published["stem.running_mean"].any(), "the running mean is of this round's 40 patients"

    receipt, fourth = train_round(cluster, {0: range(64), 1: [5]})
    assert (receipt.selection.tokens, receipt.withheld_experts) == ({0: 64}, {1: "1 of 64 records"})
    published = publish_deltas(cluster)
    for name in ("experts.0.0.weight", "stem.weight", "stem.running_mean", "scale"):
        torch.testing.assert_close(published[name], fourth[name])
    assert not published["experts.1.0.weight"].any()

    log = run_site_command(cluster, "log")
    for text in ("nothing was sent", "withheld  stem: 63 of 64", "expert 1: 40 tokens of at least 64", "accepted"):
        assert text in log
    paths = [path for path in cluster.directory.rglob("*") if path.is_file() and "nodes" not in path.parts]
    assert not any(b"patient-" in path.read_bytes() for path in paths)


@pytest.mark.parametrize("is_base_changed", [False, True])
def test_small_last_round_shrinks_carried_progress_only_if_its_weights_have_changed(cluster, is_base_changed):
    _, first = train_round(cluster, {1: range(60)})
    if is_base_changed:
        with moefed.Site(cluster.get_site_config(1)) as site:
            site.submit(
                0,
                {
                    name: it.numpy()
                    for name, it in first.items()
                    if it.is_floating_point() and not re.match(r"experts\.[^1]", name)
                },
                {1: 64},
                records={1: 64},
            )
        cluster.close_round()
    receipt, _ = train_round(cluster, {1: range(60, 68)}, learning_rate=0.001)
    scale = 0 if is_base_changed else 1
    assert receipt.selection.carry_scales.get(1, 1) == pytest.approx(scale, abs=0.01)
    assert receipt.selection.carry_scales.get("shared tensors", 1) == pytest.approx(scale, abs=0.01)
    assert receipt.selection.tokens == {1: 8}


def test_rounds_that_converge_on_the_same_patients_publish_one_rounds_norm(cluster):
    rounds = [train_round(cluster, {1: [*range(patient_count)] * 16}) for patient_count in (62, 63, 64)]
    assert rounds[-1][0].selection.carry_scales == pytest.approx(
        {1: 1 / 3, "stem": 1 / 3, "shared tensors": 1 / 3}, rel=0.2
    )
    name = "experts.1.0.weight"
    expected = rounds[-1][0].selection.carry_scales[1] * sum(deltas[name] for _, deltas in rounds)
    torch.testing.assert_close(publish_deltas(cluster)[name], expected)


def test_revert_discards_only_the_progress_from_before_it(cluster):
    train_round(cluster, {0: range(64), 1: range(40)})
    cluster.close_round()
    cluster.run_command("model", "revert", "--version=0")
    assert train_round(cluster, {1: range(40, 80)})[0].selection.carried_tokens == {1: 40}
    assert train_round(cluster, {1: range(80, 110)})[0].selection.tokens == {1: 30}


def test_shared_tensors_wait_while_a_carried_expert_is_sent(cluster):
    train_round(cluster, {0: range(64), 1: range(62)})
    cluster.close_round()
    receipt, second = train_round(cluster, {1: [100, 101]})
    published = publish_deltas(cluster)
    assert receipt.selection.tokens == {1: 2} and not published["scale"].any() and not published["stem.bias"].any()
    receipt, third = train_round(cluster, {0: range(64)})
    scale = receipt.selection.carry_scales["shared tensors"]
    assert scale > 0
    torch.testing.assert_close(publish_deltas(cluster)["scale"], scale * (second["scale"] + third["scale"]))


def test_shared_progress_above_the_floors_waits_until_an_expert_can_be_sent(cluster):
    rounds = [train_round(cluster, it) for it in ({0: range(40)}, {1: range(40, 80)}, {0: range(80, 110)})]
    assert [receipt.status for receipt, _ in rounds] == ["withheld", "withheld", "accepted"]
    scale = rounds[-1][0].selection.carry_scales["shared tensors"]
    assert scale > 0
    torch.testing.assert_close(publish_deltas(cluster)["scale"], scale * sum(deltas["scale"] for _, deltas in rounds))


def test_records_that_changed_nothing_do_not_release_a_carried_record(cluster):
    train_round(cluster, {1: [0, 0]})
    for patients in (range(64), range(1, 63)):
        receipt, _ = train_round(cluster, {1: patients}, learning_rate=0)
        assert (receipt.status, receipt.selection.carried_tokens) == ("withheld", {1: 2})
    assert train_round(cluster, {1: [70, 71]})[0].withheld_experts == {1: "3 of 64 records"}
    assert "stem: 3 of 64 records" in run_site_command(cluster, "log")


def test_diverged_round_is_not_carried_into_later_submissions(cluster):
    train_round(cluster, {1: range(20)})
    assert train_round(cluster, {1: range(20, 40)}, learning_rate=1e9)[0].status == "skipped"
    receipt, _ = train_round(cluster, {1: range(40, 90)})
    assert (receipt.status, receipt.selection.tokens) == ("accepted", {1: 50})


def test_many_rounds_on_the_same_patients_are_sent_at_the_size_of_one_round(cluster):
    rounds = [train_round(cluster, {1: range(count)}) for count in [63] * 15 + [64]]
    assert rounds[-1][0].selection.tokens == {1: 64}
    published = publish_deltas(cluster)["experts.1.2.bias"]
    assert published.norm() == pytest.approx(rounds[-1][1]["experts.1.2.bias"].norm(), rel=0.5)


@pytest.mark.parametrize(
    ("patients_by_expert", "can_reserve"), [({1: range(60)}, False), ({0: range(40), 1: range(40, 100)}, True)]
)
def test_site_whose_data_cannot_meet_the_floors_is_told_and_stops_writing(
    cluster, caplog, patients_by_expert, can_reserve
):
    first_receipt, _ = train_round(cluster, patients_by_expert)
    paths = set(cluster.directory.rglob("carry/*.npz"))
    receipt, _ = train_round(cluster, patients_by_expert)
    assert paths and paths == set(cluster.directory.rglob("carry/*.npz"))
    assert receipt.selection.omitted_tokens == receipt.selection.carried_tokens
    assert "expert 1, has 60 of 64 records" in receipt.next_step == first_receipt.next_step
    assert ("may or may not meet the floors" if can_reserve else "only 60 records") in receipt.next_step
    assert not re.search("never|Train on more", receipt.next_step)
    assert '"differential"' in receipt.next_step in caplog.text
    assert ("--sites site-000" in receipt.next_step) == can_reserve


def test_site_that_lowers_the_position_floor_as_told_after_its_first_pass_contributes(start_cluster):
    def train_pass():
        with moefed.torch.Site(cluster.get_site_config(0), model := PlainModel(16)) as site:
            training_round = next(site.iterate_rounds())
            for rows in training_round.iterate_batches(range(100), range(100), batch_size=50):
                model.zero_grad()
                model(torch.randn(len(rows), 3, WIDTH), torch.zeros(len(rows), 3)).square().mean().backward()
                torch.optim.SGD(model.parameters(), lr=1).step()
            return training_round.submit()

    cluster = start_cluster(PlainModel(16), has_floors=True)
    kit = cluster.get_site_config(0).read_text()
    cluster.get_site_config(0).write_text(kit + "min_positions_per_width = 100\n")
    assert "Lower min_positions_per_width under [privacy] in the kit to 37." in train_pass().next_step
    cluster.get_site_config(0).write_text(kit + "min_positions_per_width = 37\n")
    assert train_pass().status == "accepted"


class MultimodalModel(PlainModel):
    def __init__(self):
        super().__init__(hidden_width=16)
        self.image_encoder = nn.Sequential(nn.Conv1d(WIDTH, WIDTH, 1), nn.BatchNorm1d(WIDTH))

    def forward(self, tokens, images):
        """The first rows have an image each."""
        features = nn.functional.pad(self.image_encoder(images)[..., 0], (0, 0, 0, len(tokens) - len(images)))
        return super().forward(tokens + features, torch.zeros(len(tokens)))


@pytest.mark.parametrize("is_frozen", [False, True])
def test_rare_branch_leaks_neither_through_momentum_nor_through_the_statistics_of_a_frozen_module(
    start_cluster, is_frozen
):
    cluster = start_cluster(model := MultimodalModel(), "--backbone=shared", has_floors=True)
    model.image_encoder.requires_grad_(not is_frozen)
    optimizer = torch.optim.SGD(model.parameters(), lr=1, momentum=0.9)
    with moefed.torch.Site(cluster.get_site_config(0), model, shared={"image_encoder": "named_rows"}) as site:
        for image_count, training_round in zip([1, 0], site.iterate_rounds(2), strict=True):
            training_round.add_records(range(64), rows={"image_encoder": torch.arange(64) < image_count})
            optimizer.zero_grad()
            model(torch.randn(64, WIDTH), torch.randn(image_count, WIDTH, 4)).square().mean().backward()
            optimizer.step()
            assert training_round.submit().status == "accepted"
            changed_names = [name for name, delta in publish_deltas(cluster).items() if delta.any()]
            assert changed_names and not [name for name in changed_names if name.startswith("image_encoder")]


def test_deltas_above_the_floors_are_unchanged(cluster):
    _, deltas = train_round(cluster, {expert: range(64) for expert in range(6)})
    for name, delta in publish_deltas(cluster).items():
        if delta.is_floating_point():
            torch.testing.assert_close(delta, deltas[name])


def test_floor_in_the_kit_applies_and_survives_a_rotation(cluster):
    with cluster.get_site_config(0).open("a") as kit:
        kit.write("min_records = 100\n")
    command = [cluster.binary, "account", "rotate-token", "site-000", f"--config={cluster.admin_config}"]
    subprocess.run(command, check=True)
    assert train_round(cluster, {2: range(99)})[0].withheld_experts == {2: "99 of 100 records"}


@pytest.mark.parametrize("interface", ["numpy", "cli"])
def test_record_counts_apply_the_floors_to_the_callers_deltas(cluster, tmp_path, interface):
    with moefed.Site(cluster.get_site_config(0)) as site:
        deltas = {name: np.full_like(array, 0.5) for name, array in site.sync().read_weights(range(3)).items()}
    tokens = {0: 900, 1: 900, 2: 900}

    def submit(records):
        if interface == "numpy":
            records = {key: moefed.RecordCount(**it) if isinstance(it, dict) else it for key, it in records.items()}
            with moefed.Site(cluster.get_site_config(0)) as site:
                receipt = site.submit(0, deltas, tokens, records=records)
            return receipt.status, sorted(receipt.withheld_experts.values())
        save_file(deltas, tmp_path / "deltas")
        (tmp_path / "tokens").write_text(json.dumps(tokens))
        (tmp_path / "records").write_text(json.dumps(records) + "\r\n", encoding="utf-8-sig")
        options = [f"--{name}={tmp_path / name}" for name in ("deltas", "tokens", "records")]
        if 2 not in records:
            raise moefed.InvalidInputError(
                run_site_command(cluster, "submit", "--base-version=0", *options, expected_status=2)
            )
        output = json.loads(run_site_command(cluster, "submit", "--base-version=0", "--json", *options))
        return output["status"], sorted(output["withheld"]["experts"].values())

    with pytest.raises(moefed.InvalidInputError, match="expert 2 has a token count but no record count"):
        submit({0: 64, 1: 64})
    assert submit(dict.fromkeys(tokens, 63)) == ("withheld", ["63 of 64 records"] * 3)
    with (site.state_directory / "privacy-log.jsonl").open("a") as log:
        log.write('{"unix_ms": 17')  # As after a crash during an append.
    for _ in range(2):
        records = {0: 64, 1: 3, 2: {"records": 64, "positions": 63}, "shared": 10}
        assert submit(records) == ("accepted", ["3 of 64 records", "63 of 64 positions"])
    changed_names = {name for name, delta in publish_deltas(cluster).items() if delta.any()}
    assert changed_names == {name for name in deltas if name.startswith(("experts.0.", "gate."))}
    cluster.run_command("audit", "--version=1", f"--export={tmp_path / 'audit'}")
    uploaded_gate = np.fromfile(tmp_path / "audit/stripe-0.f32", "<f4")
    assert np.count_nonzero(uploaded_gate == 0.5) == WIDTH + 1, "only expert 0's router row may leave the site"
    entries = json.loads(run_site_command(cluster, "log", "--json"))["entries"]
    assert [entry["tokens"] for entry in entries] == [{}, {"0": 900}]


def test_full_log_replaces_its_older_half_by_totals(cluster):
    train_round(cluster, {0: range(64), 1: range(5)})
    [path] = cluster.directory.rglob("privacy-log.jsonl")
    first_entry, nonces = json.loads(path.read_bytes()), itertools.count()
    for line_count in (32, 16):
        cluster.close_round()
        with path.open("ab") as log:
            # Lines with the same nonce are retries of one submission.
            for nonce in itertools.islice(nonces, line_count):
                log.write(json.dumps(first_entry | {"nonce": nonce}).encode().ljust(4 << 20) + b"\n")
        train_round(cluster, {2: range(64)})
        assert 64 << 20 <= path.stat().st_size < 72 << 20
    log = json.loads(run_site_command(cluster, "log", "--json"))
    count = log["summary"]["entry_count"]
    assert count + len(log["entries"]) == 3 + 32 + 16
    sent_count = 1 + 32 + 16 - sum("0" in entry["tokens"] for entry in log["entries"])
    expected = f"expert 0: withheld 0 times, sent {sent_count} times (0 without floors), {64 * sent_count} tokens"
    assert expected in run_site_command(cluster, "log")


def test_patient_who_is_mixed_with_new_partners_in_each_round_counts_once(cluster):
    for round_index, expected_count in enumerate([2, 3, 4]):
        with moefed.torch.Site(cluster.get_site_config(0), model := SharedModel(), shared=SHARED) as site:
            training_round, first_id = next(site.iterate_rounds()), 100 * (round_index + 1)
            training_round.add_records(range(first_id, first_id + 70), [0] * 69 + [first_id + 70])
            model(torch.randn(70, WIDTH), torch.ones(70)).square().mean().backward()
            torch.optim.SGD(model.parameters(), lr=0.1).step()
            assert training_round.submit().withheld_experts == {1: f"{expected_count} of 64 records"}


def test_small_last_round_keeps_carried_progress_after_a_negligible_change_of_its_weights(cluster):
    train_round(cluster, {1: range(60)})
    with moefed.Site(cluster.get_site_config(1)) as site:
        deltas = {name: np.full_like(it, 1e-6) for name, it in site.sync().read_weights([1]).items()}
        site.submit(0, deltas, {1: 64}, records={1: 64})
    cluster.close_round()
    receipt, _ = train_round(cluster, {1: range(60, 68)}, learning_rate=0.001)
    assert receipt.selection.carry_scales.get(1, 1) == pytest.approx(1, abs=0.01)


class ImageModel(PlainModel):
    def __init__(self):
        super().__init__(hidden_width=16)
        self.stem = nn.Linear(WIDTH, WIDTH)

    def forward(self, tokens, choices, images):
        return super().forward(tokens + self.stem(images), choices)


@pytest.mark.parametrize(("marker", "expected_count"), [({}, 1), ({"has_data": np.zeros(0, np.int64)}, 41)])
def test_carried_records_of_an_earlier_release_count_unless_they_may_be_placeholders(
    start_cluster, marker, expected_count
):
    cluster = start_cluster(model := ImageModel(), "--backbone=shared", has_floors=True)
    with moefed.torch.Site(cluster.get_site_config(0), model, shared={"stem": "named_rows"}) as site:
        progress = Progress({"stem.bias": np.ones(WIDTH, np.float32)}, 40, {"records": np.arange(40), **marker})
        site._session.carry.write_progress([("stem", progress)])
        training_round, has_image = next(site.iterate_rounds()), torch.arange(64) == 0
        training_round.add_records(range(64), rows={"stem": has_image})
        images = torch.randn(64, WIDTH) * has_image[:, None]
        model(torch.randn(64, WIDTH), torch.ones(64, dtype=torch.long), images).square().mean().backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        receipt = training_round.submit()
    assert (receipt.status, receipt.withheld_tensors["stem"]) == ("accepted", f"{expected_count} of 64 records")


def train_positions(cluster, patients, positions):
    """Each patient has 4 tokens for expert 0, of which `positions` reach the loss."""
    with moefed.torch.Site(cluster.get_site_config(0), model := PlainModel(16)) as site:
        training_round = next(site.iterate_rounds())
        training_round.add_records(patients)
        output = model(torch.randn(len(patients), 4, WIDTH), torch.zeros(len(patients), 4))
        output[:, positions].square().mean().backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        return training_round.submit()


@pytest.fixture
def position_cluster(start_cluster):
    cluster = start_cluster(PlainModel(16), has_floors=True)
    with cluster.get_site_config(0).open("a") as kit:
        kit.write("min_positions_per_width = 20\n")
    return cluster


@pytest.mark.parametrize(("positions", "expected"), [([0], {}), ([3], {}), ([0, 1], {0: "128 of 160 positions"})])
def test_layer_in_which_one_token_of_each_row_has_a_gradient_needs_only_records(position_cluster, positions, expected):
    assert train_positions(position_cluster, range(64), positions).withheld_experts == expected


def test_round_of_single_tokens_neither_releases_nor_waits_for_carried_positions(position_cluster, caplog):
    assert train_positions(position_cluster, range(10), [0, 1]).selection.carried_tokens == {0: 20}
    receipt = train_positions(position_cluster, range(100, 164), [0])
    assert (receipt.status, receipt.selection.carry_scales) == ("accepted", {})
    assert "discarding the carried progress of 0" in caplog.text


def test_progress_that_an_earlier_release_carried_for_single_tokens_is_sent(position_cluster):
    carried = np.full(WIDTH, 0.01, np.float32)
    with moefed.torch.Site(position_cluster.get_site_config(0), PlainModel(16)) as site:
        record_sets = {"records": np.arange(40), "positions": np.arange(40)}
        site._session.carry.write_progress([(0, Progress({"experts.0.2.bias": carried}, 160, record_sets))])
    assert train_positions(position_cluster, range(10), [0]).withheld_experts == {0: "50 of 64 records"}
    with moefed.torch.Site(position_cluster.get_site_config(0), PlainModel(16)) as site:
        assert site._session.carry.get_token_counts() == {0: 170}
    receipt = train_positions(position_cluster, range(10, 24), [0])
    assert (receipt.status, receipt.selection.carried_tokens) == ("accepted", {})
