"""Adapters for libraries that write files in ways that would look like a dependency."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from typing import Any

from recell.fingerprint.files import PortablePath
from recell.formats.context_variables import use_value
from recell.tracing.hooks.patching import Function, call_untraced, wrap_function, wrap_permanently
from recell.tracing.hooks.s3_writes import is_removal_optional
from recell.tracing.outputs.log_files import emit_log_record
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.scope import (
    Mode,
    ThreadMode,
    add_path_note,
    is_recording,
    make_absolute,
    mark_volatile,
    state,
    suspend_tracing,
)

MIN_PARALLEL_REMOVAL_COUNT = 16


def install_writer_hooks() -> None:
    wrap_permanently("logging", "FileHandler.emit", emit_log_record)
    wrap_function("shutil", "rmtree", _empty_tree_first)
    wrap_function("h5netcdf.core", "File.__init__", _open_h5netcdf_file)
    wrap_function("zarr.storage._fsspec", "FsspecStore.delete_dir", _clear_fsspec_store)
    wrap_function("rasterio", "open", _open_raster)
    wrap_function("rasterio.io", "BufferedDatasetWriter.close", _close_buffered_raster)
    wrap_function(
        "dask.dataframe.io.parquet.core", "ToParquetFunctionWrapper.__init__", _create_parquet_writer
    )


def _empty_tree_first(original: Function, path: Any, *args: Any, **kwargs: Any) -> Any:
    """Remove a cell's tree from many threads, and leave its root and any error to `original`.

    The removal of the root says all that the recorder needs. Observing each entry would cost several round
    trips.
    """
    if state.staging_directory or state.sandbox or not is_recording() or kwargs.get("dir_fd") is not None:
        return original(path, *args, **kwargs)
    root = make_absolute(path) if os.fspath(path) else ""
    with suspend_tracing():
        from recell.tracing.outputs.input_backups import InputBackups
        from recell.tracing.outputs.trees import list_removals, remove_paths

        try:
            is_plain = os.path.basename(root.rstrip("/")) not in ("", ".", "..")
            types = list_removals([root.rstrip("/")], [root.rstrip("/")]) if is_plain else {}
        except OSError:
            types = {}
    if len(types) >= MIN_PARALLEL_REMOVAL_COUNT:
        # The note names the backups that get this listing, so that the supervisor need not repeat it.
        backups, directory = InputBackups.current, os.path.normpath(make_absolute(""))
        state.send_note(
            Note(NoteKind.TREE_REMOVAL, os.fsdecode(path), backups.directory if backups else "", directory)
        )
        if backups:
            call_untraced(backups.save_paths, types)
        try:
            call_untraced(remove_paths, types)
        except OSError as error:
            mark_volatile(f"could not remove {error.filename}")
    result = original(path, *args, **kwargs)
    if len(types) >= MIN_PARALLEL_REMOVAL_COUNT and call_untraced(os.path.lexists, root):
        mark_volatile(f"could not remove {root}")
    return result


def _open_h5netcdf_file(
    original: Function, file: Any, path: Any, mode: str = "r", *args: Any, **kwargs: Any
) -> None:
    """In mode "w", h5netcdf tests whether `path` exists and disregards the result."""
    with ThreadMode(Mode.IGNORE_PROBES if mode == "w" else Mode.RECORD):
        original(file, path, mode, *args, **kwargs)


async def _clear_fsspec_store(original: Function, store: Any, prefix: str) -> None:
    """Zarr removes a local directory if it exists. Removing it first shows that its existence is no input."""
    file_system = getattr(store.fs, "sync_fs", store.fs)
    if type(file_system).__module__ == "fsspec.implementations.local" and not store.read_only:
        path = file_system._strip_protocol(f"{store.path}/{prefix}")
        # fsspec refuses to remove the working directory.
        if store.path and is_recording() and os.path.normpath(path) != os.path.normpath(make_absolute("")):
            shutil.rmtree(path, ignore_errors=True)
    with use_value(is_removal_optional, FileNotFoundError in store.allowed_exceptions):
        await original(store, prefix)


def _open_raster(original: Function, fp: Any, mode: Any = "r", *args: Any, **kwargs: Any) -> Any:
    is_appending = any(name.upper() == "APPEND_SUBDATASET" for name in kwargs)
    with _replace_raster(fp if mode in ("w", "w+") and not is_appending else None):
        return original(fp, mode, *args, **kwargs)


def _close_buffered_raster(original: Function, dataset: Any, *args: Any, **kwargs: Any) -> Any:
    """A format such as COG or PNG is written only when its dataset is closed."""
    with _replace_raster(dataset.name if dataset.mode in ("w", "w+") else None):
        return original(dataset, *args, **kwargs)


@contextlib.contextmanager
def _replace_raster(path: Any) -> Iterator[None]:
    """GDAL reads the old dataset and lists its directory only to delete it with its sidecar files."""
    if not (isinstance(path, str | os.PathLike) and is_recording()):
        yield
        return
    location = (os.fspath(path), "", os.path.normpath(make_absolute("")))
    state.send_note(Note(NoteKind.BEGIN_REPLACEMENT, *location))
    try:
        with ThreadMode(Mode.REMOVE_TREE):
            yield
    finally:
        state.send_note(Note(NoteKind.END_REPLACEMENT, *location))
    import glob

    directory, name = os.path.split(path)
    add_path_note(NoteKind.GLOB, directory, glob.escape(os.path.splitext(name)[0]) + ".*")


def _create_parquet_writer(original: Function, writer: Any, *args: Any, **kwargs: Any) -> None:
    """Dask has made the destination absolute, and its tasks would take that path as a literal."""
    original(writer, *args, **kwargs)
    if type(writer.path) is str and type(writer.fs).__module__ == "fsspec.implementations.local":
        writer.path = PortablePath(writer.path)
