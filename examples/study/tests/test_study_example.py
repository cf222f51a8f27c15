"""The commands of docs/local-study.md, with two sites."""

import json
import runpy
import subprocess
import sys
from pathlib import Path

from safetensors import safe_open
from transformers import AutoModelForCausalLM, AutoTokenizer

from moefed.testing import find_binary

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[1]


def test_loss_falls_and_the_best_version_loads(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    runpy.run_path(str(EXAMPLE_DIRECTORY / "create_model.py"))
    options = "--model=model --preset=qwen-moe --backbone=shared --nodes=3 --sites=2 --rounds=3 --best-metric=min:loss"
    command = [find_binary(), "run", *options.split(), "--output=best", "--json"]
    result = json.loads(
        subprocess.check_output([*command, "--", sys.executable, EXAMPLE_DIRECTORY / "train.py"], timeout=600)
    )
    means = [version["means"]["loss"] for version in result["metrics"]["versions"]]
    assert [mean["site_count"] for mean in means] == [2] * 4
    assert means[3]["mean"] < 0.4 * means[0]["mean"]
    assert safe_open("best/model.safetensors", "pt").metadata()["moefed.version"] == "3"
    token_ids = AutoTokenizer.from_pretrained("best")("Age 50, fever for 3 days.", return_tensors="pt").input_ids
    assert AutoModelForCausalLM.from_pretrained("best")(token_ids, labels=token_ids).loss < 0.5 * means[0]["mean"]
