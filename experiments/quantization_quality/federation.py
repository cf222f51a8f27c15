"""Trains one task through a three-node cluster with the PyTorch loop. The sites share this process and take turns."""

import copy
import tempfile
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from pathlib import Path

import moefed.torch
from moefed.testing import LocalCluster

ENCODINGS = {"lossless": ("lossless", "f32"), "quantized": ("quantized", "quantized")}


@contextmanager
def start_cluster(save_checkpoint, site_count, options, round_duration="6h"):
    with tempfile.TemporaryDirectory() as directory:
        model_path = save_checkpoint(Path(directory))
        keywords = {"site_count": site_count, "round_duration": round_duration, "options": options}
        with LocalCluster(Path(directory, "cluster"), model_path, **keywords) as cluster:
            yield cluster


def check_receipt(receipt, expected_status, expected_encoding):
    if (receipt.status, receipt.encoding) != (expected_status, expected_encoding):
        raise RuntimeError(f"expected status {expected_status} and encoding {expected_encoding}: {receipt}")


def audit_version(cluster, version):
    if not cluster.run_command("audit", f"--version={version}")["matches"]:
        raise RuntimeError(f"version {version} differs from the merge of its contributions")


def train_federation(task, arm):
    """Return the scores of the last exact versions, and under "copy" those of the weights that a site holds."""
    encoding, weights_format = ENCODINGS[arm]
    scores, encoded_bytes, delta_bytes = defaultdict(list), 0, 0
    with ExitStack() as stack:
        options = ["--public-data", *task.cluster_options]
        cluster = stack.enter_context(start_cluster(task.save_checkpoint, task.site_count + 1, options))

        def open_site(index, model, site_format):
            excluded_experts = task.list_excluded_experts(index)
            policy = moefed.torch.UploadPolicy(
                encoding=encoding, assumed_uplink_mbps=1000, excluded_experts=excluded_experts
            )
            site = moefed.torch.Site(cluster.get_site_config(index), model, policy, weights_format=site_format)
            return stack.enter_context(site)

        models = [copy.deepcopy(task.model) for _ in range(task.site_count)]
        sites = [open_site(index, model, weights_format) for index, model in enumerate(models)]
        evaluator = open_site(task.site_count, task.model, "f32")
        iterators = [site.iterate_rounds() for site in sites]
        initial_scores = task.evaluate_model(task.model) if arm == "lossless" else None
        for version in range(1, task.round_count + 1):
            for index, (model, rounds) in enumerate(zip(models, iterators, strict=True)):
                training_round = next(rounds)
                assert training_round.snapshot.weights_format == weights_format
                task.train_model(index, model)
                check_receipt(receipt := training_round.submit(), "accepted", encoding)
                encoded_bytes += training_round.upload.encoded_bytes
                delta_bytes += receipt.selection.delta_bytes
            cluster.close_round()
            if version > task.round_count - task.scored_version_count:
                evaluator.load_latest(version)
                for name, score in task.evaluate_model(task.model).items():
                    scores[name].append(score)
        audit_version(cluster, task.round_count)
        sites[0].load_latest(task.round_count, weights_format=weights_format)
        copy_scores = None if arm == "lossless" else task.evaluate_model(models[0])
    upload_bits = round(32 * encoded_bytes / delta_bytes, 2)
    return {"initial": initial_scores, "scores": scores, "copy": copy_scores, "upload_bits": upload_bits}
