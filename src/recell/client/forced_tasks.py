"""Discarding the saved results of the tasks that a `%%recell force` cell submits."""

import asyncio
import contextlib
from typing import TYPE_CHECKING

from recell.client.lost_results import discard_tasks, load_task_results
from recell.client.matching import find_matches
from recell.cluster.imports import wait_for_task_entries
from recell.formats.content import INLINE_TAG
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import SHARED_NAMESPACE, Entry, EntryKind, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.trace import View

if TYPE_CHECKING:
    from recell.client.session import Session


class ForcedTasks:
    """Handles each call once, so that equal calls of the cell share their new result.

    An index entry marks each handled call for the cell's tasks, which handle their own calls.
    """

    def __init__(self, session: "Session") -> None:
        self._session, self._force_id = session, session.assign_force_id()
        self._lock = asyncio.Lock()

    async def discard_results(self, fingerprints: list[Digest], view: View) -> None:
        """Discard the results that would answer `fingerprints` in `view`, and those of their nested tasks."""
        async with self._lock:
            keys = {item: make_key(EntryKind.TASK, hash_parts(self._force_id, item)) for item in fingerprints}
            markers = await self._session.store.client.lookup(list(keys.values()))
            new_fingerprints = [item for item, entries in zip(keys, markers, strict=True) if not entries]
            namespaces = {self._session.namespace, SHARED_NAMESPACE}
            for namespace in namespaces:
                await wait_for_task_entries(self._session.store.client, namespace)
                await self._discard_matches(new_fingerprints, view, namespace, namespaces)
            marker = Entry(b"", INLINE_TAG)
            await self._session.store.client.publish([(keys[item], marker) for item in new_fingerprints])

    async def _discard_matches(
        self, fingerprints: list[Digest], view: View, namespace: str, namespaces: set[str]
    ) -> None:
        store, visited = self._session.store, set[tuple[Digest, bytes]]()
        while fingerprints:  # Several entries of one call can hold.
            keys = [make_key(EntryKind.TASK, item, namespace) for item in fingerprints]
            matches = await asyncio.to_thread(find_matches, self._session, view, keys)
            entries = {
                (fingerprint, match[0].variant): match[0]
                for fingerprint, match in zip(fingerprints, matches, strict=True)
                if match and (fingerprint, match[0].variant) not in visited
            }
            with contextlib.suppress(ContentMissingError):
                nested = await load_task_results(store.contents, [item.tasks for item in entries.values()])
                await discard_tasks(store.client, nested, namespaces)
            await discard_tasks(
                store.client, {key: item.result for key, item in entries.items()}, [namespace]
            )
            visited.update(entries)
            fingerprints = [fingerprint for fingerprint, _ in entries]
