"""Makes the names of xarray's layers that read files depend on the notebook's directory.

Those names come from absolute paths. A layer that is restored in another directory keeps its name, but reads
that directory's file. Dask would merge it with a layer that opens the original file. The same holds for a
layer that `--from-cell` binds to an earlier version of the file.
"""

import functools
from typing import Any

from recell.fingerprint.input_binding import get_continued_binding
from recell.libraries.patching import patch_function
from recell.tracing.scope import state


@functools.cache
def install_name_hook() -> None:
    patch_function("xarray.namedarray.daskmanager", "DaskManager.from_array", _create_array)


def _create_array(original: Any, manager: Any, /, data: Any, chunks: Any, **options: Any) -> Any:
    from dask.base import tokenize

    name = options.get("name")
    if state.view and name is not False and type(data).__name__ == "ImplicitToExplicitIndexingAdapter":
        name = name if isinstance(name, str) else f"array-{tokenize(data, chunks, options)}"
        token = tokenize(state.view.directory, getattr(get_continued_binding(), "name_suffix", ""))
        options["name"] = f"{name}-{token[:16]}"
    return original(manager, data, chunks, **options)
