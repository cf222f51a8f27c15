"""The NumPy API. The Rust client does the caching, spooling, retrying and verification."""

import atexit
import json
import os
import weakref
from collections.abc import Iterable, Mapping
from datetime import timedelta
from functools import cached_property
from os import PathLike
from typing import Self

from numpy.typing import ArrayLike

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
from moefed.layout import Layout
from moefed.privacy import Privacy
from moefed.receipts import Receipt, parse_receipt
from moefed.rounds import RoundInfo
from moefed.snapshot import Snapshot
from moefed.upload import Upload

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
    """One site's client. It locks the site's state directory until it is closed.

    Every call releases the GIL while it waits, and Ctrl-C cancels it.

    Args:
        config_path: The site's TOML file.
        timeout_seconds: How long a request may make no progress before `UnavailableError`. Not a limit on total time.
        weights_format: "bf16" downloads rounded weights, which take fewer bytes.
        max_uplink_mbps: Throttles uploads, to leave bandwidth for other traffic.
    """

    def __init__(
        self,
        config_path: str | PathLike[str],
        *,
        timeout_seconds: float = 600,
        weights_format: WeightsFormat = "f32",
        max_uplink_mbps: float | None = None,
    ) -> None:
        check_positive("timeout_seconds", timeout_seconds)
        check_positive("max_uplink_mbps", max_uplink_mbps)
        self._native_site = _native.Site(
            config_path, timedelta(seconds=timeout_seconds), weights_format, max_uplink_mbps
        )
        _NATIVE_SITES.add(self._native_site)
        self._uploads: list[Upload] = []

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

    def get_uplink_mbps(self) -> float | None:
        """Return the rate of the last large upload, of this process or an earlier one."""
        bytes_per_second = self._native_site.get_uplink_rate()
        return None if bytes_per_second is None else bytes_per_second / BYTES_PER_MEGABIT

    def sync(self, experts: Iterable[int] | None = None, *, min_version: int = 0) -> Snapshot:
        """Wait until `min_version` is published, then download what changed in the latest version.

        The gate and the frozen tensors are always included. `experts` defaults to all; the snapshot fetches others
        when they are read.
        """
        indexes = None if experts is None else [self.layout.check_expert(expert) for expert in experts]
        outcome = self._native_site.sync(check_integer("min_version", min_version, 0, MAX_VERSION), indexes)
        return Snapshot(self._native_site, self.layout, outcome)

    def submit(
        self,
        base_version: int,
        deltas: Mapping[str, ArrayLike],
        tokens: Mapping[int, int],
        *,
        encoding: Encoding = "lossless",
        privacy: Privacy | None = None,
    ) -> Receipt:
        """Upload the deltas of the gate and of the experts in `tokens`, and return the cluster's decision.

        The same arguments resume an interrupted upload or return the same receipt, unless `privacy` adds noise.
        The arrays are read in place, so no thread may modify them during the call.
        """
        submission_input = _build_input(base_version, deltas, tokens, encoding, privacy)
        return parse_receipt(json.loads(self._native_site.submit(submission_input)))

    def submit_in_background(
        self,
        base_version: int,
        deltas: Mapping[str, ArrayLike],
        tokens: Mapping[int, int],
        *,
        encoding: Encoding = "lossless",
        privacy: Privacy | None = None,
    ) -> Upload:
        """Like `submit`, but return as soon as the deltas are in the spool. The arrays are then free to change."""
        return self._start_upload(_build_input(base_version, deltas, tokens, encoding, privacy))

    def _start_upload(self, submission_input: InputArgument) -> Upload:
        submission = self._native_site.prepare(submission_input)
        upload = Upload(self._native_site.start_upload(submission), submission.encoded_bytes)
        # A task is cancelled with its last reference, and the caller need not keep one.
        self._uploads = [*(other for other in self._uploads if not other.is_done()), upload]
        return upload

    def resume_submissions(self) -> list[Receipt]:
        """Finish every spooled submission that has no receipt, as after a crash or an `UnavailableError`."""
        return [parse_receipt(receipt) for receipt in json.loads(self._native_site.resume_submissions())]

    def list_receipts(self) -> list[Receipt]:
        """Return the receipts in the state directory, by base version."""
        return [parse_receipt(receipt) for receipt in json.loads(self._native_site.list_receipts())]


def _build_input(
    base_version: int,
    deltas: Mapping[str, ArrayLike],
    tokens: Mapping[int, int],
    encoding: Encoding,
    privacy: Privacy | None,
) -> InputArgument:
    base_version = check_integer("base_version", base_version, 0, MAX_VERSION)
    tensors = [convert_delta(name, delta) for name, delta in deltas.items()]
    return InputArgument(base_version, tensors, convert_tokens(tokens), encoding, privacy)
