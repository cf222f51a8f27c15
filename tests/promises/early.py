"""Early chunks, sent through the HTTP API for submissions that begin and never commit.

The manifests and chunks are copies of a published submission's, so this module needs no encoder and no BLAKE3.
"""

import itertools

from .cluster import ProgressError, wait_until

# A node may store only a "valid" chunk.
ALL_VARIANTS = ["valid", "flipped_bit", "other_site", "other_nonce"]


def require_success(cluster, *request, **options):
    response = cluster.require_response(*request, **options)
    if response["status"] not in (200, 202):
        raise ProgressError(f"expected status 200 or 202: {response}")
    return response


def read_submission(cluster, submission_id):
    """Return the manifest of a retained submission, and its chunks by stripe."""
    node, path = cluster.get_running_nodes()[0], f"/v1/submissions/{submission_id}"
    manifest = require_success(cluster, node, "auditor", "GET", f"{path}/manifest")["output"]
    stripes = [chunk["stripe"] for chunk in manifest["chunks"]]
    responses = [
        require_success(cluster, node, "auditor", "GET", f"{path}/chunks/{s}", is_binary=True) for s in stripes
    ]
    return manifest, {stripe: response["output"] for stripe, response in zip(stripes, responses, strict=True)}


class UncommittedSubmission:
    def __init__(self, cluster, manifest, variants):
        """The stripes of `manifest` take the `variants` in turn."""
        self.cluster, self.manifest = cluster, manifest
        self.variants = dict(zip([chunk["stripe"] for chunk in manifest["chunks"]], itertools.cycle(variants)))
        self.missing_stripes = None

    def send_early_chunks(self, chunks, other_site):
        for node, (stripe, variant) in zip(itertools.cycle(self.cluster.get_running_nodes()), self.variants.items()):
            site = other_site if variant == "other_site" else self.manifest["site"]
            nonce = self.manifest["nonce"] ^ (variant == "other_nonce")
            body = chunks[stripe][:-1] + bytes([chunks[stripe][-1] ^ (variant == "flipped_bit")])
            require_success(self.cluster, node, site, "PUT", f"/v1/early-chunks/{nonce}/{stripe}", body)

    def send_begin(self):
        request = self.cluster.get_running_nodes()[0], self.manifest["site"], "POST", "/v1/submissions", self.manifest
        return require_success(self.cluster, *request)["output"]

    def wait_until_stored(self):
        """Repeat the begin until it lists no stripe with a valid early chunk as missing."""

        def is_stored():
            self.missing_stripes = self.send_begin().get("missing_stripes", [])
            return all(self.variants[stripe] != "valid" for stripe in self.missing_stripes)

        wait_until(is_stored, f"the early chunks of {self.manifest['site']} to be stored")

    def record_outcome(self):
        """The base must be stale by now, so that the submission has a verdict."""
        self.cluster.history.record_event(
            "early_chunks",
            site=self.manifest["site"],
            base_version=self.manifest["base_version"],
            invalid_stripes=[stripe for stripe, variant in self.variants.items() if variant != "valid"],
            missing_stripes=self.missing_stripes,
            receipt=self.send_begin().get("receipt"),
        )


def begin_uncommitted_submissions(cluster, source_id, site):
    """Begin two copies of `source_id` for `site`: one with every variant of early chunk, one with valid ones only."""
    manifest, chunks = read_submission(cluster, source_id)
    submissions = []
    for nonce, variants in [(10, ALL_VARIANTS), (20, ["valid"])]:
        # `other_site` is the source's site, which begins nothing under this nonce.
        submission = UncommittedSubmission(cluster, manifest | {"site": site, "nonce": nonce}, variants)
        submission.send_early_chunks(chunks, other_site=manifest["site"])
        submission.send_begin()
        submissions.append(submission)
    for submission in reversed(submissions):
        submission.wait_until_stored()
    return submissions
