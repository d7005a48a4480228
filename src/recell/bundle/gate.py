"""The one decision on which files and texts may leave the site, and the check before they are written."""

import collections
import contextlib
import functools
import io
import os
import pickle
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence

import msgspec

from recell.bundle.file_aliases import FileAliases
from recell.bundle.inputs import find_zarr_stores
from recell.bundle.private_urls import PrivateUrls
from recell.client.file import restore_file
from recell.fingerprint.code import restore_code
from recell.formats.assumptions import ZARR_METADATA_NAMES
from recell.formats.content import INLINE_TAG, get_digest, get_size
from recell.formats.digest import Digest
from recell.formats.errors import InvalidInputError
from recell.formats.merkle import hash_stream
from recell.formats.trace import EffectKind, Effects, FileEffect, Observation, ObservationKind
from recell.formats.volatility import VolatileKind
from recell.notebook.checkpoint_records import CheckpointRecords
from recell.tracing.locations.paths import (
    NOTEBOOK_ROOT,
    PathMapper,
    format_subject,
    is_covered,
    iterate_ancestors,
)
from recell.tracing.observations.sealed_urls import MAX_CREDENTIAL_FILE_SIZE

_EMPTY_DIGEST = get_digest(INLINE_TAG)
# The MessagePack header of a member of a recell.File, whose content is inline.
_INLINE_CONTENT = re.compile(rb"(?:\xc4(.)|\xc5(..))(?=\x00)", re.DOTALL)
_WITHHELD_VALUE_REMEDY = (
    "is excluded or may hold a secret. Leave the value out with --exclude-variable, or with --thin if no "
    "variable references it"
)
# git-annex and DVC replace data files by links to these.
_DATA_MANAGER_DIRECTORIES = ("/.git/annex/objects/", "/.dvc/cache/")
_ZARR_NAMES = ZARR_METADATA_NAMES | {".zattrs"}


