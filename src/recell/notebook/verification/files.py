"""The files of a notebook that executes in a sandbox: comparing them, and passing them on to its tasks."""

import contextlib
import os
from collections.abc import Iterable, Sequence

from recell.client.session import Session
from recell.formats.content import NO_CONTENT, Content, get_digest, make_stored_content
from recell.formats.records import load_record
from recell.formats.trace import (
    EffectKind,
    Effects,
    FileEffect,
    Observation,
    ObservationKind,
    View,
    encode_effects,
)
from recell.notebook.cell_index import SavedCell
from recell.notebook.records import GuardedFile
from recell.notebook.verification.comparison import compare_files
from recell.notebook.verification.report import CellVerification, Difference
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import (
    PathMapper,
    format_subject,
    is_covered,
    iterate_ancestors,
    strip_selector,
)
from recell.tracing.outputs.effects import BatchedFiles, collapse_effects
from recell.tracing.sandbox.files import (
    describe_sandbox,
    hash_files,
    install_files,
    locate_file,
    send_command,
)
from recell.tracing.sandbox.protocol import Command

DELETED = "deleted"


def describe_effects(effects: Iterable[FileEffect], mapper: PathMapper) -> dict[str, str]:
    """Return the state of each file that `effects` write or delete, by path."""
    entries, deleted_trees = collapse_effects(effects, mapper)
    return dict.fromkeys(deleted_trees - entries.keys(), DELETED) | {
        path: get_digest(item.content).hex()
        for path, item in entries.items()
        if item.kind is EffectKind.WRITE
    }


def shorten_paths(states: dict[str, str], mapper: PathMapper) -> dict[str, str]:
    return {format_subject(mapper.to_subject(path)): state for path, state in states.items()}


