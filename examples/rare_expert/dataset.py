"""A synthetic federation built from scikit-learn's packaged handwritten digits (Alpaydin and Kaynak, UCI, CC BY 4.0).

A modality is a fixed permutation of the 64 pixels. Large sites hold one or two of eight common modalities. Three small
clinics hold what nobody else has: a ninth modality, or the digits 8 and 9 of a common one.
"""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray
from sklearn.datasets import load_digits  # type: ignore[import-untyped]

Floats = NDArray[np.float32]
Integers = NDArray[np.int64]
Scenario = Literal["modality", "classes"]

COMMON_MODALITY_COUNT = 8
CLINIC_COUNT = 3
CLINIC_SAMPLE_COUNT = 150
FIRST_RARE_CLASS = 8
TEST_IMAGE_COUNT = 540
PIXEL_NOISE = 0.15


@dataclass(frozen=True)
class Samples:
    inputs: Floats
    labels: Integers


@dataclass(frozen=True)
class Federation:
    sites: list[Samples]
    """The first CLINIC_COUNT sites are the clinics."""
    common_test: Samples
    rare_test: Samples


def concatenate_samples(parts: list[Samples]) -> Samples:
    return Samples(np.concatenate([part.inputs for part in parts]), np.concatenate([part.labels for part in parts]))


def create_federation(scenario: Scenario, site_count: int, seed: int) -> Federation:
    generator = np.random.default_rng([seed, 0])
    pixels, labels = load_digits(return_X_y=True)
    images = ((pixels - pixels.mean()) / pixels.std()).astype(np.float32)
    test_pool, training_pool = np.split(generator.permutation(len(labels)), [TEST_IMAGE_COUNT])
    permutations = [generator.permutation(images.shape[1]) for _ in range(COMMON_MODALITY_COUNT + 1)]
    rare_modality = COMMON_MODALITY_COUNT if scenario == "modality" else 0

    def select_images(pool: Integers, modality: int, is_rare: bool) -> Samples:
        if scenario == "classes" and modality == rare_modality:
            pool = pool[(labels[pool] >= FIRST_RARE_CLASS) == is_rare]
        return Samples(images[pool][:, permutations[modality]], labels[pool])

    def draw_samples(modality: int, sample_count: int, is_rare: bool = False) -> Samples:
        pool = select_images(training_pool, modality, is_rare)
        rows = generator.integers(len(pool.labels), size=sample_count)
        noise = generator.standard_normal((sample_count, images.shape[1]), dtype=np.float32)
        return Samples(pool.inputs[rows] + PIXEL_NOISE * noise, pool.labels[rows])

    sites = [
        concatenate_samples(
            [draw_samples(rare_modality, CLINIC_SAMPLE_COUNT // 2, is_rare) for is_rare in (True, False)]
        )
        for _ in range(CLINIC_COUNT)
    ]
    for site_index in range(CLINIC_COUNT, site_count):
        sample_count = int(np.clip(1500 * generator.lognormal(sigma=0.6), 600, 5000))
        modalities = {site_index % COMMON_MODALITY_COUNT, int(generator.integers(COMMON_MODALITY_COUNT))}
        parts = [draw_samples(modality, sample_count // len(modalities)) for modality in sorted(modalities)]
        sites.append(concatenate_samples(parts))
    common_parts = [select_images(test_pool, modality, is_rare=False) for modality in range(COMMON_MODALITY_COUNT)]
    return Federation(sites, concatenate_samples(common_parts), select_images(test_pool, rare_modality, is_rare=True))
