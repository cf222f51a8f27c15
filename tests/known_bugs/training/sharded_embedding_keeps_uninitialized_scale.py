"""PY-05, CORE-08: after `fully_shard` and `to_empty`, a Gemma 4 model trains with an uninitialized embedding scale.

docs/training.md says that `Site` recomputes the non-persistent buffers of transformers' modules. It skips a module that
was passed to `fully_shard`, which replaces its class. The loaded model must compute the version's logits, or nothing
may be sent. In the control, the embedding is sharded as a part of the root module.
"""

import os

import harness
import torch
import transformers
from torch.distributed.fsdp import fully_shard

import moefed.torch


def create_model():
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(
        "gemma4_text",
        vocab_size=48,
        hidden_size=32,
        intermediate_size=16,
        num_hidden_layers=1,
        layer_types=["full_attention"],
        num_attention_heads=2,
        num_key_value_heads=2,
        head_dim=16,
        global_head_dim=16,
        enable_moe_block=True,
        num_experts=4,
        top_k_experts=2,
        moe_intermediate_size=16,
        hidden_size_per_layer_input=0,
        tie_word_embeddings=False,
        initializer_range=0.2,
    )
    return transformers.AutoModelForCausalLM.from_config(config)


def has_bug(is_control):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    reference_model, notes = create_model(), harness.create_notes(512, seed=0)
    with torch.device("meta"):
        model = create_model()
    for module in (*([] if is_control else [model.model.embed_tokens]), *model.model.layers, model):
        fully_shard(module)
    model.to_empty(device="cpu")
    for buffer in model.buffers():
        buffer.zero_()  # As in new memory pages; this makes the run deterministic.
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    with harness.start_cluster(reference_model, ["--preset=fused", "--backbone=shared"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                training_round = next(site.iterate_rounds(1))
                with torch.no_grad():
                    difference = float((model(notes).logits - reference_model(notes).logits).abs().max())
                for batch in training_round.iterate_batches(notes, range(len(notes)), batch_size=64):
                    harness.take_step(optimizer, model(input_ids=batch, labels=batch).loss)
                receipt = training_round.submit()
        except moefed.ModelMismatchError as error:
            print(f"refused before the upload: {error}")
            return False
    print(f"status {receipt.status}; the loaded model's logits differ from version 0's by up to {difference:.4f}")
    return receipt.is_acknowledged and difference > 1e-4


harness.run_script(has_bug)
