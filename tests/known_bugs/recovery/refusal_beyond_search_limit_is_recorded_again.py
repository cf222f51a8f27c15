"""UA15b: as UA15, but the refusals are older than the 16 archived histories that a begin searches (CORE-02)."""

import os
import runpy
from pathlib import Path

os.environ["REFUSAL_AGE_ROUNDS"] = "24"
runpy.run_path(str(Path(__file__).with_name("repeated_old_refusal_is_recorded_again.py")))
