"""The NumPy API. The Rust client does the caching, spooling, retrying and verification."""

import atexit
import json
import os
import weakref
from collections.abc import Callable, Iterable, Mapping
from datetime import timedelta
from functools import cached_property, partial
from os import PathLike
from pathlib import Path
from typing import Any, Self, SupportsFloat

import numpy as np
from numpy.typing import ArrayLike, NDArray

from moefed import _native
from moefed._arguments import (
    MAX_VERSION,
    Encoding,
    InputArgument,
    WeightsFormat,
    check_integer,
    check_positive,
    convert_delta,
    convert_tokens,
)
from moefed._state_files import LOGGER
from moefed.cohort import Statistic, report_statistics
from moefed.errors import InvalidInputError, MoefedError
from moefed.layout import Layout
from moefed.metrics import Evaluation, convert_metrics
from moefed.privacy import Privacy, RecordCount, RecordCounts
from moefed.receipts import Receipt, Status, parse_receipt
from moefed.rounds import RoundInfo
from moefed.snapshot import Snapshot
from moefed.upload import InvalidInputHandler, Upload

BYTES_PER_MEGABIT = 125_000

_NATIVE_SITES: weakref.WeakSet[_native.Site] = weakref.WeakSet()


@atexit.register
def _close_native_sites() -> None:
    """Stop the sites' threads. One that began a TLS handshake during the C exit handlers would abort the process."""
    for native_site in list(_NATIVE_SITES):
        native_site.close()


# A forked child would otherwise keep the state directories locked after its parent is killed.
os.register_at_fork(after_in_child=_close_native_sites)


