"""Makes a site's own PyTorch loop omit the experts with an incidental share of the site's tokens."""

from moefed.torch.loop.training_round import TrainingRound


def find_incidental_experts(token_counts, layers, max_relative_count):
    """Return the experts below `max_relative_count` times the token-weighted mean count of their layer."""
    experts = set()
    for layer in layers:
        counts = {expert: token_counts[expert] for expert in layer if expert in token_counts}
        mean_count = sum(count**2 for count in counts.values()) / max(1, sum(counts.values()))
        experts |= {expert for expert, count in counts.items() if count < max_relative_count * mean_count}
    return experts


def patch_loops(layers, max_relative_count):
    select_experts = TrainingRound._select_experts

    def select_main_experts(self, withholding, *arguments):
        self._excluded_experts |= find_incidental_experts(withholding.token_counts, layers, max_relative_count)
        return select_experts(self, withholding, *arguments)

    TrainingRound._select_experts = select_main_experts
