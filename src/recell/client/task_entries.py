"""Finding the entries of tasks whose variants are known."""

from collections.abc import Sequence

from recell.cluster.imports import wait_for_task_entries
from recell.cluster.store_client import StoreClient
from recell.cluster.variants import lookup_variants
from recell.formats.digest import Digest
from recell.formats.entry import DIGEST_ONLY, SHARED_NAMESPACE, Entry, EntryKind, make_key


async def look_up_tasks(
    client: StoreClient, tasks: Sequence[tuple[Digest, bytes]], *namespaces: str
) -> list[Entry | None]:
    """Return the saved entry of each (fingerprint, variant), which protects it from GC. An import's wins."""
    found: list[Entry | None] = [None] * len(tasks)
    kind = EntryKind.TASK
    for name in dict.fromkeys([*namespaces, SHARED_NAMESPACE]):
        await wait_for_task_entries(client, name)
        indices = [index for index, entry in enumerate(found) if entry is None]
        names = [(make_key(kind, tasks[index][0], name), tasks[index][1]) for index in indices]
        for index, entry in zip(indices, await lookup_variants(client, names), strict=True):
            found[index] = entry if entry and not entry.flags & DIGEST_ONLY else None
    return found
