"""Keeps the momentum of private steps through restarts. It must hold only noisy gradients that are charged."""

import shutil
import zipfile
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from moefed._state_files import LOGGER, replace_file
from moefed.errors import StorageError
from moefed.layout import Layout
from moefed.torch.loop.private.gradient_space import Floats

FILE_NAME = "momentum-1.npz"
"""The name includes the version of the file format."""
MIN_FREE_SPACE_FACTOR = 3
"""In multiples of the file's size. The next sync and the next spool take precedence."""


class Momentum(NamedTuple):
    series: tuple[int, ...]
    """The momentum starts again when this changes."""
    velocities: dict[str, Floats]
    variance: float = 0.0


def read_momentum(state_directory: Path, layout: Layout, series: tuple[int, ...]) -> Momentum:
    """Return no velocities unless the stored ones are of `series` and `layout`."""
    path = state_directory / FILE_NAME
    shapes = {part.name: tuple(part.shape) for group in (layout.gate, *layout.experts) for part in group.parts}
    try:
        with path.open("rb") as file, np.load(file) as archive:
            if archive["series"] == repr(series):
                velocities = {name: archive[f"arr_{index}"] for index, name in enumerate(archive["names"].tolist())}
                if all(shapes.get(name) == it.shape for name, it in velocities.items()):
                    return Momentum(series, velocities, float(archive["variance"]))
    except FileNotFoundError:
        pass
    except (OSError, EOFError, KeyError, ValueError, RuntimeError, zipfile.BadZipFile) as error:
        LOGGER.warning("cannot read %s, so this step has no momentum: %s", path, error)
    return Momentum(series, {})


def write_momentum(state_directory: Path, momentum: Momentum) -> None:
    """A failed write does not interrupt the training, and leaves no outdated file."""
    path, (series, velocities, variance) = state_directory / FILE_NAME, momentum
    min_free_bytes = MIN_FREE_SPACE_FACTOR * sum(it.nbytes for it in velocities.values())
    try:
        path.unlink(missing_ok=True)
        if (free_bytes := shutil.disk_usage(state_directory).free) < min_free_bytes:
            raise StorageError(f"{free_bytes} bytes are free, expected at least {min_free_bytes}")
        with replace_file(path) as file:
            np.savez(file, *velocities.values(), names=list(velocities), series=repr(series), variance=variance)
    except (OSError, StorageError) as error:
        LOGGER.warning("cannot write %s, so a restart would lose the momentum: %s", path, error)
        with suppress(OSError):
            path.with_suffix(".tmp").unlink()
