"""examples/rare_expert with the rule of rule.py. See journal/bugs/bug-C17-hospitals-drown-clinics.md.

Usage: python -m experiments.incidental_experts.run MAX_RELATIVE_COUNT [options of examples.rare_expert.run]
"""

import sys

from examples.rare_expert import run
from examples.rare_expert.model import EXPERT_COUNT

from .rule import patch_loops

patch_loops([range(EXPERT_COUNT)], float(sys.argv.pop(1)))
run.main()