class NotebookFiles:
    """Its methods must be called by a thread that sees the sandbox."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._uploads: dict[bytes, Content] = {}
        self._guarded_effects: list[FileEffect] = []
        self._guarded_names: set[str] = set()
        self._hidden_subjects: set[str] = set()
        # The hidden files that no cell has written yet, and that a later one may write.
        self._deferred_subjects: set[str] = set()

    def begin_cell(
        self, saved: SavedCell, guarded_files: Sequence[GuardedFile], later_subjects: set[str]
    ) -> None:
        """Hide `guarded_files` and the outputs that `saved` found absent, so that the cell computes them.

        `later_subjects` are the guarded files of later cells, which this cell may only test for.
        """
        mapper, store = PathMapper(self._session.file_view.get_view()), self._session.store
        written = {item.path for item in load_record(store, saved.entry.effects, Effects).files}
        paths = [
            mapper.require_path(item.subject)
            for item in load_record(store, saved.entry.observations if written else b"", list[Observation])
            if item.kind is ObservationKind.PROBE and item.state == ABSENT and item.subject in written
        ]
        # The first cell that observes a guarded file computes it, and later ones only read it.
        guarded_files = [item for item in guarded_files if item.path not in self._hidden_subjects]
        # A guarded file that has been replaced is an input.
        changes = self._session.file_view.create_validator().find_changes(
            item.content for item in guarded_files
        )
        subjects = [item.path for item in guarded_files if item.content not in changes]
        self._hidden_subjects.update(subjects)
        guarded_paths = list(map(mapper.require_path, subjects))
        self._guarded_names = set(map(format_subject, [*subjects, *self._deferred_subjects]))
        self._guarded_effects = [
            item for item in self._guarded_effects if is_covered(item.path, self._deferred_subjects)
        ] + self._describe_existing_files(guarded_paths, mapper)
        self._deferred_subjects = later_subjects & self._deferred_subjects.union(subjects)
        install_files({}, paths + guarded_paths, store, self._session.file_view.digests)
        send_command(Command.BEGIN)

    def has_deferred_files(self) -> bool:
        return bool(self._deferred_subjects)

    def is_guarded(self, difference: Difference) -> bool:
        """Return whether `difference` is in one of the `guarded_files` of the current cell."""
        return difference.kind == "file" and is_covered(difference.name, self._guarded_names)

    def _describe_existing_files(self, trees: list[str], mapper: PathMapper) -> list[FileEffect]:
        """Return effects that write the files in `trees`. Their contents need not be in the store."""
        paths = trees + [
            os.path.join(directory, name)
            for tree in trees
            for directory, _, names in os.walk(tree)
            for name in names
        ]
        return [
            FileEffect(
                EffectKind.WRITE, mapper.to_subject(path), make_stored_content(digest, os.path.getsize(path))
            )
            for path, digest in hash_files(paths, self._session.file_view.digests).items()
            if digest
        ]

    def finish_cell(self, saved: SavedCell, result: CellVerification) -> None:
        """Add the differences of the files to `result`, and continue with the files of `saved`."""
        session, mapper = self._session, PathMapper(self._session.file_view.get_view())
        self._deferred_subjects = {
            subject
            for subject in self._deferred_subjects
            if not os.path.lexists(mapper.require_path(subject))
        }
        effects = [
            item for item in self._guarded_effects if not is_covered(item.path, self._deferred_subjects)
        ]
        effects += load_record(session.store, saved.entry.effects, Effects).files
        updated_files = set(saved.record.updated_files)
        effects = [item for item in effects if item.path not in updated_files]
        entries, deleted_trees = collapse_effects(effects, mapper)
        expected = describe_effects(effects, mapper)
        aliases = {os.path.realpath(path): path for path in expected}
        changes = {
            item.path if item.path in expected else aliases.get(os.path.realpath(item.path), item.path): item
            for item in describe_sandbox().changes
        }
        paths = [path for path, item in changes.items() if item.kind in (EffectKind.WRITE, EffectKind.DELETE)]
        paths += [path for path, state in expected.items() if state == DELETED and not os.path.lexists(path)]
        actual = {
            path: digest.hex() or DELETED
            for path, digest in hash_files(paths, session.file_view.digests).items()
        }
        log_paths = set(map(mapper.to_path, saved.record.logged_texts))
        for path in sorted(actual.keys() - expected.keys()):
            if actual[path] == DELETED:  # Whether there is anything to delete depends on earlier runs.
                del actual[path]
            elif saved.record.volatile_reasons or path in log_paths:  # An update in place may vary.
                result.uncompared.append(f"file {format_subject(mapper.to_subject(path))}")
                del actual[path]
        result.differences += compare_files(shorten_paths(expected, mapper), shorten_paths(actual, mapper))
        # This also frees the private copy of each file that equals the real one.
        open_files = _list_open_files()
        entries = {path: item for path, item in entries.items() if locate_file(path) not in open_files}
        obsolete_paths = [path for path in actual.keys() - expected.keys() if is_covered(path, deleted_trees)]
        obsolete_paths += [path for path, state in expected.items() if state == DELETED]
        install_files(entries, obsolete_paths, session.store, session.file_view.digests)

    def find_changed_inputs(self, observations: set[Observation], view: View) -> set[Observation]:
        """Return those of `observations` that may not hold in the sandbox."""
        mapper, private_paths = PathMapper(view), {item.path for item in describe_sandbox().entries}
        paths = {
            item: path
            for item in observations
            if item.kind is ObservationKind.FILE
            and (path := mapper.to_path(item.subject)) in private_paths
            and path
        }
        digests = hash_files(list(paths.values()), self._session.file_view.digests)
        changes = self._session.file_view.create_validator(view).find_changes(observations - paths.keys())
        return {item for item, path in paths.items() if digests[path] != item.state}.union(changes)

    def save_initial_files(
        self, view: View, subject_lists: Sequence[Sequence[str] | None]
    ) -> list[tuple[Content, bool]]:
        """Return `Sandbox.initial_files` for tasks that use the paths in `subject_lists`. None means any.

        Each comes with whether it has all private files.
        """
        entries = {item.path: item for item in describe_sandbox().entries}
        children: dict[str, list[str]] = {}
        for path in entries:
            children.setdefault(os.path.dirname(path), []).append(path)
        mapper, store = PathMapper(view), self._session.store

        def select_paths(subjects: Sequence[str]) -> frozenset[str]:
            selected = set()
            for subject in subjects if entries else ():
                if "/" in subject and (path := mapper.to_path(strip_selector(subject))):
                    path = os.path.realpath(path)
                    selected.update([path, *iterate_ancestors(path), *children.get(path, ())])
            return frozenset(entries.keys() & selected)

        all_paths = frozenset(entries)
        selections = [all_paths if items is None else select_paths(items) for items in subject_lists]
        distinct_selections = list(filter(None, set(selections)))
        used_paths = frozenset[str]().union(*distinct_selections)
        file_paths = [path for path in used_paths if entries[path].kind is EffectKind.WRITE]
        effects = {path: FileEffect(entries[path].kind, path) for path in used_paths.difference(file_paths)}
        sink = BatchedFiles(store, store.put_trees)
        for path, digest in hash_files(file_paths, self._session.file_view.digests).items():
            with contextlib.suppress(FileNotFoundError):  # The cell is still running.
                if not digest or digest not in self._uploads:
                    self._uploads[digest] = sink.put_file(entries[path].source)
                effects[path] = FileEffect(EffectKind.WRITE, path, self._uploads[digest])
        sink.flush()
        records = [
            encode_effects(Effects([effects[path] for path in sorted(effects.keys() & paths)]))
            for paths in distinct_selections
        ]
        contents = dict(zip(distinct_selections, store.put(records), strict=True))
        return [(contents.get(paths, NO_CONTENT), len(paths) == len(entries)) for paths in selections]


def _list_open_files() -> set[str]:
    locations = set()
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            locations.add(os.readlink(f"/proc/self/fd/{name}"))
    return locations
