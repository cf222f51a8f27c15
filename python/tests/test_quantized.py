"""Quantized uploads and downloads through HTTP, the CLI, the NumPy API and the PyTorch loop."""

import json
import ssl
import subprocess
import tomllib
from functools import partial
from http.client import HTTPSConnection

import numpy as np
import pytest
import torch
from safetensors.numpy import load_file, save_file

import moefed
import moefed.torch
from plain_model import create_plain_model, export_tensors, run_training_step
from private_sites import ClinicModel, create_patients
from reference_decoder import decode_frame

HIDDEN_WIDTH = 8192
MATRIX, VECTOR = "experts.0.0.weight", "experts.0.0.bias"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(create_plain_model(0, HIDDEN_WIDTH))


def export_arrays(cluster, version):
    return {name: tensor.numpy() for name, tensor in export_tensors(cluster, version).items()}


def generate_deltas(weights):
    random = np.random.default_rng(0)
    return {name: random.normal(0, 1e-3, weights[name].shape).astype(np.float32) for name in sorted(weights)}


def assert_rounded(actual, expected, max_relative_error):
    assert 0 < np.linalg.norm(actual - expected) < max_relative_error * np.linalg.norm(expected)


def test_cli_round_is_recorded_audited_and_repeatable(cluster, tmp_path):
    def run_site_command(*arguments):
        command = [cluster.binary, "site", *arguments, f"--config={cluster.get_site_config(0)}", "--json"]
        return json.loads(subprocess.check_output(command, cwd=tmp_path))

    def sync_copy():
        run_site_command("sync", "--output=copy.safetensors", "--experts=0", "--weights-format=quantized")
        return load_file(tmp_path / "copy.safetensors")

    save_file(deltas := generate_deltas(sync_copy()), tmp_path / "deltas.safetensors")
    (tmp_path / "tokens.json").write_text('{"0": 10}')
    arguments = "--base-version=0", "--deltas=deltas.safetensors", "--tokens=tokens.json", "--encoding=quantized"
    receipt = run_site_command("submit", *arguments)
    assert (receipt["status"], receipt["encoding"]) == ("accepted", "quantized")
    assert run_site_command("submit", *arguments) == receipt
    base, published = export_arrays(cluster, 0), export_arrays(cluster, cluster.close_round())
    assert cluster.run_command("audit", "--version=1")["matches"]
    assert_rounded(published[MATRIX] - base[MATRIX], deltas[MATRIX], 0.13)
    np.testing.assert_allclose(published["gate.weight"][0], (base["gate.weight"] + deltas["gate.weight"])[0], atol=1e-7)
    copy = sync_copy()
    assert_rounded(copy[MATRIX], published[MATRIX], 0.003)
    assert np.array_equal(copy[VECTOR], published[VECTOR])
    assert np.array_equal(copy["gate.weight"], published["gate.weight"])


def fetch_body(cluster, path, feature_level=4):
    config = tomllib.loads((config_path := cluster.get_site_config(0)).read_text())
    context = ssl.create_default_context(cafile=config_path.parent / config["connection"]["ca_file"])
    connection = HTTPSConnection(config["connection"]["addresses"][0], context=context)
    headers = {"Authorization": f"Bearer {config['token']}", "moefed-feature-level": feature_level}
    connection.request("GET", path, headers=headers | {"Connection": "close"})
    return connection.getresponse().read()


def fetch_copy(cluster, version, held=None, held_query="", feature_level=4):
    """Return the first stripe of expert 0, the query that names it as held, and its encoding."""
    stripe_hash = json.loads(fetch_body(cluster, f"/v1/versions/{version}"))["experts"]["0"][0]
    body = fetch_body(cluster, f"/v1/weights/1/{stripe_hash}?format=quantized{held_query}", feature_level)
    precision = int.from_bytes(body[32:40], "little")
    return decode_frame(body[40:], held), f"&held={stripe_hash}&held_precision={precision}", body[40:]


