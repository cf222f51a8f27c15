"""Times a site's sync and submission with and without the agent, alternately, with synthetic deltas."""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from moefed.testing import find_binary

SPECIFICATION = 'command = ["python", "train.py"]\ndataset = "none"\nsynthetic_patients = "none.txt"\nepsilon = 1\n'
PROGRAM = """
import json, os, statistics, time
import numpy as np
import moefed

with moefed.Site(os.environ["MOEFED_SITE_CONFIG"]) as site:
    experts = range(len(site.layout.experts))
    for version in range(int(os.environ["MOEFED_LAST_VERSION"])):
        site.get_round(version)
        start = time.monotonic()
        snapshot = site.sync(min_version=version)
        result = {"sync_ms": 1e3 * (time.monotonic() - start)}
        generator, weights = np.random.default_rng(version), snapshot.read_weights(experts)
        deltas = {name: generator.standard_normal(array.shape, "f4") * 1e-3 for name, array in weights.items()}
        request_seconds = []
        for _ in range(50):
            start = time.monotonic()
            site.get_round()
            request_seconds.append(time.monotonic() - start)
        result["request_ms"] = 1e3 * statistics.median(request_seconds)
        start = time.monotonic()
        site.submit(version, deltas, dict.fromkeys(experts, 100))
        print("result", json.dumps(result | {"submit_ms": 1e3 * (time.monotonic() - start)}))
"""


def measure_run(package, is_brokered, options):
    with tempfile.TemporaryDirectory() as directory:
        command = [find_binary(), "run", f"--model={package}/model.safetensors", f"--data-dir={directory}/run"]
        command += ["--sites=1", "--nodes=3", "--rounds=4", "--public-data", *options]
        command += [package] if is_brokered else ["--", sys.executable, package / "train.py"]
        output = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    # The first round has no base to encode against.
    rounds = [json.loads(text) for text in re.findall(r"result (.*)", output)][1:]
    return {name: round(statistics.median(it[name] for it in rounds), 2) for name in rounds[0]}


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `moefed run`.")
    parser.add_argument("--experts", type=int, default=40)
    parser.add_argument("--expert-bytes", type=int, default=1_000_000)
    arguments, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        package, generator = Path(directory), np.random.default_rng(0)
        shapes = {f"experts.{index}.w": arguments.expert_bytes // 4 for index in range(arguments.experts)}
        shapes["gate.weight"] = (arguments.experts, 8)
        weights = {name: generator.standard_normal(shape, "f4") for name, shape in shapes.items()}
        save_file(weights, package / "model.safetensors")
        for name, text in ("study.toml", SPECIFICATION), ("train.py", PROGRAM), ("none.txt", "none"):
            (package / name).write_text(text)
        for is_brokered in [False, True] * 3:
            print("agent " if is_brokered else "direct", measure_run(package, is_brokered, options), flush=True)


if __name__ == "__main__":
    main()
