"""`File`: a file or directory that travels through the store."""

import contextlib
import functools
import os
import stat
import sys
import tempfile
import time
from typing import Any

import msgspec

from recell.client.file_cache import FileCache
from recell.client.live_references import add_holder
from recell.client.pickled_refs import add_unpickled_holder, confirm_unpickled_values, retain_pickled_values
from recell.client.result_source import current
from recell.cluster.process_store import get_process_store
from recell.formats.content import NO_CONTENT, Content, Links, get_size, pack_links
from recell.formats.digest import hash_parts
from recell.formats.errors import ContentMissingError, SerializationError
from recell.formats.merkle import hash_stream
from recell.tracing.files.states import get_signature
from recell.tracing.locations.path_origins import find_origin
from recell.tracing.outputs.handoff import remove_entries
from recell.tracing.outputs.locations import locate_output
from recell.tracing.scope import mark_volatile, record_read, state, suspend_tracing

_get_cache = functools.cache(FileCache)


class _Member(msgspec.Struct, array_like=True, frozen=True):
    """`path` starts with the File's own name. A directory has no content."""

    path: str
    content: Content
    is_executable: bool


class File(os.PathLike[str]):
    """Carries the file or directory at `path`. It is identified by its name and content.

    The content is read when the File is created, and again if it has changed when the File is passed
    on. The receiver gets the path of a read-only local copy.
    """

    __recell_immutable__ = True

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._given_path = os.fspath(path)
        self._source_path: str | None = _make_source_path(self._given_path)
        self._copy_path: str | None = None
        self._members: list[_Member] = []
        self._contents: dict[bytes, Content] = {}
        self._capture_members()

        add_holder(self)

    def list_references(self) -> list[Content]:
        return [member.content for member in self._members]

    @property
    def name(self) -> str:
        return os.path.basename(self._source_path) if self._source_path else self._members[0].path

    def __fspath__(self) -> str:
        if self._source_path:
            return self._source_path
        with suspend_tracing():
            if self._copy_path is None or not os.path.exists(self._copy_path):
                try:
                    confirm_unpickled_values()
                    self._copy_path = _materialize_members(self._members)
                except Exception as error:
                    mark_volatile("could not create the local copy of a recell.File")
                    if isinstance(error, ContentMissingError) and (source := current.source):
                        source.evaluator.flag_incomplete_calls()
                    raise
        return self._copy_path

    __str__ = __fspath__

    def __repr__(self) -> str:
        return f"<File {self.name}>"

    def __reduce__(self) -> tuple[Any, ...]:
        packed_members = self._pack_members()
        retain_pickled_values(self.list_references(), sys._getframe(1))
        return restore_file, (packed_members, Links(pack_links(self.list_references())))

    def __copy__(self) -> "File":
        """A copy writes the reference nowhere, so it must not retain the content as a pickle does."""
        return restore_file(self._pack_members(), Links())

    def __deepcopy__(self, memo: dict[int, object]) -> "File":
        return self.__copy__()

    def __dask_tokenize__(self) -> object:
        return "recell.File", self._pack_members()

    def _pack_members(self) -> bytes:
        self._capture_members()
        if not self._members:
            raise SerializationError(f"recell.File({self._given_path!r}) does not exist")
        return msgspec.msgpack.encode(self._members)

    def _capture_members(self) -> None:
        if self._source_path and os.path.exists(self._source_path):
            self._members = self._capture_tree(self._source_path, self.name)

    def _capture_tree(self, path: str, member_path: str) -> list[_Member]:
        status = os.stat(path)
        if stat.S_ISDIR(status.st_mode):
            members = [_Member(member_path, NO_CONTENT, True)]
            for name in sorted(os.listdir(path)):
                members += self._capture_tree(os.path.join(path, name), f"{member_path}/{name}")
            return members
        if not stat.S_ISREG(status.st_mode):
            raise SerializationError(f"recell.File cannot carry {path}: it is not a regular file")
        record_read(path)
        signature = get_signature(status)
        content = self._contents.get(signature) or get_process_store().put_file(locate_output(path))
        # A write within the timestamp resolution of the previous one can keep the signature.
        if time.time() - status.st_ctime > 3:
            self._contents[signature] = content
        return [_Member(member_path, content, bool(status.st_mode & stat.S_IXUSR))]


def _make_source_path(path: str) -> str:
    """Return the absolute form of `path`. A relative one names the copy's file in a copy of the notebook."""
    source_path = os.path.abspath(path)
    if ".." in path.split("/") and os.path.realpath(path) != os.path.realpath(source_path):
        source_path = os.path.realpath(path)  # A link precedes "..".
    if origin := find_origin(source_path):
        state.value_origins[source_path] = origin
    return source_path


def restore_file(packed_members: bytes, links: Links) -> File:
    file = File.__new__(File)
    file._source_path = file._copy_path = None
    file._members = msgspec.msgpack.decode(packed_members, type=list[_Member])
    add_holder(file)
    if links.digests:  # recell's own serializer moves them to the payload.
        add_unpickled_holder(file)
    return file


def copy_saved_file(name: str, content: Content) -> str:
    """Return the path of a read-only local file with the given `name` and `content`."""
    return _materialize_members([_Member(name, content, False)])


def _materialize_members(members: list[_Member]) -> str:
    """Return the path of a verified copy in this user's cache."""
    from recell.cluster.embedded import get_home_directory

    name = hash_parts(msgspec.msgpack.encode(members)).hex()[:32]
    size = sum(get_size(member.content) for member in members)
    directory = _get_cache(get_home_directory() / "files").reserve_copy(name, size)
    for member in members:
        path = str(directory / member.path)
        if not member.content:
            os.makedirs(path, exist_ok=True)
        elif not _has_content(path, member.content):
            with tempfile.TemporaryDirectory(dir=directory) as staging_directory:
                staged_path = os.path.join(staging_directory, "file")
                get_process_store().get_file(member.content, staged_path)
                os.chmod(staged_path, 0o555 if member.is_executable else 0o444)
                os.replace(staged_path, path)
    # Work cannot add entries, but a script, whose calls are not intercepted, can.
    member_paths = {member.path for member in members}
    for parent in (member.path for member in members if not member.content):
        paths = (f"{parent}/{name}" for name in os.listdir(directory / parent))
        remove_entries(str(directory / path) for path in paths if path not in member_paths)
    return str(directory / members[0].path)


def _has_content(path: str, content: Content) -> bool:
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        return hash_stream(file) == content
    return False
