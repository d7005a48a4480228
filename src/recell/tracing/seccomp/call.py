"""Decoding the arguments of one intercepted system call."""

import ctypes
import itertools
import os
import socket
from collections.abc import Iterator

from recell.formats.system_calls import MACHINE, invoke_syscall
from recell.tracing.seccomp.kernel import ProcessMemory, read_process_fields
from recell.tracing.seccomp.syscalls import (
    AT_FDCWD,
    AT_SYMLINK_NOFOLLOW,
    AUDIT_ARCHITECTURES,
    SYSCALLS,
    Syscall,
)

WORKING_DIRECTORY_PREFIX = "/proc/self/cwd/"

_ARGUMENT_BLOCK_SIZE = 1024
_ARCHITECTURE = AUDIT_ARCHITECTURES.get(MACHINE)
_FOREIGN_SYSCALL = Syscall("foreign")

memory = ProcessMemory()


class Call:
    """A blocked system call. `options` are the arguments after the first path."""

    __slots__ = ("arguments", "mode", "notification_id", "number", "options", "paths", "syscall", "thread_id")

    def __init__(self, notification: tuple[int, ...], mode: int) -> None:
        self.notification_id, self.thread_id, self.number, architecture = notification[:4]
        self.mode = mode
        self.syscall = SYSCALLS[self.number] if architecture == _ARCHITECTURE else _FOREIGN_SYSCALL
        self.arguments = notification[4:]
        self.options = notification[5 + self.syscall.is_at :]
        self.paths: dict[int, tuple[str, str]] = {}

    def read_path(self, index: int) -> tuple[str, str]:
        """Return the path whose arguments start at `index`, and its base directory if it is relative."""
        if index not in self.paths:
            self.paths[index] = self._decode_path(index)
        return self.paths[index]

    def read_link_target(self) -> str:
        """Return the first argument of `symlink` or `symlinkat`."""
        return memory.read_string(self.thread_id, self.arguments[0])

    def list_path_indices(self) -> tuple[int, ...]:
        """Return the `index` of each path that the call looks up."""
        if self.syscall.operation in ("link", "rename"):
            return 0, 1 + self.syscall.is_at
        return (1,) if self.syscall.operation == "symlink" else (0,) * self.syscall.has_path

    def follows_link(self) -> bool:
        """Return whether the call uses the target of a symbolic link at its first path."""
        syscall, flags = self.syscall, self.options[0]
        if syscall.operation == "open":
            return not (flags & os.O_NOFOLLOW or (flags & os.O_CREAT and flags & os.O_EXCL))
        index = syscall.nofollow_index
        return syscall.follows_link and (index is None or not self.options[index] & AT_SYMLINK_NOFOLLOW)

    def read_umask(self) -> int:
        return int(read_process_fields(self.thread_id, "status")["Umask"], 8)

    def _decode_path(self, index: int) -> tuple[str, str]:
        address = self.arguments[index + self.syscall.is_at]
        path = memory.read_string(self.thread_id, address) if address else ""
        if path.startswith(WORKING_DIRECTORY_PREFIX):
            return "./" + path.removeprefix(WORKING_DIRECTORY_PREFIX), self.get_descriptor_path(AT_FDCWD)
        if not path or path[0] == "/":
            return path, ""
        return path, self.get_descriptor_path(self.arguments[index] if self.syscall.is_at else AT_FDCWD)

    def get_descriptor_path(self, descriptor: int) -> str:
        descriptor = ctypes.c_int(descriptor).value
        return os.readlink(
            f"/proc/{self.thread_id}/" + ("cwd" if descriptor == AT_FDCWD else f"fd/{descriptor}")
        )

    def read_program_arguments(self) -> list[str]:
        blocks = (memoryview(block).cast("Q") for block in self._iterate_blocks(self.options[0]))
        return list(
            map(self._read_argument, itertools.takewhile(bool, itertools.chain.from_iterable(blocks)))
        )

    def _read_argument(self, address: int) -> str:
        data = b""
        for block in self._iterate_blocks(address):
            data += block.partition(b"\0")[0]
            if 0 in block:
                break
        return data.decode("utf-8", "surrogateescape")

    def _iterate_blocks(self, address: int) -> Iterator[bytes]:
        """Yield the caller's memory from `address` on."""
        while block := memory.read_bytes(self.thread_id, address, _ARGUMENT_BLOCK_SIZE):
            yield block
            address += len(block)

    def read_socket_address(self) -> tuple[str, int]:
        """Return an IP address and port, a Unix socket path and 0, or "" and 0 for other addresses.

        The name of an abstract socket starts with "@".
        """
        pointer, size = self.options[self.syscall.buffer_index :][:2]
        if self.syscall.operation == "message":  # A `struct msghdr` starts with the address and its size.
            pointer, size = memoryview(memory.read_bytes(self.thread_id, pointer, 16)).cast("Q")
            if not (pointer and size & 0xFF):
                return "", 0
        data = memory.read_bytes(self.thread_id, pointer, size & 0xFF).ljust(24, b"\0")
        family, port = int.from_bytes(data[:2], "little"), int.from_bytes(data[2:4], "big")
        if family in (socket.AF_INET, socket.AF_INET6) and port:
            return socket.inet_ntop(family, data[4:8] if family == socket.AF_INET else data[8:24]), port
        name = data[2:] if data[2] else b"@" + data[3:]
        return name.partition(b"\0")[0].decode(errors="replace") if family == socket.AF_UNIX else "", 0

    def get_process_id(self) -> int:
        return int(read_process_fields(self.thread_id, "status")["Tgid"])

    def redirect_to(self, path: str) -> int:
        """Make this call on the absolute `path` instead, and return its result."""
        syscall = self.syscall
        options: list[object] = list(self.options)
        address = self.options[syscall.buffer_index] if syscall.buffer_size else 0
        if address:
            data = memory.read_bytes(self.thread_id, address, syscall.buffer_size)
            options[syscall.buffer_index] = buffer = ctypes.create_string_buffer(data, syscall.buffer_size)
        result = invoke_syscall(self.number, *[AT_FDCWD] * syscall.is_at, os.fsencode(path), *options)
        if address and syscall.operation == "probe":
            memory.write_bytes(self.thread_id, address, buffer.raw)
        return result
