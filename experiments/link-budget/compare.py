"""Compares rotation with carried progress by held-out loss, in one process. See journal/link-budget.md.

    python experiments/link-budget/compare.py

A byte-level language model is pretrained on English, and upcycled to 4 layers of 64 experts with top-2 routing and a
frozen backbone. The sites' domains are Python, C headers, Rust and Markdown. A site downloads 64 changed experts a
round and uploads 24, as a 20/100 Mbps link allows.
"""

import argparse
import itertools
import json
import sysconfig
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from pydoc_data.topics import topics

import torch
from torch import nn
from torch.nn import functional

LAYER_COUNT, LAYER_EXPERT_COUNT, WIDTH, HIDDEN_WIDTH, CONTEXT_LENGTH = 4, 64, 48, 16, 6
EXPERT_COUNT = LAYER_COUNT * LAYER_EXPERT_COUNT
UPLOAD_COUNT, BATCH_SIZE = 24, 384
REPOSITORY = Path(__file__).parents[2]
DOMAINS = [
    (sysconfig.get_path("stdlib"), "*.py"),
    ("/usr/include", "*.h"),
    (REPOSITORY / "crates", "*/src/*.rs"),
    (REPOSITORY, "[dj]*/*.md"),
]
STRATEGIES = {
    "unlimited": "Every expert is downloaded and uploaded: the bound for any strategy",
    "most-used": "The experts with the most tokens of the round are sent, and the others' progress is discarded",
    "rotation": "The experts with the most tokens since their last upload are sent; other progress is discarded",
    "carry-sum": "Like rotation, but unsent deltas are summed and sent later with their tokens",
    "carry-mean": "Like carry-sum, with the token-weighted mean of the deltas",
    "carry-last": "Like carry-sum, but an expert that waits again keeps only its latest round",
    "carry-resume": "Like carry-sum, and each round starts from the version plus the carried delta",
}


class LanguageModel(nn.Module):
    """A row of `experts` holds one expert's router row and both of its projections."""

    def __init__(self):
        super().__init__()
        self.embedding, self.head = nn.Embedding(256 * CONTEXT_LENGTH, WIDTH), nn.Linear(WIDTH, 256)
        self.embedding.weight.data *= 0.1
        self.experts = nn.Parameter(0.1 * torch.randn(LAYER_COUNT, 1 + 2 * HIDDEN_WIDTH, WIDTH))

    def forward(self, batch):
        hidden = self.embedding(batch[:, :-1] + 256 * torch.arange(CONTEXT_LENGTH)).sum(1)
        counts = []
        for layer in self.experts.chunk(LAYER_COUNT):
            inputs = functional.layer_norm(hidden, [WIDTH])
            logits, choices = (inputs @ layer[:, 0].T).topk(min(2, len(layer)))
            up, down = (half.reshape(-1, WIDTH) for half in layer[:, 1:].chunk(2, 1))
            # One product with all experts is faster at this size than gathering the chosen experts' weights.
            products, columns = (
                inputs @ up.T,
                (HIDDEN_WIDTH * choices[..., None] + torch.arange(HIDDEN_WIDTH)).flatten(1),
            )
            activations = functional.gelu(products.gather(1, columns)) * logits.softmax(-1).repeat_interleave(
                HIDDEN_WIDTH, 1
            )
            hidden = hidden + torch.zeros_like(products).scatter_(1, columns, activations) @ down
            counts.append(choices.flatten().bincount(minlength=len(layer)))
        return functional.cross_entropy(self.head(functional.layer_norm(hidden, [WIDTH])), batch[:, -1]), torch.cat(
            counts
        )


def read_text(directory, pattern):
    return convert_text(b"".join(path.read_bytes() for path in sorted(Path(directory).glob(pattern)))[:2_000_000])


def convert_text(text):
    """Return the training and the held-out windows. Every tenth block of 2,000 bytes is held out."""
    windows = torch.frombuffer(bytearray(text), dtype=torch.uint8).unfold(0, CONTEXT_LENGTH + 1, 1)
    is_held_out = torch.arange(len(windows)) // 2000 % 10 == 0
    return windows[~is_held_out], windows[is_held_out]


def train_model(model, parameters, windows, step_count, learning_rate):
    optimizer, token_counts = torch.optim.Adam(parameters, learning_rate), 0
    for _ in range(step_count):
        loss, counts = model(windows[torch.randint(len(windows), [BATCH_SIZE])].long())
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        token_counts += counts
    return token_counts.float()


