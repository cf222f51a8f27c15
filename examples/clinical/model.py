"""The model: each case becomes an image token and a note token, and a gate sends each token to two experts.

`experts.N` and `gate` are moefed's default tensor names. The encoders and the classifier are the shared backbone.
"""

import torch
from torch import Tensor, nn

from .cases import LABELS, WORD_BUCKET_COUNT

TOKEN_WIDTH = 32
EXPERT_COUNT = 8
EXPERTS_PER_TOKEN = 2


class ClinicalModel(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.image_encoder = nn.Sequential(
            nn.Conv2d(1, 8, 5, stride=2),
            nn.ReLU(),
            nn.Conv2d(8, TOKEN_WIDTH, 5),
            nn.AdaptiveMaxPool2d(1),
            nn.Flatten(),
        )
        self.note_encoder = nn.Linear(WORD_BUCKET_COUNT, TOKEN_WIDTH)
        self.gate = nn.Linear(TOKEN_WIDTH, EXPERT_COUNT)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(TOKEN_WIDTH, 64), nn.GELU(), nn.Linear(64, TOKEN_WIDTH))
            for _ in range(EXPERT_COUNT)
        )
        self.classifier = nn.Linear(2 * TOKEN_WIDTH, len(LABELS))

    def forward(self, images: Tensor, notes: Tensor) -> Tensor:
        """Return the logits of LABELS for each case."""
        tokens = torch.stack([self.image_encoder(images), self.note_encoder(notes)], dim=1).flatten(0, 1)
        scores, choices = self.gate(tokens).topk(EXPERTS_PER_TOKEN)
        weights = scores.softmax(-1)
        output = torch.zeros_like(tokens)
        # An expert without tokens does not run, so the site neither downloads nor uploads it.
        for expert in choices.unique().tolist():
            rows, ranks = torch.where(choices == expert)
            output = output.index_add(0, rows, self.experts[expert](tokens[rows]) * weights[rows, ranks, None])
        logits: Tensor = self.classifier(output.reshape(len(images), -1))
        return logits