class Site:
    """One site's client. It locks its study's part of the state directory until it is closed.

    Every call releases the GIL while it waits, and Ctrl-C cancels it.

    Args:
        config_path: The site's TOML file.
        study: The study to take part in. By default MOEFED_STUDY, the file's `study`, or the cluster's default study.
        timeout_seconds: How long a request may make no progress before `UnavailableError`. Not a limit on total time.
        weights_format: "bf16" and "quantized" download a rounded copy, in a half and a tenth of the bytes.
        max_uplink_mbps, max_downlink_mbps: Throttle transfers, to leave bandwidth for other traffic.
            MOEFED_UPLINK_MBPS and MOEFED_DOWNLINK_MBPS, which `moefed run` sets, lower them.
    """

    def __init__(
        self,
        config_path: str | PathLike[str],
        *,
        study: str | None = None,
        timeout_seconds: float = 600,
        weights_format: WeightsFormat = "f32",
        max_uplink_mbps: float | None = None,
        max_downlink_mbps: float | None = None,
    ) -> None:
        check_positive("timeout_seconds", timeout_seconds)
        self.max_uplink_mbps = max_uplink_mbps = _resolve_link_limit("uplink", max_uplink_mbps)
        max_downlink_mbps = _resolve_link_limit("downlink", max_downlink_mbps)
        self._native_site = _native.Site(
            config_path, timedelta(seconds=timeout_seconds), weights_format, max_uplink_mbps, max_downlink_mbps, study
        )
        _NATIVE_SITES.add(self._native_site)
        self.weights_format = weights_format
        """The format of a sync that names none. It may be changed between syncs."""
        self.name = self._native_site.get_name()
        self.study = self._native_site.get_study()
        self.privacy_mode = self._native_site.get_privacy_mode()
        """The kit's mode: "differential", "consortium" or "public"."""
        self.state_directory = Path(self._native_site.get_state_directory())
        self._max_downlink_mbps = max_downlink_mbps
        self._uploads: list[Upload] = []
        self._fit_report: _native.Task | None = None
        self._snapshots: weakref.WeakSet[Snapshot] = weakref.WeakSet()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Cancel running calls and uploads, and unlock the state directory."""
        self._native_site.close()

    @cached_property
    def layout(self) -> Layout:
        return Layout.from_json(json.loads(self._native_site.get_layout()))

    def get_round(self, min_version: int = 0) -> RoundInfo:
        """Return the state of the open round, once `min_version` is published."""
        text = self._start_round_query(min_version).wait(None)
        assert text is not None
        return RoundInfo.from_json(text)

    def _start_round_query(self, min_version: int) -> _native.Task:
        return self._native_site.start_round_query(check_integer("min_version", min_version, 0, MAX_VERSION))

    def _start_fit_report(self, report: Mapping[str, Any], measured_count: int | None) -> None:
        """Nothing waits for the request, and the next report cancels it. `measured_count` is None for a noisy one."""
        try:
            if self._fit_report is not None:
                self._fit_report.wait(timedelta(0))
        except MoefedError as error:
            LOGGER.warning("the previous round's error share was not reported: %s", error)
        self._fit_report = self._native_site.start_fit_report(json.dumps(report), measured_count)

    def get_uplink_mbps(self) -> float | None:
        """Return the rate of the last large upload, of this process or an earlier one."""
        bytes_per_second = self._native_site.get_uplink_rate()
        return None if bytes_per_second is None else bytes_per_second / BYTES_PER_MEGABIT

    def get_downlink_mbps(self) -> float | None:
        """Return the rate of the last large download, of this process or an earlier one."""
        bytes_per_second = self._native_site.get_downlink_rate()
        return None if bytes_per_second is None else bytes_per_second / BYTES_PER_MEGABIT

    def measure_uplink(self) -> None:
        """Send generated bytes for a few seconds, so that `get_uplink_mbps` has a rate before any upload."""
        self._native_site.measure_uplink()

    def _measure_encoded_bytes(self, deltas: NDArray[np.float32], base: NDArray[np.float32], encoding: Encoding) -> int:
        return self._native_site.measure_encoded_bytes(deltas.tobytes(), base.tobytes(), encoding)

    def list_missing_experts(self) -> list[int]:
        """Return the experts of which the cache holds no complete version."""
        return self._native_site.list_missing_experts()

    def sync(
        self, experts: Iterable[int] | None = None, *, min_version: int = 0, weights_format: WeightsFormat | None = None
    ) -> Snapshot:
        """Wait until `min_version` is published, then download what changed in the latest version.

        The gate and the frozen tensors are always included. `experts` defaults to all; the snapshot fetches others
        when they are read. In differential mode it downloads all experts, because a choice could reveal the patients.
        """
        indexes = None if experts is None else [self.layout.check_expert(expert) for expert in experts]
        return self._sync_experts(None if self.privacy_mode == "differential" else indexes, min_version, weights_format)

    def _sync_experts(
        self, indexes: list[int] | None, min_version: int, weights_format: WeightsFormat | None = None
    ) -> Snapshot:
        min_version = check_integer("min_version", min_version, 0, MAX_VERSION)
        for snapshot in list(self._snapshots):
            snapshot._observe_synced_format()
        outcome = self._native_site.sync(min_version, indexes, weights_format or self.weights_format)
        self._snapshots.add(snapshot := Snapshot(self._native_site, self.layout, outcome))
        return snapshot

    def submit(
        self,
        base_version: int,
        deltas: Mapping[str, ArrayLike],
        tokens: Mapping[int, int],
        *,
        encoding: Encoding = "lossless",
        privacy: Privacy | None = None,
        records: RecordCounts | None = None,
    ) -> Receipt:
        """Upload the deltas of the gate and of the experts in `tokens`, and return the cluster's decision.

        The same arguments resume an interrupted upload or return the same receipt.
        The arrays are read in place, so no thread may modify them during the call.

        `records` has the distinct records of every expert that any reached, and optionally of "shared". It is
        required unless the kit has no privacy floors. The receipt names what those withheld.
        """
        submission_input = _build_input(base_version, deltas, tokens, encoding, privacy, records)
        receipt, withheld_tensors = json.loads(self._native_site.submit(submission_input))
        return self._create_upload(submission_input, receipt and parse_receipt(receipt), 0, withheld_tensors).wait()

    def submit_in_background(
        self,
        base_version: int,
        deltas: Mapping[str, ArrayLike],
        tokens: Mapping[int, int],
        *,
        encoding: Encoding = "lossless",
        privacy: Privacy | None = None,
        records: RecordCounts | None = None,
    ) -> Upload:
        """Like `submit`, but return as soon as the deltas are in the spool. The arrays are then free to change."""
        return self._start_upload(_build_input(base_version, deltas, tokens, encoding, privacy, records))

    def _start_upload(self, submission_input: InputArgument, handler: InvalidInputHandler | None = None) -> Upload:
        submission, withheld_tensors = self._native_site.prepare(submission_input)
        if submission is None:
            return self._create_upload(submission_input, None, 0, withheld_tensors)
        start_task = partial(self._native_site.start_upload, submission)
        upload = self._create_upload(submission_input, start_task, submission.encoded_bytes, withheld_tensors, handler)
        # A task is cancelled with its last reference, and the caller need not keep one.
        self._uploads = [*(other for other in self._uploads if not other.is_done()), upload]
        return upload

    def _create_upload(
        self,
        submission_input: InputArgument,
        outcome: Callable[[], _native.Task] | Receipt | None,
        encoded_bytes: int,
        withheld_tensors: dict[str, str],
        handler: InvalidInputHandler | None = None,
    ) -> Upload:
        counts = submission_input.expert_records or {}
        shortfalls = {
            expert: text for expert in sorted(counts) if (text := self._find_shortfall(expert, counts[expert]))
        }
        outcome = outcome or Receipt(Status.WITHHELD, "", self.name, submission_input.base_version, None, None, None)
        return Upload(outcome, encoded_bytes, shortfalls, withheld_tensors, handler)

    @cached_property
    def _floors(self) -> _native.Floors:
        return self._native_site.get_floors()

    def _find_shortfall(self, key: int | str, count: RecordCount) -> str | None:
        """Return the floor that `count` misses for the expert `key`, or for shared tensors if `key` is a name."""
        return self._floors.find_shortfall(key if isinstance(key, int) else None, count)

    def report_metrics(self, metrics: Mapping[str, SupportsFloat], *, version: int, record_count: int) -> Status:
        """Report the scores of `version` on `record_count` records. A repeated name replaces its earlier value.

        It is withheld below the kit's `min_records`, and refused once four later versions are published.
        """
        version = check_integer("version", version, 0, MAX_VERSION)
        record_count = check_integer("record_count", record_count, 1)
        response = self._native_site.report_metrics(version, record_count, convert_metrics(metrics))
        status = Status(json.loads(response)["status"])
        if status != Status.ACCEPTED:
            cause = "it is too old" if status == Status.REFUSED else f"record_count {record_count} is below min_records"
            LOGGER.warning("the metrics of version %d are %s: %s", version, status, cause)
        return status

    def report_statistics(
        self,
        patients: Mapping[Any, Any],
        statistics: Mapping[str, Statistic],
        *,
        budget_share: float = 0.005,
        release_seconds: float | None = None,
    ) -> dict[str, dict[str, float]]:
        """Report and return noisy statistics of the cohort. A name with one definition is computed once in a study.

        Args:
            patients: Maps each patient's identifier to all of that patient's records, which it may load lazily.
            budget_share: What each new statistic costs a patient, as a share of the kit's or the approval's budget.
            release_seconds: In differential mode, new results are sent after this time, so that the time of reading
                the patients does not show. By default a tenth of a round.
        """
        check_positive("release_seconds", release_seconds)
        return report_statistics(self._native_site, patients, statistics, budget_share, release_seconds)

    def list_metrics(self, from_version: int = 0) -> list[Evaluation]:
        """Return the means over all sites and this site's own values, by version."""
        page = self._native_site.list_evaluations(check_integer("from_version", from_version, 0, MAX_VERSION))
        return [Evaluation.from_json(value, self.name) for value in json.loads(page)["versions"]]

    def resume_submissions(self) -> list[Receipt]:
        """Finish every spooled submission that has no receipt, as after a crash or an `UnavailableError`.

        It logs a warning for one that it skips: one that is damaged, that a later input for its base has replaced, or
        that was spooled under lower privacy floors than the kit's.
        """
        return [parse_receipt(receipt) for receipt in json.loads(self._native_site.resume_submissions())]

    def list_receipts(self) -> list[Receipt]:
        """Return the receipts in the state directory, by base version."""
        return [parse_receipt(receipt) for receipt in json.loads(self._native_site.list_receipts())]


