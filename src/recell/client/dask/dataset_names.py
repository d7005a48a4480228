"""Makes the names of an opened dataset's layers depend on the notebook's directory.

A layer that is restored in another directory keeps its name, but reads that directory's file. Dask would
merge it with a layer that opens the original file.
"""

import functools
from typing import Any

from recell.libraries.patching import patch_function
from recell.tracing.scope import state


@functools.cache
def install_name_hook() -> None:
    patch_function("xarray.backends.api", "_get_mtime", _add_directory)


def _add_directory(original: Any, /, *arguments: Any) -> Any:
    """xarray only passes the result to `tokenize`."""
    return (original(*arguments), state.view.directory) if state.view else original(*arguments)