def test_downloads_over_http_follow_the_documented_format_and_rounding(cluster):
    with moefed.Site(cluster.get_site_config(0)) as site:
        site.submit(0, generate_deltas(site.sync([0]).read_weights([0])), {0: 1})
    # The stripe holds the vector and the beginning of the matrix.
    copy, *_ = fetch_copy(cluster, cluster.close_round(), *fetch_copy(cluster, 0)[:2])
    vector, matrix = np.split(copy.view(np.float32), [HIDDEN_WIDTH])
    previous, weights = (export_arrays(cluster, version)[MATRIX].ravel()[: matrix.size] for version in (0, 1))
    step = 2 ** np.floor(np.log2(2 * abs(weights - previous).mean()))
    assert np.array_equal(matrix, np.rint(weights / step) * step)
    assert np.array_equal(vector, export_arrays(cluster, 1)[VECTOR])


def test_private_steps_and_their_versions_are_rounded_coarsely_for_callers_of_each_level(start_cluster):
    cluster = start_cluster((create_model := partial(ClinicModel, hidden_width=HIDDEN_WIDTH))(), "--backbone=shared")
    policy, (held, held_query, _) = moefed.torch.UploadPolicy(encoding="quantized"), fetch_copy(cluster, 0)
    with moefed.torch.Site(cluster.get_site_config(0), create_model, policy, weights_format="quantized") as site:
        for _ in range(2):
            (training_round := next(site.iterate_rounds())).train_patients(
                create_patients(60), ClinicModel.compute_loss
            )
            receipt, version = training_round.submit(), cluster.close_round()
            old_copy, _, old_encoded = fetch_copy(cluster, version, held, held_query)
            held, held_query, encoded = fetch_copy(cluster, version, held, held_query, feature_level=5)
            assert (old_encoded[1], encoded[1]) == (7, 9)
            assert np.array_equal(held, old_copy)
    assert 8 * training_round.upload.encoded_bytes < 1.7 * 13 * HIDDEN_WIDTH * len(receipt.selection.tokens)
    assert cluster.run_command("audit", "--version=2")["matches"]
    matrix = held.view(np.float32)[HIDDEN_WIDTH:]
    previous, weights = (export_arrays(cluster, version)[MATRIX].ravel()[: matrix.size] for version in (1, 2))
    step = 2 ** np.floor(np.log2(6 * abs(weights - previous).mean()))
    assert np.array_equal(matrix, np.rint(weights / step) * step)
    cluster.run_command("model", "revert", "--version=0")
    copy, *_ = fetch_copy(cluster, 3, held, held_query, feature_level=5)
    assert np.array_equal(copy, fetch_copy(cluster, 0)[0])


