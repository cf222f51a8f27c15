"""The entry point of both training loops, and the calls that they share."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack
from os import PathLike
from typing import TYPE_CHECKING, Any, Literal, Self, overload

from torch.nn import Module

import moefed
from moefed._arguments import WeightsFormat, check_positive
from moefed.errors import InvalidInputError
from moefed.receipts import Receipt
from moefed.torch.model.ranks import UNLIMITED_TIMEOUT

if TYPE_CHECKING:
    from moefed.torch.loop.own_site import OwnSite
    from moefed.torch.loop.private.site import PrivateSite


class Site:
    """Connects a model to the cluster. The second argument selects the loop, whose class lists its further arguments.

    Args:
        config_path: The site's TOML file.
        model: An importable function that creates the model, for the private loop (`PrivateSite`). Or the module
            itself, for the site's own loop (`OwnSite`).
        policy: What to upload, and how.
        study: As in `moefed.Site`.
        routing: "manual" installs no routing hooks; the model then calls `record_routing`.
        description: Overrides what the client infers about the model's batches and routing.
        working_set: The experts to update before each round. By default, recent routing and the link decide.
        weights_format: By default "f32" if that download takes a small part of the round, and else "quantized".
        timeout_seconds: How long a request may make no progress before `UnavailableError`. By default the site waits
            for the cluster however long it takes.
        max_uplink_mbps, max_downlink_mbps: As in `moefed.Site`.
    """

    resumed_receipts: list[Receipt]
    """The receipts of the interrupted submissions that `iterate_rounds` finished."""
    _cleanup: ExitStack

    @overload
    def __new__(cls, config_path: str | PathLike[str], model: Module, *arguments: Any, **options: Any) -> "OwnSite": ...

    @overload
    def __new__(
        cls, config_path: str | PathLike[str], model: Callable[[], Module], *arguments: Any, **options: Any
    ) -> "PrivateSite": ...

    def __new__(cls, config_path: str | PathLike[str], model: object, *arguments: Any, **options: Any) -> "Site":
        from moefed.torch.loop.own_site import OwnSite
        from moefed.torch.loop.private.site import PrivateSite

        if not callable(model):
            raise InvalidInputError(f"model has type {type(model).__name__}, expected a function or a torch.nn.Module")
        return super().__new__(cls if cls is not Site else OwnSite if isinstance(model, Module) else PrivateSite)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the model and close the client. A running upload stops, and the next `iterate_rounds` resumes it."""
        self._cleanup.close()

    def iterate_rounds(self, round_count: int | None = None) -> Iterator[Any]:
        """Yield a round for each new version, `round_count` times or until the study ends.

        It first finishes any submission that a crash interrupted, and skips a version that the site has already
        contributed to. After the last round it waits for a background upload.

        After `moefed study finish`, or the last round of `moefed run --rounds`, the model holds the last version.
        """
        raise NotImplementedError


def check_site_options(routing: str, timeout_seconds: float | None) -> None:
    if routing not in ("hooks", "manual"):
        raise InvalidInputError(f"routing is {routing!r}, expected 'hooks' or 'manual'")
    check_positive("timeout_seconds", timeout_seconds)


def open_client(
    config_path: str | PathLike[str],
    study: str | None,
    timeout_seconds: float | None,
    weights_format: WeightsFormat | Literal["auto"],
    max_uplink_mbps: float | None,
    max_downlink_mbps: float | None,
) -> moefed.Site:
    return moefed.Site(
        config_path,
        study=study,
        timeout_seconds=timeout_seconds or UNLIMITED_TIMEOUT.total_seconds(),
        weights_format="f32" if weights_format == "auto" else weights_format,
        max_uplink_mbps=max_uplink_mbps,
        max_downlink_mbps=max_downlink_mbps,
    )


class WithoutPrivateCalls:
    """For the classes of the own loop."""

    def train_patients(self, *arguments: object, **options: object) -> None:
        raise InvalidInputError(
            "train_patients and evaluate_patients run in a worker process that builds its own model, but this Site was "
            "given a module. Nothing was charged. Change the script, in which both functions must be importable:\n"
            "    def create_model(): return MyModel()\n"
            "    def compute_loss(model, records): ...    # also compute_metrics(model, records)\n"
            '    if __name__ == "__main__":\n'
            '        with moefed.torch.Site("site.toml", create_model) as site: ...\n'
            "To get the trained weights, call site.load_latest() and site.copy_weights(model)"
        )

    evaluate_patients = train_patients
