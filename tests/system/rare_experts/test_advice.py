"""The status names the small sites that large ones outweigh, from the token counts alone."""

import numpy as np
import pytest

import moefed
from system.harness.local_cluster import start_local_cluster
from system.harness.models import MixtureClassifier

CLINIC, INCIDENTAL_HOSPITAL = {1: 3_000}, {0: 9_990_000, 1: 10_000}


def read_advice(token_counts, *options):
    model, options = MixtureClassifier(), ("--backbone=shared", "--privacy=public", *options)
    with start_local_cluster(model, *options, site_count=len(token_counts)) as cluster:
        for index, tokens in enumerate(token_counts):
            with moefed.Site(cluster.get_site_config(index)) as site:
                groups = site.layout.gate, *(site.layout.experts[expert] for expert in tokens)
                deltas = {part.name: np.full(part.shape, 0.01, np.float32) for group in groups for part in group.parts}
                site.submit(0, deltas, tokens)
        cluster.close_round()
        return cluster.run_command("status")["advice"]


def test_status_names_clinics_whose_expert_incidental_use_outweighs():
    [advice] = read_advice([CLINIC] * 3 + [INCIDENTAL_HOSPITAL] * 3)
    assert advice.startswith("Large sites outweigh the small sites site-000, site-001, site-002 in experts 1.")


@pytest.mark.parametrize(
    ("hospitals", "options"),
    [
        ([{0: 999_900, 1: 100}] * 3, ()),
        ([INCIDENTAL_HOSPITAL, INCIDENTAL_HOSPITAL, {0: 500_000, 1: 500_000}], ()),
        ([{0: 1_000_000}] * 3, ["--reserve=1=site-000,site-001,site-002"]),
    ],
    ids=["clinics_prevail", "hospital_shares_the_task", "reserved"],
)
def test_status_has_no_advice_if_the_clinics_are_not_drowned(hospitals, options):
    assert read_advice([CLINIC] * 3 + hospitals, *options) == []