def test_lost_cache_file_is_replaced_by_the_same_copy_after_the_last_update_is_released(cluster):
    with moefed.Site(cluster.get_site_config(0), weights_format="quantized") as site:
        copies = []
        for version, expert in enumerate([0, 0, 1, 1, 1, 1]):
            deltas = generate_deltas(site.sync([0, 1], min_version=version).read_weights([expert]))
            assert site.submit(version, deltas, {expert: 1}, encoding="quantized").encoding == "quantized"
            snapshot = site.sync([0], min_version=cluster.close_round())
            assert (0 in snapshot.downloaded_experts) == (expert == 0)
            copies.append(snapshot.read_expert(0)[MATRIX])
        for path in (site.state_directory / "cache-1").iterdir():
            path.unlink(missing_ok=True)
        assert np.array_equal(snapshot.read_expert(0)[MATRIX], copies[1])
        with moefed.Site(cluster.get_site_config(1), weights_format="quantized") as new_site:
            assert_rounded(copies[1], new_site.sync([0]).read_expert(0)[MATRIX], 0.003)

        exact = site.sync([0], weights_format="f32").read_expert(0)
        assert np.array_equal(exact[MATRIX], export_arrays(cluster, 6)[MATRIX])
        with pytest.raises(moefed.InvalidInputError, match="a later sync selected 'f32'"):
            snapshot.read_expert(0)
        assert site.sync([0]).downloaded_bytes == 0


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_delta_is_trained_minus_the_held_copy_while_the_encodings_change(cluster, dtype):
    model = create_plain_model(1, HIDDEN_WIDTH).to(dtype)
    choices = [("quantized", "quantized"), ("lossless", "quantized"), ("quantized", "f32"), ("lossless", "quantized")]
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        rounds = site.iterate_rounds()
        for version, (encoding, weights_format) in enumerate(choices):
            site.set_encodings(encoding=encoding, weights_format=weights_format)
            training_round, base = next(rounds), export_tensors(cluster, version)[MATRIX]
            held = model.state_dict()[MATRIX].clone()
            assert torch.equal(held, base.to(dtype)) == (weights_format == "f32")
            run_training_step(model, [0, 0, 1, 0])
            delta = model.state_dict()[MATRIX].float() - held.float()
            assert training_round.submit().encoding == encoding
            published = export_tensors(cluster, cluster.close_round())[MATRIX]
            if encoding == "lossless":
                torch.testing.assert_close(published, base + delta, rtol=2e-7, atol=1e-9)
            else:
                assert ((published - base) * delta).sum() / delta.square().sum() == pytest.approx(1, abs=0.004)
                assert_rounded(published - base, delta, 0.15)
        site.load_latest(len(choices))
        assert torch.equal(model.state_dict()[MATRIX], published.to(dtype))


def test_floors_withhold_an_expert_and_its_carried_progress_is_quantized_once(start_cluster):
    cluster = start_cluster(model := create_plain_model(0, 256), has_floors=True)
    policy, deltas = moefed.torch.UploadPolicy(encoding="quantized"), []
    with moefed.torch.Site(cluster.get_site_config(0), model, policy, weights_format="quantized") as site:
        for record_count, training_round in zip([63, 1], site.iterate_rounds(2), strict=True):
            held, choices = model.state_dict()[MATRIX].clone(), [0] * record_count + [1] * 64
            training_round.add_records([f"{record_count}-{index}" for index in range(len(choices))])
            run_training_step(model, choices)
            deltas.append(model.state_dict()[MATRIX] - held)
            assert (0 in training_round.submit().withheld_experts) == (record_count == 63)
            cluster.close_round()
    initial, first, second = (export_tensors(cluster, version) for version in range(3))
    assert torch.equal(first[MATRIX], initial[MATRIX])
    assert torch.equal(first["gate.weight"][0], initial["gate.weight"][0])
    # The carry store may shorten the sum, so only the directions are compared.
    assert_rounded(*(update / update.norm() for update in (second[MATRIX] - first[MATRIX], sum(deltas))), 0.15)


def test_quantized_outlier_is_refused_with_its_magnitude(start_cluster):
    cluster = start_cluster(create_plain_model(0, HIDDEN_WIDTH), site_count=6)
    for site_index, scale in enumerate([1, 1, 1, 1, 1, 1000]):
        with moefed.Site(cluster.get_site_config(site_index)) as site:
            deltas = {name: scale * it for name, it in generate_deltas(site.sync([0]).read_weights([0])).items()}
            receipt = site.submit(0, deltas, {0: 1}, encoding="quantized")
    assert (receipt.outlier.value, receipt.outlier.reference) == pytest.approx((1, 1e-3), rel=0.02)


def test_copy_after_a_revert_is_as_fine_as_that_of_the_original_version(cluster):
    with moefed.Site(cluster.get_site_config(0), weights_format="quantized") as site:
        weights = site.sync().read_weights([0])
        site.submit(0, {name: 1000 * delta for name, delta in generate_deltas(weights).items()}, {0: 10})
        cluster.close_round()
        assert not np.allclose(site.sync(min_version=1).read_weights([0])[MATRIX], weights[MATRIX])
        cluster.run_command("model", "revert", "--version=0")
        np.testing.assert_array_equal(site.sync(min_version=2).read_weights([0])[MATRIX], weights[MATRIX])
