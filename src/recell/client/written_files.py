"""Checks that a cell and its tasks, when they read a file that one of them wrote, saw what was written.

Two users may write different bytes to one path at the same time. A cell that writes the path and reads it
back then gets the other user's bytes, as any program would. But that answer must not be saved: it would be
restored whenever the file again holds the other user's version, although a fresh run overwrites the file
first. Reading a file and then overwriting it is fine, so the order decides.

The client publishes the files of tasks, and so knows that order. A task's observation must agree with what
was published before the task's result arrived, unless the cell itself changed the path in between. A file
that the cell wrote must be unchanged since the cell closed it (tracing/outputs/close_watch.py), which covers
its readers too.
"""

import math
import os
import time
from collections.abc import Collection, Iterable, Iterator

from recell.formats.content import NO_CONTENT, Content, get_digest, get_size
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind, View
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.files.states import ABSENT, ABSENT_OR_FILE
from recell.tracing.locations.paths import PathMapper, iterate_ancestors
from recell.tracing.outputs.aliases import LinkResolver, iterate_components
from recell.tracing.outputs.foreign_entries import describe_foreign_entry
from recell.tracing.outputs.input_backups import InputBackups
from recell.tracing.outputs.trees import list_kept_paths
from recell.tracing.recording.access_log import AccessLog
from recell.tracing.scope import suspend_tracing

MAX_DESCRIBED_PATHS = 3


