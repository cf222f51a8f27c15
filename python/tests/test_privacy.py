"""Clipping and noise, alone and as the cluster receives them."""

import numpy as np
import pytest
import torch

import moefed
import moefed.torch
from plain_model import export_tensors, run_training_step


def test_clipping_is_joint_and_leaves_a_small_submission_unchanged():
    deltas = [np.array([3], np.float32), np.array(4, np.float32)]
    moefed.Privacy(clip_norm=5.5).apply_in_place(deltas)
    assert [delta.item() for delta in deltas] == [3, 4]
    moefed.Privacy(clip_norm=2.5).apply_in_place(deltas)
    assert [delta.item() for delta in deltas] == [1.5, 2]


def test_noise_has_the_stated_deviation_and_never_repeats():
    first, second = np.zeros((2, 1_500_000), np.float32)
    for delta in (first, second):
        moefed.Privacy(clip_norm=0.5, noise_multiplier=4).apply_in_place([delta])
    # Both tolerances exceed 12 standard errors.
    assert first.std() == pytest.approx(2, rel=0.01)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.01


@pytest.mark.parametrize("arguments", [(0,), (float("nan"),), (1, -1)])
def test_invalid_parameters_are_refused(arguments):
    with pytest.raises(moefed.InvalidInputError):
        moefed.Privacy(*arguments)


def compute_published_norm(cluster):
    base, merged = export_tensors(cluster, 0), export_tensors(cluster, cluster.close_round())
    return torch.cat([(merged[name] - base[name]).flatten() for name in base]).norm().item()


def test_numpy_api_clips_a_copy(cluster):
    with moefed.Site(cluster.get_site_config(0)) as site:
        deltas = {name: np.ones_like(array) for name, array in site.sync().read_weights(range(6)).items()}
        site.submit(0, deltas, dict.fromkeys(range(6), 1), privacy=moefed.Privacy(0.5))
    assert all((delta == 1).all() for delta in deltas.values())
    assert compute_published_norm(cluster) == pytest.approx(0.5, rel=1e-4)


def test_training_loop_clips(cluster, model):
    policy = moefed.torch.UploadPolicy(privacy=moefed.Privacy(0.01))
    with moefed.torch.Site(cluster.get_site_config(0), model, policy) as site:
        for training_round in site.iterate_rounds(1):
            run_training_step(model, list(range(6)))
            training_round.submit()
    assert compute_published_norm(cluster) == pytest.approx(0.01, rel=1e-3)
