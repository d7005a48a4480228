"""Executing a cell without the saved results of its tasks, for `%%recell force` and after `invalidate`.

`invalidate` cannot list every result that would answer the cell's calls: one may have another variant, come
from a subprocess, or not be saved yet. It leaves a marker instead, which forces the execution that replaces
the cell (journal/invalidation-markers.md).
"""

import os
from collections.abc import Collection
from typing import TYPE_CHECKING

from msgspec.structs import replace

from recell.client.session import Session
from recell.execution.force_ids import FORCE_ID_SIZE
from recell.execution.force_markers import make_survivor_entry, make_survivor_key
from recell.formats.checkpoint import IndexedEntry
from recell.formats.content import INLINE_TAG
from recell.formats.digest import DIGEST_SIZE, Digest, hash_parts
from recell.formats.entry import SELECTOR, SHARED_NAMESPACE, Entry, EntryKind, make_key
from recell.notebook.cell_index import CellIndex, SavedCell, compute_marker_fingerprint
from recell.notebook.cell_source import CellSource
from recell.notebook.saving.edited_cells import InheritedMarkers

if TYPE_CHECKING:
    from recell.client.task_log import TaskLog

_NO_NOTEBOOK = bytes(DIGEST_SIZE)


def publish_invalidation_marker(
    session: Session, notebook_name: str, cell: SavedCell, discarded_fingerprints: Collection[Digest]
) -> Entry:
    """The marker is the entry of `cell` under another key. Its variant has the notebook and the force id."""
    variant = hash_parts(notebook_name.encode()) + os.urandom(DIGEST_SIZE)
    _publish_survivors(session, variant[-FORCE_ID_SIZE:], list(discarded_fingerprints))
    marker = Entry(variant, cell.entry.result, cell.entry.observations)
    key = make_key(EntryKind.CELL, compute_marker_fingerprint(cell.record.code), session.namespace)
    session.store.publish([(key, marker)])
    return marker


def _publish_survivors(session: Session, force_id: bytes, fingerprints: list[Digest]) -> None:
    """A call with archived entries gets no list, so the forced execution keeps none of its results."""
    survivors: dict[Digest, list[Entry]] = {fingerprint: [] for fingerprint in fingerprints}
    for namespace in {session.namespace, SHARED_NAMESPACE}:
        keys = [make_key(EntryKind.TASK, fingerprint, namespace) for fingerprint in fingerprints]
        for fingerprint, entries in zip(fingerprints, session.store.lookup(keys), strict=True):
            survivors[fingerprint] += entries
    session.store.publish(
        [
            (make_survivor_key(force_id, fingerprint), item)
            for fingerprint, entries in survivors.items()
            if not any(entry.flags & SELECTOR for entry in entries)
            for item in (Entry(b"", INLINE_TAG), *map(make_survivor_entry, entries))  # No list is empty.
        ]
    )


def select_invalidation_markers(index: CellIndex, notebook_name: str, source: CellSource) -> list[Entry]:
    """Return the markers of the cells that an execution of `source` replaces, after its last lookup.

    Another notebook must have the variables and inputs of such a cell, so that its other results stay.
    """
    lookup, prefix = index.lookups.get(source.digest), hash_parts(notebook_name.encode())
    return [
        marker
        for marker in (lookup.markers if lookup else ())
        if marker.variant.startswith(prefix) or (lookup and index.is_marker_current(marker, lookup.state))
    ]


class ForcedExecution:
    """Forces `tasks`, which are those of `source`. That is itself forced, or has invalidation `markers`.

    An `inherited` marker stays with its own source, which the user may return to.
    """

    def __init__(
        self,
        session: Session,
        source: CellSource,
        markers: list[Entry],
        inherited: InheritedMarkers,
        tasks: "TaskLog",
    ) -> None:
        from recell.client.forced_tasks import ForcedTasks

        self._session, self._tasks, self._positions = session, tasks, inherited.positions
        fingerprint = compute_marker_fingerprint(source.digest)
        self._markers = [IndexedEntry(EntryKind.CELL, fingerprint, marker) for marker in markers]
        # With the marker's id, a repetition of an interrupted execution keeps the results of the first.
        tasks.force_id = (
            os.urandom(FORCE_ID_SIZE)
            if source.is_forced
            else [*inherited.markers, *markers][-1].variant[-FORCE_ID_SIZE:]
        )
        self._forced_tasks = ForcedTasks(session.file_view, tasks.force_id)
        tasks.discard_results = self._forced_tasks.discard_results

    def finish_execution(self, has_raised: bool) -> None:
        """Is called once no task is pending. After a failure, some of the cell's calls may be unmade.

        A cell may handle a task's failure in every run. Its markers then lose their notebook, so that they
        hold only for the invalidated variables and inputs.
        """
        self._forced_tasks.end_execution()
        if self._positions and not has_raised:
            self._session.store.run(self._session.store.client.discard(self._positions))
        if has_raised or not self._markers:
            return
        markers = self._markers
        if self._tasks.get_counts().failed:
            markers = [item for item in markers if not item.entry.variant.startswith(_NO_NOTEBOOK)]
            for item in markers:
                key = make_key(item.kind, item.fingerprint, self._session.namespace)
                variant = _NO_NOTEBOOK + item.entry.variant[DIGEST_SIZE:]
                self._session.store.publish([(key, replace(item.entry, variant=variant))])
        CellIndex(self._session).discard_entries(markers)
