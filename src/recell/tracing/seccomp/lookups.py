"""The parts of the kernel's path lookup that a normalized path omits, or that staging hides from it."""

import errno
import os
import stat

from recell.tracing.files.states import get_status
from recell.tracing.recording.recorder import Recorder
from recell.tracing.seccomp.call import Call

_MAX_LINK_COUNT = 40  # MAXSYMLINKS of Linux
DIRECTORY_SUFFIXES = ("/", "/.")


def follow_links_to_staged(recorder: Recorder, path: str, should_record: bool) -> str:
    """Return the staged target of the real symbolic link `path`, or `path` if it has none."""
    links: list[str] = []
    target = path
    while (physical_path := recorder.outputs.resolve_parents(target)) not in recorder.overlay:
        if len(links) == _MAX_LINK_COUNT or not os.path.islink(physical_path):
            return path
        links.append(target)
        directory = os.path.dirname(physical_path)
        if not (target := recorder.paths.normalize_path(os.readlink(physical_path), directory) or ""):
            return path
    for link in links if should_record else ():
        recorder.record_link_read(link)
    return target


def materialize_traversed(recorder: Recorder, raw_path: str, directory: str) -> None:
    """Create the staged directories that the kernel must enter before it follows a ".." of `raw_path`."""
    names = os.path.join(directory, raw_path).split("/")
    for index in (index for index, name in enumerate(names) if name == ".."):
        recorder.overlay.materialize_directory(os.path.realpath("/".join(names[:index]) or "/"))


def find_suffix_error(recorder: Recorder, call: Call, raw_path: str, path: str, source: str | None) -> int:
    """Return the errno of `call`, whose `raw_path` requires `path` to be a directory, or 0 if it has none.

    `source` is the other path of a rename whose destination is `path`.
    """
    operation = call.syscall.operation
    location = recorder.outputs.locate(path)
    status = get_status(location, follow_symlinks=operation not in ("rename", "rmdir", "unlink"))
    if operation == "create" or (operation == "open" and call.options[0] & os.O_CREAT):
        return errno.EISDIR
    if status:
        is_creation = operation in ("mkdir", "mknod", "link", "symlink")
        return 0 if stat.S_ISDIR(status.st_mode) or is_creation else errno.ENOTDIR
    if raw_path.endswith("/.") or operation in ("link", "symlink"):
        return errno.ENOENT
    source_status = source and get_status(recorder.outputs.locate(source), follow_symlinks=False)
    return errno.ENOTDIR if source_status and not stat.S_ISDIR(source_status.st_mode) else 0
