"""DINOv2-small with its last feed-forward block upcycled, on stored activations of Fashion-MNIST's photographs."""

import torch
from safetensors.torch import save_model
from torch import nn
from torch.nn import functional

WIDTH, CLASS_COUNT, EXPERT_COUNT = 384, 10, 8
CLINIC_COUNT, RESERVED_EXPERT_COUNT = 3, 2
BATCH_SIZE, LEARNING_RATE = 64, 1e-3


class ImageMixture(nn.Module):
    """The classifier is random and frozen, so all accuracy above 10% comes from the merged tensors."""

    def __init__(self, block, neuron_count):
        super().__init__()
        self.gate = nn.Linear(WIDTH, EXPERT_COUNT)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(WIDTH, neuron_count), nn.GELU(), nn.Linear(neuron_count, WIDTH))
            for _ in range(EXPERT_COUNT)
        )
        weights = {
            "0.weight": block["mlp.fc1.weight"][:neuron_count],
            "0.bias": block["mlp.fc1.bias"][:neuron_count],
            "2.weight": block["mlp.fc2.weight"][:, :neuron_count],
            "2.bias": block["mlp.fc2.bias"],
        }
        for expert in self.experts:
            expert.load_state_dict(weights)
        self.norm_weights, self.scale = (block["norm2.weight"], block["norm2.bias"]), block["layer_scale2.lambda1"]
        self.classifier = torch.randn(WIDTH, CLASS_COUNT) / WIDTH**0.5

    def forward(self, tokens, is_rare):
        inputs = functional.layer_norm(tokens, [WIDTH], *self.norm_weights)
        is_masked = (torch.arange(EXPERT_COUNT) < RESERVED_EXPERT_COUNT) != is_rare
        logits, choices = self.gate(inputs).masked_fill(is_masked, -torch.inf).topk(2)
        for expert in choices.unique().tolist():
            rows, slots = (choices == expert).nonzero().T
            outputs = self.experts[expert](inputs[rows]) * logits.softmax(-1)[rows, slots, None]
            tokens = tokens.index_add(0, rows, self.scale * outputs)
        return functional.layer_norm(tokens, [WIDTH]) @ self.classifier


class ImageTask:
    """Three clinics hold the rare images, which go to two reserved experts. The other sites' labels are skewed."""

    scored_version_count, cluster_options = 3, ()

    def __init__(self, directory, seed, site_count, neuron_count, round_count, step_count):
        self.site_count, self.round_count, self.step_count = site_count, round_count, step_count
        block, self.splits = torch.load(directory / "images.pt", mmap=True)
        torch.manual_seed(seed)
        self.model, self.generator = ImageMixture(block, neuron_count), torch.Generator().manual_seed(seed)
        labels = self.splits["common_training"][1]
        self.site_rows = [
            *torch.randperm(len(self.splits["rare_training"][1])).chunk(CLINIC_COUNT),
            *(labels + 3 * torch.randn(len(labels))).argsort().chunk(site_count - CLINIC_COUNT),
        ]

    def save_checkpoint(self, directory):
        save_model(self.model, directory / "initial.safetensors")
        return directory / "initial.safetensors"

    def list_excluded_experts(self, site_index):
        return ()

    def train_model(self, site_index, model):
        is_rare, site_rows = site_index < CLINIC_COUNT, self.site_rows[site_index]
        tokens, labels = self.splits["rare_training" if is_rare else "common_training"]
        optimizer = torch.optim.Adam(model.train().parameters(), LEARNING_RATE, fused=True)
        for rows in site_rows[torch.randint(len(site_rows), [self.step_count, BATCH_SIZE], generator=self.generator)]:
            functional.cross_entropy(model(tokens[rows], is_rare), labels[rows]).backward()
            optimizer.step()
            optimizer.zero_grad()

    @torch.no_grad()
    def evaluate_model(self, model):
        def measure_accuracy(name):
            tokens, labels = self.splits[f"{name}_test"]
            return round((model.eval()(tokens, name == "rare").argmax(1) == labels).float().mean().item(), 4)

        return {name: measure_accuracy(name) for name in ("rare", "common")}
