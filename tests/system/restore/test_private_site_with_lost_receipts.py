"""Private site with lost receipts."""

import torch

import moefed.torch
from system.harness import ApiCluster
from system.own_loop.torch_model import Model


def test_site_trains_although_the_receipts_of_its_base_are_lost():
    """The restore skipped a damaged record of receipts."""
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=1024, settings={"round_duration": "4s"})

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
    cluster.request_json("backup", "create", str(backup_directory))
    (backup_directory / "archive").write_bytes(b"")
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", str(backup_directory))
    cluster.request_json("backup", "confirm")
    errors = []
    for kit in 2 * kits:
        model = Model()
        try:
            with moefed.torch.Site(kit, model, timeout_seconds=20) as site:
                assert next(iter(site.iterate_rounds())).base_version > 0
        except moefed.VersionReleasedError as error:
            errors.append(error)
    assert not errors, f"the errors of two starts of each site's loop are {errors}"
