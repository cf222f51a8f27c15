"""The federations. Each rare task has three clinics of 150 patients, and some ordinary sites are as small.

"modality" and "classes" are those of examples/rare_expert, and are synthetic. "images" are Fashion-MNIST (Xiao, Rasul
and Vollgraf) and "text" WordNet's definitions, as experiments/private_training/features.py encodes them.
"""

from typing import NamedTuple

import numpy as np
import torch

from examples.rare_expert.dataset import CLINIC_COUNT, CLINIC_SAMPLE_COUNT, create_federation

RARE_CLASSES = {"images": [(7, 9)], "text": [(5, 10, 23)], "two_images": [(7, 9), (1, 8)], "ordinary_images": []}
RARE_CLASSES["ordinary_text"] = []


class Task(NamedTuple):
    sites: list
    """Pairs of inputs and labels. The clinics of each rare task come first, then the ordinary clinics."""
    common_test: tuple
    rare_tests: list
    hidden_width: int
    class_count: int


def create_digits(name, site_count, seed):
    scenarios = {"two_digits": ["classes", "modality"], "ordinary_digits": ["modality"]}.get(name, [name])
    federations = [create_federation(scenario, site_count, seed) for scenario in scenarios]
    rare_federations = [] if name == "ordinary_digits" else federations
    sites = [site for federation in rare_federations for site in federation.sites[:CLINIC_COUNT]]
    sites += federations[0].sites[CLINIC_COUNT:]
    tests = [federations[0].common_test, *(federation.rare_test for federation in rare_federations)]
    common_test, *rare_tests = [(test.inputs, test.labels) for test in tests]
    return Task([(site.inputs, site.labels) for site in sites], common_test, rare_tests, 16, 10)


def create_features(directory, name, site_count, seed, max_site_size):
    generator, half = np.random.default_rng(seed), CLINIC_SAMPLE_COUNT // 2
    inputs, labels = (tensor.numpy() for tensor in torch.load(f"{directory}/{name.split('_')[-1]}.pt"))
    public, test, training = np.split(generator.permutation(len(labels)), [1000, 10000])
    inputs = inputs - inputs[public].mean(0)
    inputs /= inputs[public].std()
    is_common = ~np.isin(labels, [label for classes in RARE_CLASSES[name] for label in classes])
    common_rows, site_rows = training[is_common[training]], []
    for classes in RARE_CLASSES[name]:
        rare_rows = training[np.isin(labels[training], classes)]
        for index in range(CLINIC_COUNT):
            site_rows.append(np.r_[rare_rows[index * half : (index + 1) * half], common_rows[:half]])
            common_rows = common_rows[half:]
    sizes = np.clip(generator.lognormal(7, 0.9, site_count - CLINIC_COUNT), 600, 15000)
    shares = sizes[:, None] * generator.dirichlet(np.ones(labels.max() + 1), len(sizes))
    limits = (shares.cumsum(0) / shares.sum(0)).T[labels[common_rows]]
    owners = (generator.random(len(common_rows))[:, None] > limits[:, :-1]).sum(1)
    site_rows += [common_rows[owners == site][:max_site_size] for site in range(len(sizes))]
    test_rows = [test[is_common[test]], *(test[np.isin(labels[test], classes)] for classes in RARE_CLASSES[name])]
    common_test, *rare_tests = [(inputs[rows], labels[rows]) for rows in test_rows]
    return Task([(inputs[rows], labels[rows]) for rows in site_rows], common_test, rare_tests, 32, labels.max() + 1)


def create_task(directory, name, site_count, seed, ordinary_clinic_count, max_site_size=15000):
    if name in RARE_CLASSES:
        task = create_features(directory, name, site_count, seed, max_site_size)
    else:
        task = create_digits(name, site_count, seed)
    generator, first_ordinary = np.random.default_rng([seed, 1]), CLINIC_COUNT * len(task.rare_tests)
    for index, (inputs, labels) in enumerate(task.sites[first_ordinary:]):
        size = CLINIC_SAMPLE_COUNT if index < ordinary_clinic_count else max_site_size
        rows = generator.permutation(len(labels))[:size]
        task.sites[first_ordinary + index] = inputs[rows], labels[rows]
    return task
