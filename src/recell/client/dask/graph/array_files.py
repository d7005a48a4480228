"""Finds the local files behind the arrays that a graph reads and writes."""

import os
import re
import zlib
from pathlib import Path
from typing import Any

from recell.client.dask.graph.costs import get_defining_package
from recell.fingerprint.bound_managers import manager_checks
from recell.fingerprint.files import PortablePath, get_logical_path
from recell.tracing.scope import suspend_tracing

_SLOW_CODECS = re.compile("bz2|bzip2|gzip|lzma|szip|zlib", re.IGNORECASE)


def locate_array(array: Any) -> Path | None:
    """Return the physical path of the local netCDF file or Zarr array that `array` is or wraps, if any."""
    return _resolve_path(path) if (path := _get_array_path(array)) else None


def _resolve_path(path: str | Path) -> Path:
    with suspend_tracing():
        return Path(path).resolve()


def hash_file_path(value: Any) -> int:
    """Return a hash of the file that the lazy array or PortablePath `value` stands for, or 0."""
    path = value if type(value) is PortablePath else _get_array_path(value)
    return zlib.crc32(os.fsencode(get_logical_path(path))) if os.path.isabs(path) else 0


def _get_array_path(array: Any) -> str:
    array = _unwrap_array(array)
    if is_local_zarr_array(array):
        path: object = os.path.join(get_store_directory(_get_chunk_store(array)), array.path)
    elif get_defining_package(type(array)) == "xarray":
        path = getattr(getattr(array, "datastore", None), "_filename", None)
    else:
        return ""
    return path if isinstance(path, str) and "://" not in path else ""


def is_local_zarr_array(value: Any) -> bool:
    return is_zarr_array(value) and bool(get_store_directory(_get_chunk_store(value)))


def get_store_directory(store: Any) -> str:
    """Return the directory of a local store of Zarr 3 or Zarr 2, or else ""."""
    attribute = {"LocalStore": "root", "DirectoryStore": "path"}.get(type(store).__name__)
    return str(getattr(store, attribute)) if attribute and get_defining_package(type(store)) == "zarr" else ""


def locate_store(store: Any) -> Path | None:
    """Return the physical directory of `store`, which is anything that Zarr opens, if it is local."""
    from fsspec.core import split_protocol
    from fsspec.implementations.local import LocalFileSystem

    if isinstance(store, str | os.PathLike):
        protocol, path = split_protocol(os.fspath(store))
        return _resolve_path(os.path.expanduser(path)) if protocol in (None, "file", "local") else None
    if directory := get_store_directory(store):
        return _resolve_path(directory)
    if hasattr(store, "recorded"):  # A store that checks its reads (fingerprint/adapters/zarr.py).
        return _resolve_path(store.root)
    file_system = getattr(store, "fs", None)
    if isinstance(getattr(file_system, "sync_fs", file_system), LocalFileSystem):
        return locate_store(store.root if hasattr(store, "root") else store.path)
    wrapped = getattr(store, "_store", None)
    return None if wrapped is None else locate_store(wrapped)


def locate_source(value: Any) -> Path | None:
    """As `locate_array`, but also for a Zarr array behind fsspec or a wrapper store."""
    if not is_zarr_array(array := _unwrap_array(value)):
        return locate_array(array)
    directory = locate_store(_get_chunk_store(array))
    return directory and _resolve_path(directory / array.path)


def is_checked_store(store: Any) -> bool:
    return getattr(store, "recorded", None) is not None or type(store).__name__ == "MemoryStore"


def is_checked_source(value: Any) -> bool:
    """Return whether `value` is or wraps an array that checks its own reads, or that is in memory."""
    if is_zarr_array(array := _unwrap_array(value)):
        return is_checked_store(_get_chunk_store(array))
    store = getattr(array, "datastore", None) if get_defining_package(type(array)) == "xarray" else None
    manager = getattr(store, "_manager", None)
    return type(array).__name__ == "ndarray" or (manager is not None and manager in manager_checks)


def locate_s3_array(value: Any) -> str:
    """Return "bucket/prefix" if `value` is or wraps an array of Zarr 3 that s3fs stores, or else ""."""
    if not is_zarr_array(array := _unwrap_array(value)):
        return ""
    classes = (type(array.store), type(getattr(array.store, "fs", None)))
    names = [(get_defining_package(cls), cls.__name__) for cls in classes]
    if names != [("zarr", "FsspecStore"), ("s3fs", "S3FileSystem")]:
        return ""
    return f"{array.store.fs._strip_protocol(array.store.path)}/{array.path}".rstrip("/")


def is_in_process_zarr_array(value: Any) -> bool:
    """Return whether `value` wraps a Zarr array whose store has neither a directory nor a file system."""
    if not is_zarr_array(array := _unwrap_array(value)):
        return False
    store = _get_chunk_store(array)
    return not (get_store_directory(store) or hasattr(store, "fs"))


def is_zarr_array(value: Any) -> bool:
    return (get_defining_package(type(value)), type(value).__name__) == ("zarr", "Array")


def _get_chunk_store(array: Any) -> Any:
    """With consolidated metadata, an array of Zarr 2 has a second store for its chunks."""
    return getattr(array, "chunk_store", array.store)


def is_fast_to_decode(array: Any) -> bool:
    """Return whether one thread reads the locatable `array` about as fast as it would receive the data."""
    array = _unwrap_array(array)
    if is_local_zarr_array(array):
        return not _SLOW_CODECS.search(
            repr(array.compressors if hasattr(array, "compressors") else array.compressor)
        )
    try:
        with suspend_tracing():
            variable = array.get_array()
            return not any(
                _SLOW_CODECS.search(name) for name, used in (variable.filters() or {}).items() if used
            )
    except (AttributeError, OSError):
        return False


def get_compressed_chunk_shape(array: Any) -> tuple[int, ...]:
    """Return the shape of the units that reading `array` decompresses, or () if there are none."""
    array = _unwrap_array(array)
    if is_zarr_array(array):
        is_compressed = array.compressors if hasattr(array, "compressors") else array.compressor
        return tuple(array.chunks) if is_compressed else ()
    try:
        with suspend_tracing():
            variable = array.get_array() if hasattr(array, "datastore") else array
            if hasattr(variable, "filters"):  # netCDF4. The others are h5py and h5netcdf.
                return tuple(variable.chunking()) if (variable.filters() or {}).get("complevel") else ()
            return tuple(variable.chunks) if variable.compression else ()
    except (AttributeError, OSError):
        return ()


def _unwrap_array(array: Any) -> Any:
    """Remove xarray's indexing and decoding layers, down to a Zarr array or a netCDF backend array."""
    while get_defining_package(type(array)) == "xarray" and not hasattr(array, "datastore"):
        array = array.get_array() if hasattr(array, "get_array") else getattr(array, "array", None)
    return array
