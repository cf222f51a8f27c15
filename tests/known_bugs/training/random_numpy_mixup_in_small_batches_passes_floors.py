"""SG2: an expert that one patient trained is published, because NumPy mixes random pairs in batches of five or six.

The control pairs each row with the previous one instead.
"""

import harness
import numpy as np
import torch
from rare_expert import RareExpertClassifier, create_rare_cohort
from torch.nn.functional import cross_entropy

import moefed.torch


class MixupClassifier(RareExpertClassifier):
    def __init__(self, is_random):
        super().__init__()
        self.is_random = is_random

    def forward(self, features, labels):
        row_count = len(features)
        partner_rows = np.random.permutation(row_count) if self.is_random else np.roll(np.arange(row_count), 1)
        logits = super().forward(0.1 * features + 0.9 * torch.from_numpy(features.numpy()[partner_rows]))
        return 0.1 * cross_entropy(logits, labels) + 0.9 * cross_entropy(logits, labels[partner_rows])


def is_rare_expert_published(batch_size, is_random):
    np.random.seed(0)
    torch.manual_seed(0)
    model = MixupClassifier(is_random)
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
            print(f"batch_size {batch_size}: refused before the upload: {error}")
            return False
        if receipt.status == "withheld":
            return False
        published = harness.read_version(cluster, cluster.close_round())
    delta = published["experts.3.0.weight"] - initial["experts.3.0.weight"]
    cosine = harness.measure_recovery(delta, features[0])
    print(f"batch_size {batch_size}: cosine of the published delta and the patient's features: {cosine:.4f}")
    return bool(delta.any())


def has_bug(is_control):
    published_flags = [is_rare_expert_published(batch_size, is_random=not is_control) for batch_size in (5, 6)]
    return any(published_flags)


harness.run_script(has_bug)
