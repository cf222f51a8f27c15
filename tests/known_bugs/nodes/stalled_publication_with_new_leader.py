"""TA7b: TA7's case, in which a new leader commits the stalled publication (CORE-30, CORE-09)."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--kill-leader")
runpy.run_path(str(Path(__file__).with_name("stalled_publication_shortens_next_round.py")), run_name="__main__")
