"""The system calls that are intercepted, and the positions of their arguments."""

from typing import NamedTuple

from recell.formats.system_calls import select_by_machine as _select

AT_FDCWD = -100
AT_SYMLINK_NOFOLLOW = 0x100
AT_REMOVEDIR = 0x200
AT_EMPTY_PATH = 0x1000
RENAME_NOREPLACE = 1
# The commands of `fcntl` that are intercepted: F_SETLK, F_SETLKW, F_OFD_SETLK and F_OFD_SETLKW.
LOCK_COMMANDS = (6, 7, 37, 38)
# The filter passes a `sendmsg` with exactly these flags, MSG_CONFIRM and MSG_DONTROUTE.
UNTRACED_MESSAGE_FLAGS = 0x804

AUDIT_ARCHITECTURES = {"x86_64": 0xC000003E, "aarch64": 0xC00000B7}

SECCOMP = _select(317, 277)
# io_uring_setup and openat2 would bypass interception. They fail with ENOSYS, and callers fall back.
DISABLED_NUMBERS = (425, 437)

_STAT_SIZE = _select(144, 128)


class Syscall(NamedTuple):
    """`operation` selects the handler. If `is_at`, a directory descriptor precedes each path.

    Indexes count from the argument after the first path. `flags_index` is that of the AT_ flags. The
    call reads or, if it is a probe, fills the `buffer_size` bytes at `buffer_index`. For a socket
    call, that buffer is the address. If it `follows_link`, it does so unless the flags at `nofollow_index`
    have AT_SYMLINK_NOFOLLOW.
    """

    operation: str
    is_at: bool = False
    flags_index: int | None = None
    buffer_index: int = 0
    buffer_size: int = 0
    follows_link: bool = False
    nofollow_index: int | None = None

    @property
    def has_path(self) -> bool:
        return self.operation not in (
            "list",
            "getcwd",
            "connect",
            "message",
            "bind",
            "lock",
            "foreign",
            "descriptor_metadata",
        )


_SYSCALLS_BY_NAME = {
    "open": (_select(2), Syscall("open")),
    "openat": (_select(257, 56), Syscall("open", True)),
    "creat": (_select(85), Syscall("create")),
    "truncate": (_select(76, 45), Syscall("truncate")),
    "stat": (_select(4), Syscall("probe", buffer_size=_STAT_SIZE)),
    "lstat": (_select(6), Syscall("probe", buffer_size=_STAT_SIZE)),
    "newfstatat": (_select(262, 79), Syscall("probe", True, flags_index=1, buffer_size=_STAT_SIZE)),
    "statx": (_select(332, 291), Syscall("probe", True, flags_index=0, buffer_index=2, buffer_size=256)),
    "statfs": (_select(137, 43), Syscall("probe", buffer_size=120)),
    "access": (_select(21), Syscall("probe")),
    "faccessat": (_select(269, 48), Syscall("probe", True)),
    "faccessat2": (439, Syscall("probe", True)),
    "readlink": (_select(89), Syscall("readlink")),
    "readlinkat": (_select(267, 78), Syscall("readlink", True)),
    "getdents64": (_select(217, 61), Syscall("list")),
    "execve": (_select(59, 221), Syscall("execute")),
    "execveat": (_select(322, 281), Syscall("execute", True)),
    "getcwd": (_select(79, 17), Syscall("getcwd")),
    "chdir": (_select(80, 49), Syscall("chdir")),
    "mkdir": (_select(83), Syscall("mkdir")),
    "mkdirat": (_select(258, 34), Syscall("mkdir", True)),
    "rmdir": (_select(84), Syscall("rmdir")),
    "unlink": (_select(87), Syscall("unlink")),
    "unlinkat": (_select(263, 35), Syscall("unlink", True)),
    "rename": (_select(82), Syscall("rename")),
    "renameat": (_select(264, 38), Syscall("rename", True)),
    "renameat2": (_select(316, 276), Syscall("rename", True, flags_index=2)),
    "link": (_select(86), Syscall("link")),
    "linkat": (_select(265, 37), Syscall("link", True)),
    "symlink": (_select(88), Syscall("symlink")),
    "symlinkat": (_select(266, 36), Syscall("symlink", True)),
    "chmod": (_select(90), Syscall("chmod")),
    "fchmodat": (_select(268, 53), Syscall("chmod", True)),
    "fchmodat2": (452, Syscall("chmod", True)),
    "chown": (_select(92), Syscall("metadata")),
    "lchown": (_select(94), Syscall("metadata")),
    "fchownat": (_select(260, 54), Syscall("metadata", True)),
    "fchmod": (_select(91, 52), Syscall("descriptor_metadata")),
    "fchown": (_select(93, 55), Syscall("descriptor_metadata")),
    "fsetxattr": (_select(190, 7), Syscall("descriptor_metadata")),
    "fremovexattr": (_select(199, 16), Syscall("descriptor_metadata")),
    "utime": (_select(132), Syscall("metadata", buffer_size=16)),
    "utimes": (_select(235), Syscall("metadata", buffer_size=32)),
    "utimensat": (_select(280, 88), Syscall("metadata", True, buffer_size=32)),
    "setxattr": (_select(188, 5), Syscall("set_xattr")),
    "lsetxattr": (_select(189, 6), Syscall("set_xattr")),
    "removexattr": (_select(197, 14), Syscall("set_xattr")),
    "lremovexattr": (_select(198, 15), Syscall("set_xattr")),
    "getxattr": (_select(191, 8), Syscall("xattr")),
    "lgetxattr": (_select(192, 9), Syscall("xattr")),
    "listxattr": (_select(194, 11), Syscall("xattr")),
    "llistxattr": (_select(195, 12), Syscall("xattr")),
    "mknod": (_select(133), Syscall("mknod")),
    "mknodat": (_select(259, 33), Syscall("mknod", True)),
    "flock": (_select(73, 32), Syscall("lock")),
    "fcntl": (_select(72, 25), Syscall("lock", flags_index=0)),
    "connect": (_select(42, 203), Syscall("connect")),
    "sendto": (_select(44, 206), Syscall("connect", buffer_index=3)),
    "sendmsg": (_select(46, 211), Syscall("message", flags_index=1)),
    "sendmmsg": (_select(307, 269), Syscall("message", flags_index=2)),
    "bind": (_select(49, 200), Syscall("bind")),
}

# The `nofollow_index` of each call that follows a link, other than `open`.
_NOFOLLOW_INDICES = {
    **dict.fromkeys(("creat", "truncate", "stat", "statfs", "access", "faccessat", "execve", "chdir")),
    **dict.fromkeys(("chmod", "fchmodat", "chown", "utime", "utimes", "setxattr", "getxattr", "listxattr")),
    "removexattr": None,
    **{"statx": 0, "newfstatat": 1, "faccessat2": 1, "fchmodat2": 1, "utimensat": 1, "fchownat": 2},
}

SYSCALLS = {
    number: syscall._replace(
        follows_link=name in _NOFOLLOW_INDICES, nofollow_index=_NOFOLLOW_INDICES.get(name)
    )
    for name, (number, syscall) in _SYSCALLS_BY_NAME.items()
    if number >= 0
}
