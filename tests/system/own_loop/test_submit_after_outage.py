"""Submit after outage."""

import contextlib
import os
import signal
import time

import pytest
import torch

import moefed.torch
from system.harness.local_cluster import start_local_cluster
from system.harness.models import PatientClassifier, create_cohort, take_step


def test_second_submit_tries_the_cluster_again():
    """The first call ends with UnavailableError."""
    model = PatientClassifier()
    with (
        start_local_cluster(model, "--backbone=shared") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, shared={"": "all_rows"}, timeout_seconds=3) as site,
    ):
        node_ids = [int(path.read_text()) for path in cluster.directory.glob("nodes/*/pid")]
        training_round = next(site.iterate_rounds())
        training_round.add_records(range(512))
        take_step(torch.optim.SGD(model.parameters(), lr=0.5), model.compute_loss(create_cohort(512, 1)))
        with contextlib.ExitStack() as stack, contextlib.suppress(moefed.UnavailableError):
            for process_id in node_ids:
                stack.callback(os.kill, process_id, signal.SIGCONT)
                os.kill(process_id, signal.SIGSTOP)
            training_round.submit()
        time.sleep(6)
        print(f"the cluster answers again: open round {site.client.get_round().open_round}")
        started_at = time.monotonic()
        try:
            print(f"second submit: {training_round.submit().status}")
        except moefed.UnavailableError as error:
            print(f"second submit raised after {time.monotonic() - started_at:.4f} s: {error}")
            pytest.fail()
