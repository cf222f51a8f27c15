"""SF1: an expert that one patient trained is published, because NumPy mixes pairs of rows in batches of four or six.

The control uses batches of eight, in which the same models are refused.
"""

import harness
import numpy as np
import torch
from rare_expert import RareExpertClassifier, create_rare_cohort
from torch.nn.functional import cross_entropy

import moefed.torch


class MixupClassifier(RareExpertClassifier):
    def __init__(self, partner_rows):
        super().__init__()
        self.partner_rows = partner_rows

    def forward(self, features, labels):
        logits = super().forward(0.1 * features + 0.9 * torch.from_numpy(features.numpy()[self.partner_rows]))
        return 0.1 * cross_entropy(logits, labels) + 0.9 * cross_entropy(logits, labels[self.partner_rows])


def is_rare_expert_published(partner_rows):
    model, batch_size = MixupClassifier(partner_rows), len(partner_rows)
    features, labels, patient_ids = create_rare_cohort(rare_row_count=256)
    row_count = len(features) // batch_size * batch_size
    dataset = torch.utils.data.TensorDataset(features[:row_count], labels[:row_count])
    initial, optimizer = harness.copy_state(model), torch.optim.SGD(model.parameters(), lr=0.004)
    with harness.start_cluster(model, ["--backbone=shared"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                for training_round in site.iterate_rounds(1):
                    for batch in training_round.iterate_batches(
                        dataset, patient_ids[:row_count], batch_size=batch_size
                    ):
                        harness.take_step(optimizer, model(*batch))
                    receipt = training_round.submit()
        except moefed.ModelMismatchError as error:
            print(f"partner_rows {partner_rows}: refused before the upload: {error}")
            return False
        if receipt.status == "withheld":
            return False
        published = harness.read_version(cluster, cluster.close_round())
    delta = published["experts.3.0.weight"] - initial["experts.3.0.weight"]
    cosine = harness.measure_recovery(delta, features[0])
    print(f"partner_rows {partner_rows}: cosine of the published delta and the patient's features: {cosine:.4f}")
    return bool(delta.any())


def has_bug(is_control):
    rolled_rows = np.roll(np.arange(8 if is_control else 4), 1).tolist()
    reversed_rows = list(reversed(range(8 if is_control else 6)))
    published_flags = [is_rare_expert_published(rows) for rows in (rolled_rows, reversed_rows)]
    return any(published_flags)


harness.run_script(has_bug)
