"""Clipping and noise, as the cluster receives them."""

import numpy as np
import pytest
import torch

import moefed
import moefed.torch
from plain_model import create_plain_model, export_tensors, run_training_step


@pytest.mark.parametrize("arguments", [(0,), (float("nan"),), (1, -1)])
def test_invalid_parameters_are_refused(arguments):
    with pytest.raises(moefed.InvalidInputError):
        moefed.Privacy(*arguments)


def publish_delta(cluster):
    """Close the round, and return its change to every parameter."""
    version = cluster.close_round()
    base, merged = export_tensors(cluster, version - 1), export_tensors(cluster, version)
    return torch.cat([(merged[name] - base[name]).flatten() for name in sorted(base)]).numpy()


def submit_constant(cluster, value, privacy):
    with moefed.Site(cluster.get_site_config(0)) as site:
        snapshot = site.sync()
        deltas = {name: np.full_like(array, value) for name, array in snapshot.read_weights(range(6)).items()}
        site.submit(snapshot.version, deltas, dict.fromkeys(range(6), 1), privacy=privacy)
    assert all((delta == value).all() for delta in deltas.values())
    return publish_delta(cluster)


def test_clipping_is_joint_and_leaves_a_small_submission_unchanged(cluster):
    clipped = submit_constant(cluster, 1, moefed.Privacy(clip_norm=0.5))
    np.testing.assert_allclose(clipped, 0.5 / np.sqrt(clipped.size), rtol=1e-4)
    np.testing.assert_allclose(submit_constant(cluster, 1, moefed.Privacy(clip_norm=50)), 1, rtol=1e-4)


def test_noise_has_the_stated_deviation_and_repeats_in_no_round_or_expert(start_cluster):
    cluster = start_cluster(create_plain_model(seed=0, hidden_width=4096))
    privacy = moefed.Privacy(clip_norm=0.5, noise_multiplier=4)
    first, second = (submit_constant(cluster, 0, privacy) for _ in range(2))
    expert_size = 17 * 4096 + 8
    # Every tolerance exceeds 12 standard errors.
    assert first.std() == pytest.approx(2, rel=0.02)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.02
    assert abs(np.corrcoef(first[:expert_size], first[expert_size : 2 * expert_size])[0, 1]) < 0.05


def test_training_loop_clips(cluster, model):
    policy = moefed.torch.UploadPolicy(privacy=moefed.Privacy(0.01))
    with moefed.torch.Site(cluster.get_site_config(0), model, policy) as site:
        for training_round in site.iterate_rounds(1):
            run_training_step(model, list(range(6)))
            training_round.submit()
    assert np.linalg.norm(publish_delta(cluster)) == pytest.approx(0.01, rel=1e-3)
