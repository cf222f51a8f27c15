"""A rollback of the cluster, the state directory and the key's directory refunds charges (known bug S13b).

The steps are those of joint_rollback_refunds_budget.py. The control keeps the current charge count beside the key.
"""

from harness import exit_with_violations, parse_control_flag
from joint_rollback_refunds_budget import run_rollback

exit_with_violations(run_rollback(restores_state=True, restores_charge_count=not parse_control_flag(__doc__)))
