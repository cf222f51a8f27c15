"""TB5: after a `skipped` round, the local tensors and the optimizer keep their NaN until another version is loaded.

Each run of the site trains one round and saves its local head and optimizer, which the next run restores with
`keep_local=True`. One NaN in the second run's data must cost only that round. The control has no NaN.
"""

import tempfile
from pathlib import Path

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step

import moefed.torch

LAYOUT = 'format = 1\nbackbone = "shared"\n[[rule]]\npattern = "head.*"\nrole = "local"\n'


def run_site(config_path, checkpoint_path, has_nan):
    model, (features, labels) = MixtureClassifier(), create_cohort(512, 1)
    optimizer = torch.optim.Adam(model.parameters(), 0.001)
    if has_nan:
        features[0, 0] = torch.nan
    if checkpoint_path.exists():
        for target, state in zip((model.head, optimizer), torch.load(checkpoint_path), strict=True):
            target.load_state_dict(state)
    with moefed.torch.Site(config_path, model, keep_local=checkpoint_path.exists()) as site:
        for training_round in site.iterate_rounds(1):
            for rows in training_round.iterate_batches(range(512), range(512), batch_size=128):
                take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            receipt = training_round.submit()
    torch.save([model.head.state_dict(), optimizer.state_dict()], checkpoint_path)
    print(f"NaN in the data: {has_nan}; {receipt.status}; NaN in the local head: {model.head.weight.isnan().any()}")
    return receipt


def has_bug(is_control):
    torch.manual_seed(0)
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "layout.toml").write_text(LAYOUT)
        with start_cluster(MixtureClassifier(), [f"--layout={directory}/layout.toml"]) as cluster:
            for has_nan in (False, not is_control, False, False):
                receipt = run_site(cluster.get_site_config(0), Path(directory, "local.pt"), has_nan)
                if receipt.is_acknowledged:
                    cluster.close_round()
    return not receipt.is_acknowledged


if __name__ == "__main__":
    run_script(has_bug)
