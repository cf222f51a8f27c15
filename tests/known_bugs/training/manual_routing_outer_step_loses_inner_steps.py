"""OM2: with `routing="manual"`, one pass before an outer optimizer's step removes the counts of all inner steps.

Promise P8. The site computes a loss for its log under `no_grad`, without `eval()`. It then restores the base, and an
outer optimizer applies the difference, as in DiLoCo or Reptile. The control omits that pass.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control):
    class ManualClassifier(MixtureClassifier):
        def mix_experts(self, hidden):
            site.record_routing(self.gate(hidden).topk(2).indices, is_training=self.training)
            return super().mix_experts(hidden)

    def compute_loss(rows):
        training_round.add_records(rows)
        return cross_entropy(model(features[rows]), labels[rows])

    torch.manual_seed(0)
    model, (features, labels) = ManualClassifier(), create_cohort(1024, 0)
    inner_optimizer, optimizer = torch.optim.SGD(model.parameters(), 0.05), torch.optim.SGD(model.parameters(), 0.7)
    with (
        start_cluster(model, ["--backbone=shared", "--privacy=public"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, routing="manual") as site,
    ):
        training_round = next(site.iterate_rounds())
        base = copy_state(model)
        for rows in torch.arange(1024).split(128):
            take_step(inner_optimizer, compute_loss(rows))
        if not is_control:
            with torch.no_grad():
                print(f"loss {compute_loss(torch.arange(8)):.3f}")
        for name, parameter in model.named_parameters():
            parameter.grad = base[name] - parameter.detach()
        model.load_state_dict(base)
        optimizer.step()
        receipt = training_round.submit()
    token_count = sum(receipt.selection.tokens.values())
    print(f"{receipt.status} with {token_count} tokens, expected at least 2048")
    return token_count < 2048


if __name__ == "__main__":
    run_script(has_bug)
