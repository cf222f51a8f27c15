"""PD2: an export is refused in a directory into which the model's own tokenizer was saved.

The imported checkpoint has its chat template in tokenizer_config.json, and `save_pretrained` moves it to
chat_template.jinja. The control saves the tokenizer after the export.
"""

import json
import tempfile
from pathlib import Path

import tokenizers
import transformers
from harness import LocalCluster, create_language_model, run_script

import moefed


def has_bug(is_control):
    with tempfile.TemporaryDirectory() as directory:
        model_path, output_directory = Path(directory, "model"), Path(directory, "trained")
        create_language_model().save_pretrained(model_path)
        backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"a": 0, "b": 1}, unk_token="a"))
        backend.save(str(model_path / "tokenizer.json"))
        config = {"tokenizer_class": "PreTrainedTokenizerFast", "chat_template": "{{ messages }}"}
        (model_path / "tokenizer_config.json").write_text(json.dumps(config))
        tokenizer = transformers.AutoTokenizer.from_pretrained(model_path)
        options = ["--preset=qwen-moe", "--backbone=shared"]
        with LocalCluster(Path(directory, "cluster"), model_path, site_count=1, options=options) as cluster:
            if not is_control:
                tokenizer.save_pretrained(output_directory)
            try:
                cluster.export_model(0, output_directory)
            except moefed.MoefedError as error:
                if "another model" not in str(error):
                    raise
                print(f"refused: {error}")
                return True
            tokenizer.save_pretrained(output_directory)
    return False


if __name__ == "__main__":
    run_script(has_bug)
