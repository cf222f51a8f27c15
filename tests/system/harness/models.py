"""Small PyTorch models and synthetic data."""

import torch
from torch import Tensor, nn

WIDTH = 8
EXPERT_COUNT = 4


class MixtureClassifier(nn.Module):
    """An encoder, one top-2 layer with a module for each expert, and a head. It fits the default preset."""

    def __init__(self, feature_count: int = 16, width: int = 32, expert_count: int = 4, class_count: int = 3) -> None:
        super().__init__()
        self.encoder = nn.Linear(feature_count, width)
        self.norm = nn.LayerNorm(width)
        self.gate = nn.Linear(width, expert_count, bias=False)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(width, width), nn.GELU(), nn.Linear(width, width)) for _ in range(expert_count)
        )
        self.head = nn.Linear(width, class_count)

    def mix_experts(self, hidden: Tensor) -> Tensor:
        weights, indexes = self.gate(hidden).softmax(-1).topk(2)
        output = hidden
        for index, expert in enumerate(self.experts):
            rows, slots = torch.where(indexes == index)
            if len(rows):
                output = output.index_add(0, rows, (expert(hidden[rows]) * weights[rows, slots, None]).to(hidden.dtype))
        return output

    def forward(self, features: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(features))))


def create_cohort(row_count: int, seed: int, class_count: int = 3) -> tuple[Tensor, Tensor]:
    """Return 16 features and a label for each row. The labelling rule is the same for every `seed`."""
    rule = torch.randn(16, class_count, generator=torch.Generator().manual_seed(1000))
    features = torch.randn(row_count, 16, generator=torch.Generator().manual_seed(seed))
    return features, (features @ rule).argmax(1)


def take_step(optimizer: torch.optim.Optimizer, loss: Tensor) -> None:
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()


def copy_state(model: nn.Module) -> dict[str, Tensor]:
    return {name: tensor.detach().clone() for name, tensor in model.state_dict().items()}


def create_language_model(**overrides: object) -> nn.Module:
    """Return a one-layer Qwen3-MoE with 4 experts and 48 words."""
    import transformers

    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    settings = {
        "vocab_size": 48,
        "hidden_size": 32,
        "moe_intermediate_size": 16,
        "num_hidden_layers": 1,
        "num_attention_heads": 2,
        "num_key_value_heads": 2,
        "num_experts": 4,
        "num_experts_per_tok": 2,
    }
    torch.manual_seed(0)
    return transformers.Qwen3MoeForCausalLM(transformers.Qwen3MoeConfig(**settings | overrides))


def create_notes(row_count: int, seed: int, length: int = 12) -> Tensor:
    """Return token indexes in which each word determines the next."""
    first_words = torch.randint(48, (row_count, 1), generator=torch.Generator().manual_seed(seed))
    return (first_words + 5 * torch.arange(length)) % 48


def measure_recovery(delta: Tensor, record: Tensor) -> float:
    """Return the absolute cosine of `record` and the first right singular vector of `delta`, or 0 for a zero delta."""
    if not delta.any():
        return 0.0
    return abs(float(torch.cosine_similarity(torch.linalg.svd(delta.double()).Vh[0], record.double(), 0)))


class ClinicModel(nn.Module):
    """A top-2 mixture of experts with the default tensor names."""

    def __init__(self, width=WIDTH, hidden_width=16, expert_count=EXPERT_COUNT):
        super().__init__()
        self.gate = nn.Linear(width, expert_count, bias=False)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(width, hidden_width), nn.Tanh(), nn.Linear(hidden_width, 4))
            for _ in range(expert_count)
        )

    def forward(self, tokens):
        outputs = torch.zeros(len(tokens), 4)
        scores, choices = self.gate(tokens).topk(2)
        for expert in choices.unique().tolist():
            rows, ranks = torch.where(choices == expert)
            weights = scores.softmax(1)[rows, ranks, None]
            outputs = outputs.index_add(0, rows, (self.experts[expert](tokens[rows]) * weights).float())
        return outputs

    def compute_loss(self, tokens):
        return (self(tokens) - 1).square().mean()


def create_patients(patient_count, token_count=4, prefix="patient", seed=3, width=WIDTH):
    generator = torch.Generator().manual_seed(seed)
    return {f"{prefix}-{index}": torch.randn(token_count, width, generator=generator) for index in range(patient_count)}


class PatientClassifier(MixtureClassifier):
    """A `MixtureClassifier` without normalization, with fixed initial weights and a loss."""

    def __init__(self, *arguments, **keywords):
        torch.manual_seed(0)
        super().__init__(*arguments, **keywords)
        del self.norm

    def forward(self, features):
        return self.head(self.mix_experts(self.encoder(features)))

    def compute_loss(self, records):
        return nn.functional.cross_entropy(self(records[0]), records[1])


def create_labeled_patients(patient_count, seed=1):
    features, labels = create_cohort(patient_count, seed)
    return {f"patient-{seed}-{row}": (features[row, None], labels[row, None]) for row in range(patient_count)}
