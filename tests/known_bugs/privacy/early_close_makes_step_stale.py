"""A private site ignores an early close, sleeps through the following shorter rounds, and is charged and refused.

After the step, the operator shortens the rounds from 30 s to 6 s and closes the open one. The control omits the close.
"""

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster
from stalling_proxy import run_punctual_site

import moefed.torch

is_control = parse_control_flag(__doc__)
model = ClinicModel()
with (
    start_cluster(model, site_count=2, round_duration="30s") as cluster,
    run_punctual_site(cluster.get_site_config(1)) as punctual_site,
    moefed.torch.Site(cluster.get_site_config(0), model) as site,
):
    for training_round in site.iterate_rounds(1):
        training_round.train_patients(create_patients(10), model.compute_loss)
        cluster.run_command("settings", "set", "--round-duration", "6s")
        if not is_control:
            cluster.close_round()
        receipt = training_round.submit()
    version = punctual_site.get_round().version
summary = f"the charged step on base {receipt.base_version} is {receipt.status} ({receipt.reason}) at version {version}"
print(summary)
exit_with_violations([summary] * (not receipt.is_acknowledged))
