"""TB8: an export into a directory without config.json keeps another model's adapter and tokenizer files.

The directory holds what peft's `save_pretrained` wrote for another model, and a chat template. The export must be
refused, or `from_pretrained` must load the exported version. The control exports into an empty directory.
"""

import peft
import transformers
from harness import create_language_model, create_notes, run_script, start_cluster

import moefed


def has_bug(is_control):
    model, notes = create_language_model().eval(), create_notes(4, 1)
    with start_cluster(model, ["--preset=qwen-moe", "--backbone=shared"]) as cluster:
        output_directory = cluster.directory / "trained"
        if not is_control:
            config = peft.LoraConfig(target_modules=["q_proj", "v_proj"], init_lora_weights=False)
            peft.get_peft_model(create_language_model(), config).save_pretrained(output_directory)
            (output_directory / "chat_template.jinja").write_text("another model's template")
        try:
            cluster.export_model(0, output_directory)
        except moefed.MoefedError as error:
            if is_control:
                raise
            print(f"refused: {error}")
            return False
        print(f"files after the export: {sorted(it.name for it in output_directory.iterdir())}")
        loaded_model = transformers.AutoModelForCausalLM.from_pretrained(output_directory)
        difference = (loaded_model(notes).logits - model(notes).logits).abs().max().item()
    print(f"the logits of from_pretrained differ from those of version 0 by {difference:.4f}")
    return difference > 1e-4


if __name__ == "__main__":
    run_script(has_bug)
