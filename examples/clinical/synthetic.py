"""Generates synthetic cases. They come from no patient and have no medical validity.

A label is a pair of findings: an opacity, which only the image shows, and an infection, which only the note describes.
Either modality alone therefore narrows the four labels to two.
"""

import csv
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from .cases import LABELS

SIDE_PIXELS = 64
OPACITY_LABELS = ("nodule", "pneumonia")
INFECTION_LABELS = ("bronchitis", "pneumonia")
INFECTION_PHRASES = ("Fever since Monday", "Productive cough", "Chills at night", "Raised CRP", "Yellow sputum")
OTHER_PHRASES = ("Routine screening", "Afebrile", "Feels well", "Preoperative check", "Annual visit")
NEUTRAL_PHRASES = ("Former smoker", "Takes a statin", "Mild hypertension", "Lives alone", "Knee surgery in the past")
MISLEADING_PHRASE_PROBABILITY = 0.1


def generate_image(generator: np.random.Generator, has_opacity: bool, noise_deviation: float) -> Image.Image:
    rows, columns = np.mgrid[:SIDE_PIXELS, :SIDE_PIXELS] / SIDE_PIXELS

    def draw_ellipse(row: float, column: float, height: float, width: float) -> NDArray[np.float64]:
        ellipse: NDArray[np.float64] = np.exp(
            -((((rows - row) / height) ** 2 + ((columns - column) / width) ** 2) ** 2)
        )
        return ellipse

    lung_columns = np.array([0.3, 0.7]) + generator.normal(0, 0.02)
    pixels = 0.7 - 0.5 * (
        draw_ellipse(0.5, lung_columns[0], 0.36, 0.15) + draw_ellipse(0.5, lung_columns[1], 0.36, 0.15)
    )
    if has_opacity:
        radius = generator.uniform(0.05, 0.09)
        opacity = draw_ellipse(generator.uniform(0.3, 0.7), generator.choice(lung_columns), radius, radius)
        pixels += generator.uniform(0.4, 0.8) * opacity
    pixels += generator.normal(0, noise_deviation, pixels.shape)
    return Image.fromarray((255 * pixels.clip(0, 1)).astype(np.uint8))


def generate_note(generator: np.random.Generator, has_infection: bool) -> str:
    phrases = list(generator.choice(NEUTRAL_PHRASES, 2, replace=False))
    for is_misleading in generator.random(3) < MISLEADING_PHRASE_PROBABILITY:
        phrases.append(generator.choice(INFECTION_PHRASES if has_infection != is_misleading else OTHER_PHRASES))
    return f"Synthetic note. Age {generator.integers(20, 90)}. {'. '.join(generator.permutation(phrases))}.\n"


def write_synthetic_site(directory: Path, site_index: int, case_count: int) -> None:
    """Write a directory that `read_cases` accepts. Each site has its own most common label and image noise."""
    generator = np.random.default_rng(site_index)
    probabilities = np.roll([0.4, 0.2, 0.2, 0.2], site_index)
    noise_deviation = generator.uniform(0.03, 0.1)
    (directory / "images").mkdir(parents=True)
    (directory / "notes").mkdir()
    rows = [(f"synthetic-{index:05}", generator.choice(LABELS, p=probabilities)) for index in range(case_count)]
    for name, label in rows:
        generate_image(generator, label in OPACITY_LABELS, noise_deviation).save(directory / "images" / f"{name}.png")
        note = generate_note(generator, label in INFECTION_LABELS)
        (directory / "notes" / f"{name}.txt").write_text(note, encoding="utf-8")
    with (directory / "labels.csv").open("w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([("case", "label"), *rows])