@torch.no_grad()
def compute_held_out_loss(model, texts):
    batches = [batch for _, windows in texts for batch in windows[:: len(windows) // 8192][:8192].split(512)]
    return round(sum(model(batch.long())[0].item() for batch in batches) / len(batches), 4)


def select_largest(priorities, is_candidate, count):
    indexes = priorities.where(is_candidate, -1).topk(count).indices
    return torch.zeros(EXPERT_COUNT, dtype=torch.bool).index_fill(0, indexes, True) & is_candidate


class SimulatedSite:
    def __init__(self, strategy, windows, published):
        self.strategy, self.windows, self.held = strategy, windows, published.clone()
        self.carried = torch.zeros_like(published)
        self.carried_tokens, self.unsent_tokens, self.recent_tokens = torch.zeros(3, EXPERT_COUNT)

    def run_round(self, model, published, step_count, learning_rate, download_count):
        download_count, upload_count = (
            [EXPERT_COUNT] * 2 if self.strategy == "unlimited" else (download_count, UPLOAD_COUNT)
        )
        is_outdated = (self.held != published).flatten(1).any(1)
        is_current = ~is_outdated | select_largest(self.unsent_tokens + self.recent_tokens, is_outdated, download_count)
        self.held[is_current] = published[is_current]
        start = self.held + self.carried * (self.strategy == "carry-resume")
        model.experts.data.copy_(start)
        self.recent_tokens = train_model(model, [model.experts], self.windows, step_count, learning_rate)
        tokens, deltas = self.recent_tokens * is_current, model.experts.data - start
        round_tokens, round_deltas = tokens, deltas
        weights = tokens / (tokens + self.carried_tokens).clamp(min=1)
        if self.strategy == "carry-mean":
            deltas = self.carried.lerp(deltas, weights[:, None, None])
        else:
            deltas = self.carried + deltas * (tokens > 0)[:, None, None]
        tokens = tokens + self.carried_tokens
        unsent_tokens = self.unsent_tokens + self.recent_tokens
        is_sent = select_largest(unsent_tokens, is_current & (tokens > 0), upload_count)
        if self.strategy != "most-used":
            self.unsent_tokens = unsent_tokens * ~is_sent
        if self.strategy.startswith("carry"):
            self.carried, self.carried_tokens = deltas * ~is_sent[:, None, None], tokens * ~is_sent
        if self.strategy == "carry-last":
            is_replaced = (round_tokens > 0) & ~is_sent
            self.carried[is_replaced] = round_deltas[is_replaced]
            self.carried_tokens[is_replaced] = round_tokens[is_replaced]
        return deltas, (tokens * is_sent)[:, None, None]


def run_federation(options):
    torch.set_num_threads(1)
    torch.manual_seed(options["seed"])
    model, texts = LanguageModel(), [read_text(*domain) for domain in DOMAINS]
    train_model(model, model.parameters(), convert_text("".join(topics.values()).encode())[0], 600, 1e-2)
    published = model.experts.data.repeat_interleave(LAYER_EXPERT_COUNT, 0)
    published[:, 0] = 0.1 * torch.randn(EXPERT_COUNT, WIDTH)
    model.requires_grad_(False).experts = nn.Parameter(published.clone())
    sites = [SimulatedSite(options["strategy"], texts[index % 4][0], published) for index in range(options["sites"])]
    losses = [compute_held_out_loss(model, texts)]
    for round_number in range(1, options["rounds"] + 1):
        uploads = [
            site.run_round(model, published, options["steps"], options["learning_rate"], options["downloads"])
            for site in sites
        ]
        published += sum(deltas * tokens for deltas, tokens in uploads) / sum(tokens for _, tokens in uploads).clamp(
            min=1
        )
        if round_number % 10 == 0:
            model.experts.data.copy_(published)
            losses.append(compute_held_out_loss(model, texts))
    return options | {"loss_every_10_rounds": losses}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--learning-rate", type=float, nargs="+", default=[1e-3, 3e-3, 1e-2])
    parser.add_argument("--sites", type=int, nargs="+", default=[4])
    parser.add_argument("--downloads", type=int, nargs="+", default=[64])
    parser.add_argument("--steps", type=int, nargs="+", default=[10])
    parser.add_argument("--rounds", type=int, nargs="+", default=[40])
    parser.add_argument("--strategy", choices=STRATEGIES, nargs="+", default=list(STRATEGIES))
    grid = vars(parser.parse_args())
    with ProcessPoolExecutor(6) as pool:
        for result in pool.map(
            run_federation, [dict(zip(grid, it, strict=True)) for it in itertools.product(*grid.values())]
        ):
            print(json.dumps(result), flush=True)
