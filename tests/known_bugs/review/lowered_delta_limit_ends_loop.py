"""RA2: a `max_abs_delta` that is lowered during a round ends the PyTorch loop instead of skipping the round (PY-08).

`--control` lowers it before the round. Exit status: 1 while the bug exists, 0 otherwise.
"""

import sys

import torch
from torch_fixture import WIDTH, MoeLayers, start_cluster

import moefed.torch
from moefed.errors import InvalidInputError


def main() -> int:
    torch.manual_seed(0)
    model, option = MoeLayers(), "--max-abs-delta=0.001"
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    with (
        start_cluster(model.state_dict(), "--public-data", "--round-duration=60s") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        if "--control" in sys.argv:
            cluster.run_command("settings", "set", option)
        try:
            for training_round in site.iterate_rounds(1):
                cluster.run_command("settings", "set", option)
                model(torch.randn(64, WIDTH)).square().mean().backward()
                optimizer.step()
                print(f"status: {training_round.submit().status}")
        except InvalidInputError as error:
            print(f"expected the status skipped or accepted, but the loop ended with InvalidInputError: {error}")
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
