"""A site for `moefed run` that adds the learning rate. With `--fail`, site 1 fails after site 0 has submitted."""

import os
import sys
from pathlib import Path

from system.harness import wait_until

if "--fail" in sys.argv and os.environ["MOEFED_SITE_INDEX"] == "1":
    wait_until(Path("site-0-finished").exists)
    sys.exit(1)
submit_learning_rate()
Path("site-0-finished").touch()
