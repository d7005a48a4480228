"""Reducers for h5py's read-only handles, which are opened again. A writable one is refused."""

import functools
import io
import operator
from typing import Any

import h5py
import msgspec

from recell.fingerprint.adapters.open_files import reduce_open_file
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.local_references import select_first
from recell.fingerprint.open_handles import h5py_checks
from recell.fingerprint.registry import Reduction, make_call, register_reducer
from recell.formats.errors import InputChangedError


class _OpenFile(msgspec.Struct):
    """Stands for one opening of a file. h5py makes a new `File` for it whenever code reads `.file`."""

    name: str


@functools.cache
def _get_open_file(identifier: int, name: str) -> _OpenFile:
    return _OpenFile(name)


@register_reducer(_OpenFile)
def _reduce_file(file: _OpenFile, encoder: Encoder) -> Reduction:
    return Reduction(h5py.File, (reduce_open_file(file.name, encoder), "r"))


@register_reducer(h5py.File, h5py.Group, h5py.Dataset)
def _reduce_handle(handle: Any, encoder: Encoder) -> Reduction:
    if not handle and type(handle) is h5py.Dataset:
        raise TypeError("it is closed, but may have cached its shape")
    if not handle:
        return make_call(create_closed_handle, type(handle))
    file = handle if type(handle) is h5py.File else handle.file
    if file.id.get_intent() != h5py.h5f.ACC_RDONLY or file.driver != "sec2":
        raise TypeError("it is writable or not a plain file")
    if check := h5py_checks.get(handle.id.fileno):
        try:
            check.check_file()
        except InputChangedError as error:
            raise TypeError(str(error)) from None
    root = _get_open_file(file.id.id, file.filename)
    return make_call(select_first, root) if handle is file else make_call(operator.getitem, root, handle.name)


def create_closed_handle(cls: type) -> Any:
    with h5py.File(io.BytesIO(), "w") as file:
        return {h5py.File: file, h5py.Group: file["/"]}[cls]
