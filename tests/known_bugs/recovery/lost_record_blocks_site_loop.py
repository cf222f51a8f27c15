"""After a restore that skipped a damaged record of receipts, a site with a submission for that base cannot train again.

Its spooled submission gets no verdict, and every start of the loop raises. A second site has only evaluated
that version, whose record of metrics is damaged. The control restores an intact backup.
"""

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result

cluster = Cluster(enter_namespaces(), site_count=2, expert_count=2, expert_bytes=1024, round_duration="4s")
import torch  # noqa: E402
from torch_model import Model  # noqa: E402

import moefed.torch  # noqa: E402

kits, model = [cluster.get_kit(name) for name in ("s0", "s1")], Model()
for kit in kits:
    kit.write_text(kit.read_text().replace('"public"', '"differential"'))
patients = {index: torch.randn(2, 16) for index in range(100)}


def compute_loss(records):
    return (model(records) - 1).square().mean()


with moefed.torch.Site(kits[0], model, timeout_seconds=20) as site:
    site.load_latest()
    assert site.evaluate_patients(patients, lambda records: {"loss": compute_loss(records)}, {"loss": (0, 5)})
model = Model()
with moefed.torch.Site(kits[1], model, timeout_seconds=20) as site:
    for training_round in site.iterate_rounds():
        training_round.train_patients(patients, compute_loss)
        break
backup_directory = cluster.directory / "backup"
cluster.require_command("backup", "create", str(backup_directory))
if not IS_CONTROL:
    (backup_directory / "archive").write_bytes(b"")
cluster.wipe_nodes()
cluster.require_command("backup", "restore", str(backup_directory))
errors = []
for kit in 2 * kits:
    model = Model()
    try:
        with moefed.torch.Site(kit, model, timeout_seconds=20) as site:
            assert next(iter(site.iterate_rounds())).base_version > 0
    except moefed.VersionReleasedError as error:
        errors.append(error)
exit_with_result(bool(errors), f"the errors of two starts of each site's loop are {errors}")
