"""The signature of a version of a file: bytes that differ whenever the content does.

On an ordinary file system, the size, both times and the inode number are enough. Nobody can set a change
time, and two files that have the same one differ in their inode. Two kinds of file system break that:

- An image (squashfs, a container's layer) has the times that its builder chose. With SOURCE_DATE_EPOCH, every
  image has the same ones. The signature therefore includes that of the image file. If that file cannot be
  found, the signature is marked as unverifiable, and the content is hashed each time.
- A FUSE file system such as sshfs numbers its inodes in the order of their first use. With whole-second
  times, two files can then swap signatures between mounts. The signature therefore includes the file's
  location.
"""

import contextlib
import os
import stat
import struct

from recell.formats.digest import hash_parts
from recell.formats.untraced_files import read_untraced, stat_untraced
from recell.tracing.files.mounts import IMAGE_TYPES, Mount, find_device_mount, get_mount_table
from recell.tracing.files.status import StatusReader
from recell.tracing.files.timestamps import SECOND_NS

_STATUS_FIELDS = struct.Struct("<qqqQ")
STATUS_SIGNATURE_SIZE = _STATUS_FIELDS.size

_SUFFIX_SIZE = 12
_UNVERIFIABLE_SUFFIX = b"?"
UNVERIFIABLE_SIGNATURE_SIZE = STATUS_SIGNATURE_SIZE + len(_UNVERIFIABLE_SUFFIX)
_LOOP_MAJOR = 7
_process_token = os.urandom(_SUFFIX_SIZE)
pack_signature = _STATUS_FIELDS.pack


def renew_process_token() -> None:
    """Call this in a fork that starts another run, before it examines any file."""
    global _process_token
    _process_token = os.urandom(_SUFFIX_SIZE)


def get_signature(status: os.stat_result) -> bytes:
    """Return the stat fields that a write changes. They start the signature of a version."""
    return pack_signature(status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino)


def read_entry_version(path: str) -> bytes:
    """Return bytes that differ after a change of the entry at `path`, other than of a directory's content."""
    with contextlib.suppress(OSError):
        status = os.lstat(path)
        return b"directory" if stat.S_ISDIR(status.st_mode) else get_signature(status)
    return b""


def get_signature_size(signature: bytes) -> int:
    """Return the file size in `signature`."""
    return int(_STATUS_FIELDS.unpack_from(signature)[0])


def get_version_signature(path: str, status: os.stat_result, reader: StatusReader) -> bytes:
    """Return the signature of the file at `path`, which is also valid on other machines and mounts."""
    mount = find_device_mount(status.st_dev)
    if mount.type not in IMAGE_TYPES and (status.st_ctime_ns % SECOND_NS or mount.is_moosefs):
        return get_signature(status)
    try:
        return get_signature(status) + _get_suffix(path, status, mount, reader)
    except OSError:
        return get_signature(status) + _UNVERIFIABLE_SUFFIX


def get_file_size(signature: bytes) -> int:
    return int.from_bytes(signature[:8], "little")


def get_change_time(signature: bytes) -> int:
    return int.from_bytes(signature[16:24], "little")


def mark_unverifiable(signature: bytes) -> bytes:
    return signature[:STATUS_SIGNATURE_SIZE] + _UNVERIFIABLE_SUFFIX


def is_verifiable(signature: bytes) -> bool:
    return signature[STATUS_SIGNATURE_SIZE:] != _UNVERIFIABLE_SUFFIX


def _get_suffix(path: str, status: os.stat_result, mount: Mount, reader: StatusReader) -> bytes:
    is_loop = os.major(status.st_dev) == _LOOP_MAJOR
    is_layer = mount.type in ("", "overlay") and status.st_ctime_ns == status.st_mtime_ns
    if not (is_loop or is_layer or mount.is_fuse or mount.type in IMAGE_TYPES):
        return b""
    if image := _find_image(status.st_dev, mount, reader):
        # Each write to a writable image changes the image file, and gives the written file a real time.
        is_read_only = os.statvfs(path).f_flag & os.ST_RDONLY
        return hash_parts(get_signature(image) if is_read_only else b"%d" % image.st_ino)[:_SUFFIX_SIZE]
    directory, name = os.path.split(path)
    real_path = os.path.join(reader.resolve_directory(directory).path, name)
    mount = get_mount_table().find_mount(real_path)
    if mount.is_fuse and not _has_fixed_time(status, stat_untraced(mount.path)):
        location = os.path.join(mount.root, os.path.relpath(real_path, mount.path))
        return hash_parts(os.fsencode(mount.source), os.fsencode(location))[:_SUFFIX_SIZE]
    # A container's root file system is the same for as long as this process lives.
    return _process_token if mount.path == "/" and not os.path.islink(real_path) else _UNVERIFIABLE_SUFFIX


def _find_image(device: int, mount: Mount, reader: StatusReader) -> os.stat_result | None:
    """Return the status of the regular file that `mount` shows the inside of."""
    path = mount.source
    with contextlib.suppress(OSError):
        if os.major(device) == _LOOP_MAJOR:
            attribute = f"/sys/dev/block/{_LOOP_MAJOR}:{os.minor(device)}/loop/backing_file"
            path = os.fsdecode(read_untraced(attribute)).removesuffix("\n")
        if os.path.isabs(path) and (status := reader.get_status(path)) and stat.S_ISREG(status.st_mode):
            return status
    return None


def _has_fixed_time(status: os.stat_result, root_status: os.stat_result) -> bool:
    """A builder that fixes the times gives the root directory the same one."""
    return status.st_mtime_ns == status.st_ctime_ns == root_status.st_ctime_ns