class ExportGate:
    """Every written file, input, earlier output and local module passes `admits_file`. Call `add_run` first.

    A file is *excluded* if `matches_pattern` holds for one of its names, and *private* if it is a small input
    that is hidden or from which a cell loaded a secret. Its content is withheld under every other name too.

    `withheld_copies` collects those other names, and `private_paths` the private files that were refused.
    `shared_chunks` are the chunks of other Zarr stores that pass although an excluded file equals them.
    """

    _mapper: PathMapper

    def __init__(self, matches_pattern: Callable[[str], bool], urls: PrivateUrls) -> None:
        self.withheld_copies: set[str] = set()
        self.private_paths: set[str] = set()
        self.shared_chunks: set[str] = set()
        self._matches_pattern, self._urls = matches_pattern, urls
        self._admitted_digests: set[Digest] = set()
        self._aliases: FileAliases | None = None
        self._excluded_names: dict[Digest, str] = {}
        self._intermediates: set[tuple[str, Digest]] = set()
        self._secret_digests: set[Digest] = set()
        self._read_subjects: dict[Digest, set[str]] = collections.defaultdict(set)
        self._inputs: dict[str, Digest] = {}
        self._copied_digests: set[Digest] = set()  # One cell both read and wrote each.
        self._former_names: set[str] = set()
        self._possible_copies: list[tuple[list[str], list[Digest]]] = []
        self._stores: set[str] = set()
        self._copied_stores: set[str] = set()
        self._is_small = functools.cache(self._has_small_size)
        self._is_hidden = functools.cache(self._has_hidden_name)

    def add_run(
        self,
        records: CheckpointRecords,
        inventory: Sequence[list[Observation]],
        earlier_effects: Sequence[Effects],
        mapper: PathMapper,
        has_patterns: bool,
    ) -> None:
        """`records` and `inventory` precede all rewriting, which must not hide a reason. This blocks."""
        self._mapper = mapper
        written_paths: set[str] = set()
        for cell, observations, effects in zip(records.cells, inventory, records.effects, strict=True):
            reads = [item for item in observations if item.kind is ObservationKind.FILE]
            if cell.has_volatile_kind(VolatileKind.UNSAVED_VARIABLE):
                self._secret_digests.update(item.state for item in reads)
            for item in reads:
                self._read_subjects[item.state].add(item.subject)
                if item.subject not in written_paths:
                    self._inputs[item.subject] = item.state
            digests = [get_digest(item.content) for item in _iterate_writes(effects.files)]
            self._copied_digests |= {item.state for item in reads}.intersection(digests)
            # A cell that reads and then replaces a file has no observation of it.
            changed_names = {
                item.subject for item in cell.volatile_reasons if item.kind is VolatileKind.CHANGED_INPUT
            }
            paths = {item.path for item in effects.files} - written_paths
            changed_inputs = [path for path in paths if format_subject(path) in changed_names]
            self._inputs |= dict.fromkeys(changed_inputs, b"")
            if changed_inputs:
                self._possible_copies.append((sorted(changed_inputs), digests))
            written_paths |= paths
        self._stores = find_zarr_stores([*self._inputs, *written_paths])
        if has_patterns:
            self._add_excluded_contents(records, earlier_effects)
        # The first content of a changed input is unknown, so any file that its cell wrote may be a copy.
        for subjects, digests in self._possible_copies:
            excluded = next(filter(self.is_excluded, subjects), None)
            private = next((item for item in subjects if self._is_private(item, b"")), None)
            for digest in set(digests) - {_EMPTY_DIGEST}:
                if excluded:
                    self._excluded_names.setdefault(digest, excluded)
                elif private:
                    self._read_subjects[digest].add(private)
                    self._copied_digests.add(digest)

    def _add_excluded_contents(self, records: CheckpointRecords, earlier_effects: Sequence[Effects]) -> None:
        writes = [item for effects in records.effects for item in _iterate_writes(effects.files)]
        versions = {(subject, digest) for digest, items in self._read_subjects.items() for subject in items}
        versions.update((item.path, get_digest(item.content)) for item in writes)
        versions.update(
            (f"{NOTEBOOK_ROOT}/{path}", hash_source(data)) for path, data in records.source.modules.items()
        )
        subjects = records.list_in_place_outputs().union(
            (subject for subject, _ in versions),
            (item.path for effects in records.effects for item in effects.files),
        )
        self._aliases = FileAliases(subjects, self._matches_pattern, self._mapper)
        earlier_versions = {
            (item.path, get_digest(item.content))
            for effects in earlier_effects
            for item in _iterate_writes(effects.files)
            if item.path in subjects
        }
        for subject, digest in sorted(versions | earlier_versions):
            if digest != _EMPTY_DIGEST and self.is_excluded(subject):
                self._excluded_names.setdefault(digest, subject)
        # A file that the writer of an excluded one removed may be its earlier form, in every version.
        for effects in reversed(records.effects):
            cell_writes = list(_iterate_writes(effects.files))
            earlier_forms = [item for item in cell_writes if is_covered(item.path, self._former_names)]
            if earlier_forms or any(self.is_excluded(item.path) for item in cell_writes):
                earlier_forms += list_removed_writes(effects.files)
                self._intermediates.update((item.path, get_digest(item.content)) for item in earlier_forms)
                self._former_names.update(
                    item.path for item in effects.files if item.kind is EffectKind.DELETE
                )
        # Two stores may have equal coordinates, and neither is a copy of the other.
        removed = list_removed_writes([item for effects in records.effects for item in effects.files])
        removed_paths = {item.path for item in removed}
        chunks = [
            (root, digest in self._excluded_names or subject in removed_paths)
            for subject, digest in versions
            if os.path.basename(subject) not in _ZARR_NAMES and (root := self._find_store(subject))
        ]
        self._copied_stores = {root for root, _ in chunks} - {root for root, is_copy in chunks if not is_copy}

    def is_excluded(self, subject: str) -> bool:
        """Return whether the name `subject` is left out, whatever its content."""
        return (
            self._matches_pattern(subject)
            or (self._aliases is not None and subject in self._aliases)
            or bool(self._urls.find_path_host(subject))
        )

    def has_excluded_content(self, subject: str, digest: Digest) -> bool:
        """Return whether the file is excluded, or is a copy or an intermediate of one that is."""
        if self.is_excluded(subject) or (subject, digest) in self._intermediates:
            return True
        if digest not in self._excluded_names:
            return False
        if (store := self._find_store(subject)) and store not in self._copied_stores:
            if os.path.basename(subject) not in _ZARR_NAMES:
                self.shared_chunks.add(subject)
            return False
        self.withheld_copies.add(subject)
        return True

    def admits_file(self, subject: str, digest: Digest, size: int | None = None) -> bool:
        """An empty `digest` stands for a file that the run did not read. `size` is that of a stored file."""
        if self.has_excluded_content(subject, digest):
            return False
        is_output = size is not None and subject not in self._inputs
        if (size is None or size <= MAX_CREDENTIAL_FILE_SIZE) and (
            (subject in self._inputs and self._is_private(subject, self._inputs[subject]))
            or (not digest and self._is_private(subject, digest))
            or ((not is_output or digest in self._copied_digests) and self._find_private_source(digest))
        ):
            self.private_paths.add(subject)
            return False
        self._admitted_digests.add(digest)
        return True

    def admits_effect(self, effect: FileEffect) -> bool:
        if effect.kind is not EffectKind.WRITE:
            return not self.is_excluded(effect.path)
        return self.admits_file(effect.path, get_digest(effect.content), get_size(effect.content))

    def admits_log(self, subject: str) -> bool:
        return not (self.is_excluded(subject) or is_covered(subject, self._former_names))

    def admits_module(self, subject: str, source: bytes) -> bool:
        if self.has_excluded_content(subject, hash_source(source)):
            return False
        if len(source) <= MAX_CREDENTIAL_FILE_SIZE and self._is_hidden(subject):
            self.private_paths.add(subject)
            return False
        return True

    def check_blobs(self, digests: Collection[Digest]) -> None:
        """Refuse the blobs of a bundle if a value among them references a withheld file."""
        for digest in (self._excluded_names.keys() | self._read_subjects.keys()).intersection(digests):
            self._check_reference(digest)

    def check_value(self, data: bytes, withheld_module_names: Iterable[str]) -> None:
        """Refuse a serialized value that embeds a small withheld file, or code of a withheld module."""
        for match in _INLINE_CONTENT.finditer(data) if restore_file.__module__.encode() in data else ():
            size = int.from_bytes(match[1] or match[2])
            self._check_reference(get_digest(data[match.end() : match.end() + size]))
        for name in sorted(withheld_module_names) if restore_code.__name__.encode() in data else ():
            if (
                len(text := name.encode()) < 256
                and pickle.SHORT_BINUNICODE + bytes([len(text)]) + text in data
            ):
                raise InvalidInputError(
                    f"A task's result holds code of the module in {name.replace('.', '/')}.py, which "
                    + _WITHHELD_VALUE_REMEDY
                )

    def _check_reference(self, digest: Digest) -> None:
        subject = self._excluded_names.get(digest) or self._find_private_source(digest)
        if subject and digest not in self._admitted_digests:
            raise InvalidInputError(
                f"A value, such as a recell.File, holds {format_subject(subject)}, which "
                + _WITHHELD_VALUE_REMEDY
            )

    def check_record(self, record: object) -> None:
        """Refuse a `record` of names and paths that still shows a part of a withheld URL."""
        if words := self._urls.withheld_path_words:
            data = msgspec.msgpack.encode(record)
            if host := next((host for word, host in words.items() if word in data), None):
                raise InvalidInputError(
                    f"The bundle would show a path that holds a withheld URL of {host}. If it is public, "
                    "keep it in the source or in a variable; otherwise download it to a path of your own"
                )

    def _find_private_source(self, digest: Digest) -> str | None:
        """Return a private file that the run read, and whose content has `digest`."""
        subjects = self._read_subjects.get(digest, ()) if digest != _EMPTY_DIGEST else ()
        is_secret = digest in self._secret_digests
        private = (item for item in subjects if item in self._inputs or (is_secret and self._is_hidden(item)))
        return min((item for item in private if self._is_private(item, digest)), default=None)

    def _is_private(self, subject: str, digest: Digest) -> bool:
        is_secret = digest in self._secret_digests and not self._find_store(subject)
        return (is_secret or self._is_hidden(subject)) and self._is_small(subject)

    def _has_small_size(self, subject: str) -> bool:
        with contextlib.suppress(OSError):
            return os.path.getsize(self._mapper.to_path(subject) or "") <= MAX_CREDENTIAL_FILE_SIZE
        return True

    def _has_hidden_name(self, subject: str) -> bool:
        """Return whether `subject` or the target of its links is hidden, below its root or its Zarr store."""
        if not (path := self._mapper.to_path(subject)):
            return _has_hidden_part(subject.partition("/")[2])
        if not (store := self._find_store(subject)):
            target = os.path.realpath(path)
            paths = [path] if any(item in target for item in _DATA_MANAGER_DIRECTORIES) else [path, target]
            subjects = (self._mapper.to_subject(item, NOTEBOOK_ROOT) for item in paths)
            return any(_has_hidden_part(name.partition("/")[2]) for name in subjects)
        # A data manager such as git-annex links each chunk into a hidden directory.
        names = (subject.removeprefix(store), os.path.basename(os.path.realpath(path)))
        return any(_has_hidden_part(name) and os.path.basename(name) not in _ZARR_NAMES for name in names)

    def _find_store(self, subject: str) -> str | None:
        return next((item for item in iterate_ancestors(subject) if item in self._stores), None)


def hash_source(data: bytes) -> Digest:
    """Return the digest that a file with the content `data` has."""
    return get_digest(hash_stream(io.BytesIO(data)))


def _has_hidden_part(relative_path: str) -> bool:
    return any(part.startswith(".") and part not in (".", "..") for part in relative_path.split("/"))


def _iterate_writes(effects: Iterable[FileEffect]) -> Iterator[FileEffect]:
    return (item for item in effects if item.kind is EffectKind.WRITE)


def list_removed_writes(effects: Sequence[FileEffect]) -> list[FileEffect]:
    """Return the writes among `effects` whose files no longer exist after them."""
    deleted_trees, final_paths, removed = set[str](), set[str](), []
    for item in reversed(effects):
        if item.kind is EffectKind.DELETE:
            deleted_trees.add(item.path)
        elif item.kind is EffectKind.WRITE and item.path not in final_paths:
            if is_covered(item.path, deleted_trees):
                removed.append(item)
            else:
                final_paths.add(item.path)
    return removed