class WrittenFiles:
    """The files of one cell, or of one task with nested tasks. Times are monotonic."""

    def __init__(self) -> None:
        # When each path was last published, and its content if it is a regular file.
        self._published: dict[str, tuple[float, Content]] = {}
        self._first_publication_times: dict[str, float] = {}
        self._deletion_times: dict[str, float] = {}
        self._cell_change_times: dict[str, float] = {}
        self._cell_creation_times: dict[str, float] = {}
        self._task_reads: list[tuple[float, Collection[Observation], View]] = []
        # The paths that a task found different from a version, with the time when that was published.
        self._mismatches: dict[str, float] = {}
        self._mappers: dict[int, tuple[View, PathMapper]] = {}

    def add_task_writes(self, effects: Iterable[FileEffect], view: View) -> None:
        """Record `effects`, which have just been published."""
        mapper = self._get_mapper(view)
        for effect in effects:
            path = mapper.require_path(effect.path)
            if effect.kind is EffectKind.DELETE:
                self._deletion_times[path] = time.monotonic()
            else:
                content = effect.content if effect.kind is EffectKind.WRITE else NO_CONTENT
                self._published[path] = time.monotonic(), content
                self._first_publication_times.setdefault(path, time.monotonic())

    def list_changed_paths(self) -> list[str]:
        return [*self._published.copy(), *self._deletion_times.copy()]  # The I/O thread may add paths.

    def add_task_reads(self, observations: Collection[Observation], view: View) -> None:
        if observations:
            self._task_reads.append((time.monotonic(), observations, view))
            if InputBackups.current:
                InputBackups.current.add_inputs(observations)
        self._mismatches.update((path, when) for _, path, when in self._find_mismatches(observations, view))

    def describe_task_conflicts(self) -> list[VolatileReason]:
        """Return a volatile reason if a task saw another process's version of a file of another task."""
        return _describe_paths(
            path for path, when in list(self._mismatches.items()) if self._get_change_time(path) < when
        )

    def describe_cell_conflicts(
        self, log: AccessLog | None, observations: Iterable[Observation], view: View
    ) -> list[VolatileReason]:
        """As `describe_task_conflicts`, for what the cell itself read and wrote. Its files must be saved."""
        if log is None:
            return []
        self._cell_change_times, self._cell_creation_times = log.change_times, log.creation_times
        paths = [
            path
            for kind, path, when in self._find_mismatches(observations, view)
            if self._get_change_time(path) < when
            and (kind is ObservationKind.FILE or log.probe_times.get(path, -math.inf) > when)
        ]
        paths += self._find_unrecorded_mismatches(log, view)
        if log.overwritten_paths or log.closed_versions:
            from recell.tracing.outputs.close_watch import find_overwritten_paths

            paths += find_overwritten_paths(log, [*self._published, *self._deletion_times])
        link_reasons = self._describe_changed_links(log.link_change_times) + self._describe_aliases(log, view)
        return _describe_paths(paths) + link_reasons

    def select_inputs(
        self, log: AccessLog | None, observations: list[Observation], view: View
    ) -> list[Observation]:
        """Return a cell's `observations`, except its probes of paths that its tasks had already written."""
        if log is None or not self._published:
            return observations

        def is_determined(item: Observation) -> bool:
            path = self._get_mapper(view).to_path(item.subject) or ""
            return log.probe_times.get(path, -math.inf) > self._first_publication_times.get(path, math.inf)

        return [
            item
            for item in observations
            if not (item.kind is ObservationKind.PROBE and item.state != ABSENT and is_determined(item))
        ]

    def list_recreated_inputs(self) -> list[Observation]:
        """Return what tasks observed of the cell's new paths before the cell created them."""
        if not (self._deletion_times and (times := self._cell_creation_times)):
            return []
        return [
            item
            for read_time, observations, view in self._task_reads
            for item in observations
            if item.kind is ObservationKind.FILE or item.kind is ObservationKind.PROBE
            if (path := self._get_mapper(view).to_path(item.subject))
            and any(times.get(tree, -math.inf) > read_time for tree in (path, *iterate_ancestors(path)))
        ]

    def describe_foreign_entries(self, paths: set[str], view: View) -> list[VolatileReason]:
        """Return a reason for those of the physical `paths` that the cell's tasks have not changed either."""
        if not paths:
            return []
        with suspend_tracing():
            resolve_entry = LinkResolver(self._get_mapper(view)).resolve_entry
            task_paths = list_kept_paths([resolve_entry(path)[1] for path in self.list_changed_paths()])
        return [
            VolatileReason(describe_foreign_entry(path), VolatileKind.CONCURRENT_CHANGE)
            for path in sorted(paths - task_paths)[:MAX_DESCRIBED_PATHS]
        ]

    def _find_unrecorded_mismatches(self, log: AccessLog, view: View) -> Iterator[str]:
        """Yield the tasks' files that a listing of the cell lacked, or that differed in its cleared tree."""
        if not (self._published and (log.listed_names or log.foreign_reads)):
            return
        with suspend_tracing():
            resolver, published = LinkResolver(self._get_mapper(view), log.writes), self._published.copy()
            resolver.prefetch_parents(published)
            paths = {resolver.resolve_entry(path)[1]: path for path in published}

        def is_current(path: str, access_time: float) -> bool:
            deletion_times = (
                self._deletion_times.get(tree, 0.0) for tree in (path, *iterate_ancestors(path))
            )
            when, change_times = self._published[path][0], (self._get_change_time(path), *deletion_times)
            return when < access_time and not any(when < item for item in change_times)

        for physical_path, path in paths.items():
            directory, _, name = physical_path.rpartition("/")
            if (
                (listing := log.listed_names.get(directory))
                and name not in listing[1]
                and is_current(path, listing[0])
            ):
                yield path
        for physical_path, read_time, digest in log.foreign_reads:
            # The cell may have removed the file since, which does not excuse what it read.
            when, content = self._published.get(path := paths.get(physical_path, ""), (0.0, NO_CONTENT))
            if content and when < read_time and digest != get_digest(content):
                yield path

    def _describe_changed_links(self, change_times: dict[str, float]) -> list[VolatileReason]:
        """The saved paths of the tasks' outputs lead elsewhere once the cell has changed a link in them."""
        times: dict[str, float] = {}
        for path in self.list_changed_paths() if change_times else ():
            when = min(
                item.get(path, math.inf) for item in (self._first_publication_times, self._deletion_times)
            )
            parent = os.path.dirname(path)
            times[parent] = min(when, times.get(parent, math.inf))
        with suspend_tracing():
            links = {
                link
                for directory, when in times.items()
                for link, _ in iterate_components(directory)
                if change_times.get(link, -math.inf) > when
            }
        return [
            VolatileReason(f"changed the link {link} after its tasks had written through it")
            for link in sorted(links)[:MAX_DESCRIBED_PATHS]
        ]

    def _describe_aliases(self, log: AccessLog, view: View) -> list[VolatileReason]:
        """No input says that an output of a task is one of the cell's, if the two have different paths."""
        own_paths = [item.path for item in log.writes if item.kind is not EffectKind.MAKE_DIRECTORY]
        if not (own_paths and (task_paths := self.list_changed_paths())):
            return []
        with suspend_tracing():
            resolver = LinkResolver(self._get_mapper(view), log.writes)
            resolver.prefetch_parents(own_paths + task_paths)
            entries = list(map(resolver.resolve_entry, own_paths + task_paths))
        if all(path == physical_path for path, physical_path in entries):
            return []
        paths = {physical_path: path for path, physical_path in entries[: len(own_paths)]}
        return [
            VolatileReason(f"changed {path} under two paths, in the cell and in a task")
            for path, physical_path in entries[len(own_paths) :]
            for tree in paths.keys() & (physical_path, *iterate_ancestors(physical_path))
            if paths[tree] + physical_path.removeprefix(tree) != path
        ][:1]

    def _find_mismatches(
        self, observations: Iterable[Observation], view: View
    ) -> Iterator[tuple[ObservationKind, str, float]]:
        for item in observations if self._published else ():
            if item.kind is not ObservationKind.FILE and item.kind is not ObservationKind.PROBE:
                continue
            path = self._get_mapper(view).to_path(item.subject) or ""
            when, content = self._published.get(path, (0.0, NO_CONTENT))
            if content and item.state not in (_get_state(item.kind, content), ABSENT_OR_FILE):
                deletion_times = (
                    self._deletion_times.get(tree, 0.0) for tree in (path, *iterate_ancestors(path))
                )
                if item.state != ABSENT or max(deletion_times) <= when:
                    yield item.kind, path, when

    def _get_change_time(self, path: str) -> float:
        keys = (path, *(parent + "/" for parent in iterate_ancestors(path)))
        return max(self._cell_change_times.get(key, -math.inf) for key in keys)

    def _get_mapper(self, view: View) -> PathMapper:
        if id(view) not in self._mappers:
            self._mappers[id(view)] = view, PathMapper(view)
        return self._mappers[id(view)][1]


def _get_state(kind: ObservationKind, content: Content) -> bytes:
    return get_digest(content) if kind is ObservationKind.FILE else b"f%d" % get_size(content)


def _describe_paths(paths: Iterable[str]) -> list[VolatileReason]:
    return [
        VolatileReason(f"wrote {path}, which another process then changed", VolatileKind.CONCURRENT_CHANGE)
        for path in sorted(set(paths))[:MAX_DESCRIBED_PATHS]
    ]
