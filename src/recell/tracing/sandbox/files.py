"""The traced process's side of a sandbox. Only a thread that the tracer filters sees the sandbox."""

import contextlib
import os
import posix
import shutil
import time
from collections.abc import Collection, Mapping, Sequence

import msgspec

from recell.formats.content import ContentStore, get_digest
from recell.formats.errors import RecellError
from recell.formats.system_calls import create_anonymous_file
from recell.formats.trace import EffectKind, FileEffect
from recell.tracing.files.digests import FileDigests
from recell.tracing.outputs.staging_area import find_staged_file
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.sandbox.protocol import Command, Description
from recell.tracing.scope import resume_tracing, state, suspend_tracing
from recell.tracing.seccomp.protocol import NOTE_PREFIX


def send_command(command: Command, subject: str = "") -> None:
    """Raises RecellError if the calling thread is outside the sandbox."""
    note = Note(NoteKind.SANDBOX, subject, command)
    with resume_tracing():
        if not (state.sandbox and posix.access(NOTE_PREFIX + msgspec.msgpack.encode(note).hex(), os.F_OK)):
            raise RecellError(
                f"System calls are not intercepted on {os.uname().nodename}, so written files cannot be kept "
                "private. `recell doctor` shows the cause"
            )


def describe_sandbox() -> Description:
    with open(create_anonymous_file("recell-sandbox"), "rb") as file:
        send_command(Command.DESCRIBE, f"/proc/{os.getpid()}/fd/{file.fileno()}")
        return msgspec.msgpack.decode(file.read(), type=Description)


def locate_file(path: str) -> str:
    """Return where any thread finds the regular file `path`. Other paths are returned unchanged."""
    with suspend_tracing(), contextlib.suppress(OSError):
        if state.view is None and state.staging_directory:  # The task has returned.
            return find_staged_file(state.staging_directory, os.path.realpath(path)) or path
        if os.path.isfile(path):
            with open(path, "rb", buffering=0) as file:
                return posix.readlink(f"/proc/self/fd/{file.fileno()}")
    return path


def hash_files(paths: Sequence[str], digests: FileDigests) -> dict[str, bytes]:
    """Return the digest of each of `paths` in the sandbox, or b"" if it is not a regular file there."""
    with suspend_tracing():
        files = list(filter(os.path.isfile, paths))
        versions = zip(files, digests.get_versions(list(map(locate_file, files))), strict=True)
    return dict.fromkeys(paths, b"") | {path: version.digest for path, version in versions if version}


def install_files(
    entries: Mapping[str, FileEffect],
    deleted_trees: Collection[str],
    store: ContentStore,
    digests: FileDigests,
) -> None:
    """Apply the result of `collapse_effects`. A real file with the right content is used, and not copied."""
    send_command(Command.CONFIRM)
    files = [path for path, effect in entries.items() if effect.kind is EffectKind.WRITE]
    with resume_tracing():
        for path in filter(os.path.lexists, sorted(deleted_trees)):
            (shutil.rmtree if os.path.isdir(path) and not os.path.islink(path) else os.unlink)(path)
        directories = {path for path, effect in entries.items() if effect.kind is EffectKind.MAKE_DIRECTORY}
        for path in sorted(directories.union(map(os.path.dirname, entries))):
            if not os.path.isdir(path):
                os.makedirs(path, exist_ok=True)
        for path in entries.keys() - directories:
            send_command(Command.REVEAL, path)
        for path, digest in hash_files(files, digests).items():
            if digest != get_digest(entries[path].content):
                open(path, "wb").close()
                with suspend_tracing():
                    store.get_file(entries[path].content, location := locate_file(path))
                    # An update within the resolution of timestamps must still change the file's version.
                    os.utime(location, (time.time() - 1,) * 2)
