"""Prints the `Interpreter` of interpreter.rs. It imports no installed package."""

import importlib.metadata
import importlib.util
import json
import platform
import sys
from pathlib import Path

specification = importlib.util.find_spec("moefed")
if specification is None or specification.origin is None:
    sys.exit("it does not have the moefed package")
import_paths = [*sys.path, str(Path(specification.origin).parents[1])]
# Of two distributions with one name, the first is imported.
distributions = [distribution.metadata for distribution in importlib.metadata.distributions()]
description = {
    "executable": str(Path(sys.executable).resolve()),
    "version": platform.python_version(),
    "prefix": sys.base_prefix,
    "import_paths": list(dict.fromkeys(path for path in import_paths if Path(path).is_absolute())),
    "distributions": {metadata["Name"] or "": metadata["Version"] or "" for metadata in reversed(distributions)},
}
print(json.dumps(description))
