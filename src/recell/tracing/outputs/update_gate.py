"""Holds a task's unstaged changes until its worker has recorded the attempt and confirmed its claim."""

import contextlib
import enum
import errno
import os
import signal
import struct
from collections.abc import Callable
from typing import NamedTuple

from recell.formats.digest import DIGEST_SIZE, Digest, hash_parts
from recell.tracing.files.signatures import get_signature

# An UpdateRequest, whether it has an UpdatedFile, and the fields of that.
GATE_MESSAGE = struct.Struct(f"B?{DIGEST_SIZE}s{DIGEST_SIZE}s")


class RevokedAttemptError(PermissionError):
    """The present system call must fail: the kernel would still run it, although SIGKILL is pending."""


class UpdateRequest(enum.IntEnum):
    """What an attempt is about to do, or needs."""

    CHANGE = 0  # It may change a real file.
    INPUT_REPLACEMENT = 1  # It will publish a nested task's file over an input of that task.
    PUBLICATION = 2  # It will publish a nested task's files.
    IRREVERSIBLE_CHANGE = 3  # It will make a change that a second attempt must not repeat.
    RESTART = 4  # It should start again without staging, and continues only if that would repeat an update.
    FAIL = 5  # It can neither continue nor start again.
    CONNECTION = 6  # It will use the network, so it must have no second attempt. It changes no file.
    REPEATED_APPEND = 7  # It will open a file for appending again, which a later run may have rewritten.


class UpdatedFile(NamedTuple):
    """A file that an attempt is about to replace, or to open for update for the first time."""

    path_digest: Digest
    signature_digest: Digest


def describe_file(path: str, status: os.stat_result | None) -> UpdatedFile:
    """An empty file counts as absent, because a SQLite query creates an empty write-ahead log."""
    signature = get_signature(status) if status and status.st_size else b""
    return UpdatedFile(hash_parts(os.fsencode(path)), hash_parts(signature))


class UpdateGate(NamedTuple):
    """`descriptor` is a socket on which the worker answers each UpdateRequest with one byte.

    `on_wait(descriptor)` may do other work until that answer is readable.
    """

    descriptor: int
    process_group: int
    on_wait: Callable[[int], None] | None = None

    def wait_for_permission(
        self, request: UpdateRequest = UpdateRequest.CHANGE, file: UpdatedFile | None = None
    ) -> None:
        """Kill `process_group` and raise RevokedAttemptError if the worker closes the socket instead."""
        with contextlib.suppress(ConnectionError):
            os.write(self.descriptor, GATE_MESSAGE.pack(request, bool(file), *(file or (b"", b""))))
            if self.on_wait:
                self.on_wait(self.descriptor)
            if os.read(self.descriptor, 1):
                return
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process_group, signal.SIGKILL)
        raise RevokedAttemptError(errno.EACCES, "the worker has revoked this attempt")


def is_write_only_update(flags: int) -> bool:
    """Return whether an open with `flags` serves a write. One with only O_RDWR may serve a query."""
    return bool(flags & os.O_APPEND) or flags & os.O_ACCMODE == os.O_WRONLY


# The gate of this process, if it runs tasks.
process_gates: list[UpdateGate] = []
