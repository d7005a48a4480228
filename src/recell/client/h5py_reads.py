"""Checks each read through an h5py handle from `load_checkpoint`, whose file may be overwritten in place."""

import functools
import os
from collections.abc import Callable
from typing import Any

from recell.client.recorded_files import Version, read_file_states
from recell.client.recorded_inputs import LoadedInputs
from recell.fingerprint.open_handles import h5py_checks, require_same_file
from recell.libraries.patching import patch_function


def bind_h5py_file(handle: Any, inputs: LoadedInputs) -> None:
    """The file of `handle` must keep the content with which it has just been loaded."""
    if handle:
        _install_hooks()
        path = os.path.abspath(handle.file.filename)
        version = inputs.files.find_version(path) or Version(read_file_states([path])[0])
        h5py_checks[handle.id.fileno] = inputs.create_file_check(path, version)


@functools.cache
def _install_hooks() -> None:
    for name in ("__getitem__", "read_direct"):
        patch_function("h5py._hl.dataset", f"Dataset.{name}", _read_checked)
    patch_function("h5py._hl.group", "Group.__getitem__", _read_checked)  # A link may lead to another file.


def _read_checked(original: Callable[..., Any], dataset: Any, /, *args: Any, **kwargs: Any) -> Any:
    if not (dataset and (check := h5py_checks.get(dataset.id.fileno))):
        return original(dataset, *args, **kwargs)
    with require_same_file(check.path):
        check.check_file()
        return original(dataset, *args, **kwargs)
