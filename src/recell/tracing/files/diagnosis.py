"""What `recell doctor` says about the file system of a directory."""

import contextlib
import os
import tempfile
import time

from recell.tracing.files.mounts import IMAGE_TYPES, Mount, get_mount_table
from recell.tracing.files.signatures import get_version_signature, is_verifiable
from recell.tracing.files.states import TEMPORARY_PREFIX
from recell.tracing.files.status import StatusReader, fetch_status
from recell.tracing.files.timestamps import MAX_WRITER_SKEW_NS, SECOND_NS, get_resolution_ns


def describe_file_system(directory: str) -> tuple[str, bool]:
    """Return a description, and whether unchanged files there are recognized reliably and without reading."""
    reader = StatusReader()
    try:
        path, status, _ = reader.resolve_path(os.path.abspath(directory))
    except OSError as error:
        return f"cannot examine {directory}: {error.strerror}", False
    mount = get_mount_table(0).find_mount(path)
    phrases, is_ok = [f"{mount.type or 'unknown type'} at {mount.path}", _describe_caching(mount)], True
    new_status = _create_probe_file(path)
    resolution = get_resolution_ns(new_status or status)
    phrases.append("whole-second timestamps" if resolution >= SECOND_NS else "sub-second timestamps")
    if new_status:
        skew = new_status.st_ctime_ns - time.time_ns()
        if abs(skew) > resolution + SECOND_NS:
            phrases.append(f"its clock is {abs(skew) / SECOND_NS:.0f} s {'ahead' if skew > 0 else 'behind'}")
        if abs(skew) > MAX_WRITER_SKEW_NS:
            phrases.append("synchronize the clocks of its servers and clients")
            is_ok = False
    elif not is_verifiable(get_version_signature(path, status, reader)):
        phrases.append("its times may be fixed and its image file is unknown, so each check reads the files")
        is_ok = False
    return "; ".join(phrases), is_ok


def _describe_caching(mount: Mount) -> str:
    if mount.is_local:
        return "read-only image" if mount.type in IMAGE_TYPES else "local"
    if mount.is_shared:
        return f"checks bypass its caches, and run on workers that have {mount.source} at the same path"
    return "checks bypass its attribute cache, and run on the client"


def _create_probe_file(directory: str) -> os.stat_result | None:
    """Return the status of a new file in `directory`, or None if that is not writable."""
    with contextlib.suppress(OSError), tempfile.TemporaryFile(prefix=TEMPORARY_PREFIX, dir=directory) as file:
        return fetch_status(file.fileno())
    return None
