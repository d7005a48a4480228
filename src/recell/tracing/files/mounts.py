"""The mount table, and what is known of each type of file system."""

import contextlib
import os
import re
import time

import msgspec

from recell.formats.untraced_files import read_untraced

RELOAD_INTERVAL = 1.0

IMAGE_TYPES = frozenset({"cramfs", "erofs", "iso9660", "romfs", "squashfs", "udf"})
_DISK_TYPES = frozenset({"btrfs", "exfat", "ext2", "ext3", "ext4", "f2fs", "ntfs3", "vfat", "xfs", "zfs"})
# The type "" is that of a device that the table omits: a btrfs subvolume or a layer of an overlay.
_LOCAL_TYPES = IMAGE_TYPES | _DISK_TYPES | {"", "devtmpfs", "overlay", "ramfs", "rootfs", "tmpfs"}
# These keep a name, or its absence, cached until they see that its directory has changed.
_NAME_CACHING_TYPES = frozenset({"9p", "beegfs", "cifs", "dvs", "nfs", "nfs4", "smb3"})
# These revoke cached attributes with distributed locks, and take a file's times from the machine that writes.
_COHERENT_TYPES = frozenset({"ceph", "gpfs", "lustre", "panfs", "wekafs"})
_OCTAL_ESCAPE = re.compile(r"\\([0-7]{3})")


class Mount(msgspec.Struct, frozen=True, array_like=True):
    """The directory `root` of the file system `source`, mounted at `path`. Equal mounts show equal files."""

    path: str = "/"
    type: str = ""
    source: str = ""
    root: str = "/"

    @property
    def is_local(self) -> bool:
        """Whether only this kernel changes the files, so that its caches and its clock are right."""
        return self.type in _LOCAL_TYPES

    @property
    def is_shared(self) -> bool:
        """Whether the type is known to serve several machines. An unknown type is not local either."""
        return self.is_fuse or self.is_coherent or self.caches_names

    @property
    def is_fuse(self) -> bool:
        return self.type.partition(".")[0] in ("fuse", "fuseblk", "virtiofs")

    @property
    def is_moosefs(self) -> bool:
        return self.is_fuse and (self.type == "fuse.mfs" or self.source.startswith("mfs#"))

    @property
    def timestamp_delay(self) -> float:
        """Seconds after `close` within which a write that keeps the size changes the times on the server.

        A MooseFS client sends the times of written files once a second.
        """
        return 1.1 if self.is_moosefs else 0.0

    @property
    def is_coherent(self) -> bool:
        return self.type in _COHERENT_TYPES

    @property
    def caches_names(self) -> bool:
        return self.type in _NAME_CACHING_TYPES


class MountTable:
    """The parsed `text` of /proc/self/mountinfo."""

    def __init__(self, text: bytes) -> None:
        self.text = text
        self.by_path: dict[str, Mount] = {}
        self.by_device: dict[int, Mount] = {}
        for line in filter(None, os.fsdecode(text).split("\n")):
            location, _, description = line.partition(" - ")
            _, _, device, root, path, *_ = map(_unescape_field, location.split(" "))
            file_system_type, source, *_ = map(_unescape_field, description.split(" "))
            if path.startswith("/proc/"):  # systemd keeps an automount point there on every machine.
                continue
            if (
                file_system_type == "lustre"
            ):  # Login and compute nodes reach the servers by different networks.
                source = source.rpartition(":")[2]
            mount = self.by_path[path] = Mount(path, file_system_type, source, root)
            self.by_device[os.makedev(*map(int, device.split(":")))] = mount
        plain_types = _LOCAL_TYPES - IMAGE_TYPES
        self.disk_devices = {device for device, mount in self.by_device.items() if mount.type in plain_types}
        mounts = self.by_path.values()
        self.has_name_caches = any(mount.caches_names or mount.type == "autofs" for mount in mounts)
        self.has_absence_caches = any(mount.is_fuse and not mount.is_moosefs for mount in mounts)
        self.has_shared_mounts = self.has_name_caches or any(mount.is_shared for mount in mounts)

    def find_mount(self, real_path: str) -> Mount:
        """Return the mount that holds `real_path`, which has no symbolic links."""
        while real_path and real_path not in self.by_path:
            real_path = real_path.rpartition("/")[0]
        return self.by_path.get(real_path or "/") or Mount()

    def list_nested_paths(self, mount: Mount) -> list[str]:
        """Return the mount points that hide a part of `mount`."""
        prefix = os.path.join(mount.path, "")
        return sorted(path for path in self.by_path if path.startswith(prefix) and path != mount.path)


_table = MountTable(b"")
_load_time = -float("inf")


def get_mount_table(max_age: float = RELOAD_INTERVAL) -> MountTable:
    """Return the table as it was at most `max_age` seconds ago. It is empty on a system without /proc."""
    global _table, _load_time
    if (now := time.monotonic()) - _load_time >= max_age:
        with contextlib.suppress(OSError):
            if (text := read_untraced("/proc/self/mountinfo")) != _table.text:
                _table = MountTable(text)
        _load_time = now
    return _table


def find_device_mount(device: int) -> Mount:
    """Return a mount of the file system whose files have the `st_dev` value `device`."""
    return get_mount_table().by_device.get(device) or get_mount_table(0).by_device.setdefault(device, Mount())


def _unescape_field(field: str) -> str:
    return _OCTAL_ESCAPE.sub(lambda match: chr(int(match[1], 8)), field)
