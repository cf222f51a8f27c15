"""A site for `moefed run` that adds the learning rate. With `--fail`, site 1 fails after site 0 has submitted."""

import os
import sys
from pathlib import Path

import moefed
from system.harness import create_constant_tensors, wait_until


def submit_learning_rate():
    """Submits the round's `learning_rate` as the delta of every weight."""
    site = moefed.Site(os.environ["MOEFED_SITE_CONFIG"])
    learning_rate = site.get_round().training_config["learning_rate"]
    receipt = site.submit(
        site.sync().version, create_constant_tensors(learning_rate), tokens=dict.fromkeys(range(4), 100)
    )
    print(f"learning_rate {learning_rate}: {receipt.status}")


if "--fail" in sys.argv and os.environ["MOEFED_SITE_INDEX"] == "1":
    wait_until(Path("site-0-finished").exists)
    sys.exit(1)
submit_learning_rate()
Path("site-0-finished").touch()
