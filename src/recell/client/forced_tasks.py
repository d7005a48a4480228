"""Discarding the saved results of the tasks that a forced cell submits."""

import asyncio
import contextlib
import itertools

from recell.client.failures import TaskError
from recell.client.file_view import FileView
from recell.client.lost_results import discard_tasks, load_task_results
from recell.client.matching import find_matches
from recell.cluster.imports import wait_for_task_entries
from recell.execution.force_markers import (
    make_execution_marker,
    make_force_marker,
    make_survivor_entry,
    make_survivor_key,
)
from recell.execution.task_context import get_task_context
from recell.formats.digest import Digest
from recell.formats.entry import SHARED_NAMESPACE, EntryKind, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.trace import View


class ForcedTasks:
    """Keeps the results of the execution `force_id`, and those that are newer than its `invalidate`."""

    def __init__(self, file_view: FileView, force_id: bytes) -> None:
        self._file_view, self._force_id = file_view, force_id
        self._lock = asyncio.Lock()
        self._marker = make_execution_marker(self._force_id)
        self._is_nested = get_task_context() is not None
        self._has_marker = False

    def end_execution(self) -> None:
        """Keep obsolete attempts of the cell's tasks, such as those on a paused worker, from discarding."""
        store = self._file_view.store
        store.run(store.client.discard([self._marker]))  # Another process may have published it.

    async def discard_results(self, fingerprints: list[Digest], view: View) -> None:
        """Discard the results that would answer `fingerprints` in `view`, and those of their nested tasks."""
        async with self._lock:
            if not (self._is_nested or self._has_marker):
                await self._file_view.store.client.publish([self._marker])
                self._has_marker = True
            namespaces = {self._file_view.namespace, SHARED_NAMESPACE}
            for namespace in namespaces:
                await wait_for_task_entries(self._file_view.store.client, namespace)
                await self._discard_matches(list(dict.fromkeys(fingerprints)), view, namespace, namespaces)

    async def _discard_matches(
        self, fingerprints: list[Digest], view: View, namespace: str, namespaces: set[str]
    ) -> None:
        store, visited = self._file_view.store, set[tuple[Digest, bytes]]()
        while fingerprints:  # Several entries of one call can hold.
            keys = [make_key(EntryKind.TASK, item, namespace) for item in fingerprints]
            matches = await asyncio.to_thread(find_matches, self._file_view, view, keys)
            entries = {
                (fingerprint, match[0].variant): match[0]
                for fingerprint, match in zip(fingerprints, matches, strict=True)
                if match and (fingerprint, match[0].variant) not in visited
            }
            markers = [
                make_force_marker(self._force_id, make_key(EntryKind.TASK, fingerprint), entry)[0]
                for (fingerprint, _), entry in entries.items()
            ]
            for name in list(itertools.compress(entries, await store.client.lookup(markers))):
                del entries[name]
            survivor_keys = [make_survivor_key(self._force_id, fingerprint) for fingerprint, _ in entries]
            for name, survivors in zip(list(entries), await store.client.lookup(survivor_keys), strict=True):
                if survivors and make_survivor_entry(entries[name]) not in survivors:
                    del entries[name]
            if entries and self._is_nested and not (await store.client.lookup([self._marker[0]]))[0]:
                raise TaskError("The execution of the forced cell that submitted this task has ended")
            with contextlib.suppress(ContentMissingError):
                nested = await load_task_results(store.contents, [item.tasks for item in entries.values()])
                await discard_tasks(store.client, nested, namespaces)
            await discard_tasks(
                store.client, {key: item.result for key, item in entries.items()}, [namespace]
            )
            visited.update(entries)
            fingerprints = [fingerprint for fingerprint, _ in entries]
