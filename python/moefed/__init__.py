"""The site client of moefed: a NumPy API here, and a PyTorch training loop in `moefed.torch`."""

import importlib
from types import ModuleType

from moefed._arguments import Encoding, WeightsFormat
from moefed.cohort import Categories, Count, Histogram, Mean, Scores
from moefed.errors import (
    AuthenticationError,
    InvalidInputError,
    ModelMismatchError,
    MoefedError,
    StateLockedError,
    StorageError,
    StudyFinishedError,
    UnavailableError,
    VersionReleasedError,
)
from moefed.layout import Group, Layout, TensorPart
from moefed.metrics import Evaluation
from moefed.privacy import Privacy, RecordCount
from moefed.receipts import Outlier, Receipt, RefusalReason, Status
from moefed.rounds import RoundInfo
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.upload import Upload

__all__ = [
    "AuthenticationError",
    "Categories",
    "Count",
    "Encoding",
    "Evaluation",
    "Group",
    "Histogram",
    "InvalidInputError",
    "Layout",
    "Mean",
    "ModelMismatchError",
    "MoefedError",
    "Outlier",
    "Privacy",
    "Receipt",
    "RecordCount",
    "RefusalReason",
    "RoundInfo",
    "Scores",
    "Site",
    "Snapshot",
    "StateLockedError",
    "Status",
    "StorageError",
    "StudyFinishedError",
    "TensorPart",
    "UnavailableError",
    "Upload",
    "VersionReleasedError",
    "WeightsFormat",
]


def __getattr__(name: str) -> ModuleType:
    """Import `moefed.torch` on first use, because PyTorch is optional."""
    if name != "torch":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return importlib.import_module("moefed.torch")
