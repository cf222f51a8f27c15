"""The last layers of examples/language_model, on stored activations of the layers before them."""

import itertools

import torch
from torch.nn import functional
from transformers import LlamaForCausalLM

from examples.language_model.corpora import iterate_batches
from examples.language_model.model import BATCH_SIZE, PRETRAINED_NAME, create_optimizer, upcycle_model

from .features import HELD_OUT_PASSAGE_COUNT, TRAINING_PASSAGE_COUNT

IGNORED_LABEL = -100


class TextTask:
    """Four sites, one for each domain. The loss covers the `vocabulary_size` most frequent tokens."""

    site_count, scored_version_count = 4, 1
    cluster_options = ("--preset=fused", "--backbone=frozen")

    def __init__(self, directory, seed, layer_count, experts_per_layer, vocabulary_size, round_count, step_count):
        self.round_count, self.step_count, self.expert_count = round_count, step_count, layer_count * experts_per_layer
        self.activations, token_ids = torch.load(directory / f"text-{layer_count}.pt", mmap=True)
        frequencies = token_ids[:, HELD_OUT_PASSAGE_COUNT:].flatten().bincount()
        vocabulary = frequencies.argsort(descending=True, stable=True)[:vocabulary_size]
        dense = LlamaForCausalLM.from_pretrained(PRETRAINED_NAME)
        labels = torch.full([dense.config.vocab_size], IGNORED_LABEL)
        self.labels = labels.index_copy(0, vocabulary, torch.arange(vocabulary_size))[token_ids]
        dense.model.layers = dense.model.layers[-layer_count:]
        dense.lm_head.weight = dense.model.embed_tokens.weight = torch.nn.Parameter(dense.lm_head.weight[vocabulary])
        dense.config.num_hidden_layers, dense.config.vocab_size = layer_count, vocabulary_size
        torch.manual_seed(seed)
        self.model = upcycle_model(dense.float(), layer_count, experts_per_layer)
        self.batches = [iterate_batches(TRAINING_PASSAGE_COUNT, BATCH_SIZE, seed) for _ in range(self.site_count)]

    def save_checkpoint(self, directory):
        self.model.save_pretrained(directory / "initial")
        return directory / "initial"

    def list_excluded_experts(self, site_index):
        """Every expert then has at most three contributors."""
        return range(site_index, self.expert_count, self.site_count)

    def compute_loss(self, model, domain_index, rows):
        with torch.autocast("cpu", torch.bfloat16):
            logits = model(inputs_embeds=self.activations[domain_index, rows].float()).logits
        labels = functional.pad(self.labels[domain_index, rows, 1:], (0, 1), value=IGNORED_LABEL)
        return functional.cross_entropy(logits.flatten(0, 1).float(), labels.flatten())

    def train_step(self, site_index, model, optimizer, rows):
        self.compute_loss(model.train(), site_index, HELD_OUT_PASSAGE_COUNT + rows).backward()
        optimizer.step()
        optimizer.zero_grad()

    def train_model(self, site_index, model):
        optimizer = create_optimizer(model)
        for rows in itertools.islice(self.batches[site_index], self.step_count):
            self.train_step(site_index, model, optimizer, rows)

    @torch.no_grad()
    def evaluate_model(self, model):
        batches = itertools.product(range(self.site_count), torch.arange(HELD_OUT_PASSAGE_COUNT).split(BATCH_SIZE))
        losses = torch.stack([self.compute_loss(model.eval(), *batch) for batch in batches])
        return {"loss": round(losses.mean().item(), 5)}
