"""OC3: an export of the next study keeps the previous study's config.json and tokenizer beside its weights.

Promise: docs/checkpoints.md. A directory is refused if it holds another model's configuration or tokenizer files that
the export would not replace.

The first study's model has those files, and is exported to `trained/`. The next study's model has other shapes and no
config.json, and is exported there too. With --control the second export is of another cluster.
"""

import json
from functools import partial

from harness import IS_CONTROL, Cluster, build_tensors, report_result, start_next_study
from safetensors.numpy import save_file

cluster = Cluster()
run_command = partial(cluster.run_command, check=True)
model_directory, output_directory = cluster.directory / "pretrained", cluster.directory / "trained"
model_directory.mkdir()
save_file(build_tensors(1.0, size=128), model_directory / "model.safetensors")
(model_directory / "config.json").write_text(json.dumps({"model_type": "first", "hidden_size": 128}))
(model_directory / "tokenizer.json").write_text("{}")
cluster.wipe_nodes()
run_command("cluster", "init", "--model", model_directory)
run_command("model", "export", "--output", output_directory)

if IS_CONTROL:
    cluster = Cluster()
else:
    start_next_study(cluster)
result = cluster.print_command("model", "export", "--output", output_directory)
names = sorted(path.name for path in output_directory.iterdir())
report_result(
    result.returncode == 0 and "config.json" in names,
    f"the export exits with {result.returncode}, and the directory has {names}",
)
