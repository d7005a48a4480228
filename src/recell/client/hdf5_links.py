"""Finds the files to which an HDF5 file refers: by external links, virtual datasets or external storage."""

import functools
import importlib
import importlib.util
import os
from typing import Any

from recell.fingerprint.open_handles import read_file_version


def list_linked_files(path: str) -> list[str]:
    """Return those of `path`, transitively. Without h5py, none can be found."""
    found, pending = {path}, [path]
    while pending:
        name = pending.pop()
        targets = set(_list_targets(name, read_file_version(name))) - found
        found |= targets
        pending += targets
    return sorted(found - {path})


@functools.lru_cache(maxsize=2**16)
def _list_targets(path: str, version: object) -> list[str]:
    if not importlib.util.find_spec("h5py") or not (h5py := importlib.import_module("h5py")).is_hdf5(path):
        return []
    names: set[str] = set()
    with h5py.File(path, "r") as file:
        links: list[tuple[bytes, int]] = []
        file.id.links.visit(lambda name, info: links.append((name, info.type)), info=True)
        for name, kind in links:
            if kind == h5py.h5l.TYPE_EXTERNAL:
                names.add(os.fsdecode(file.id.links.get_val(name)[0]))
            elif kind == h5py.h5l.TYPE_HARD and isinstance(
                item := h5py.h5o.open(file.id, name), h5py.h5d.DatasetID
            ):
                names.update(_list_sources(h5py, item.get_create_plist()))
    # HDF5 looks for a relative name beside the file, and in the working directory.
    candidates = [(os.path.join(os.path.dirname(path), name), name) for name in names - {"."}]
    return [os.path.abspath(next(filter(os.path.exists, pair), pair[0])) for pair in candidates]


def _list_sources(h5py: Any, properties: Any) -> list[str]:
    if properties.get_layout() == h5py.h5d.VIRTUAL:
        return list(map(properties.get_virtual_filename, range(properties.get_virtual_count())))
    return [
        os.fsdecode(properties.get_external(index)[0]) for index in range(properties.get_external_count())
    ]