def _resolve_link_limit(direction: str, max_mbps: float | None) -> float | None:
    """Return the lower of `max_mbps` and the environment's limit for `direction`."""
    check_positive(f"max_{direction}_mbps", max_mbps)
    variable = f"MOEFED_{direction.upper()}_MBPS"
    if not (text := os.environ.get(variable)):
        return max_mbps
    try:
        environment_mbps = float(text)
    except ValueError:
        raise InvalidInputError(f"{variable} is {text!r}, expected a number") from None
    check_positive(variable, environment_mbps)
    return min(environment_mbps, max_mbps or environment_mbps)


def _build_input(
    base_version: int,
    deltas: Mapping[str, ArrayLike],
    tokens: Mapping[int, int],
    encoding: Encoding,
    privacy: Privacy | None,
    records: RecordCounts | None,
) -> InputArgument:
    base_version = check_integer("base_version", base_version, 0, MAX_VERSION)
    tensors = [convert_delta(name, delta) for name, delta in deltas.items()]
    submission_input = InputArgument(base_version, tensors, convert_tokens(tokens), encoding, privacy)
    if records is None:
        return submission_input
    counts = {key: count if isinstance(count, RecordCount) else RecordCount(count) for key, count in records.items()}
    shared_records = counts.pop("shared", None)
    expert_records = {check_integer("an expert index in records", key, 0): count for key, count in counts.items()}
    # An unused expert is not a withheld one, for which the router's sent rows would be centered.
    expert_records = {
        expert: count for expert, count in expert_records.items() if count.records or expert in submission_input.tokens
    }
    return submission_input._replace(expert_records=expert_records, shared_records=shared_records)
