"""Finding the entries of tasks whose variants are known."""

from collections.abc import Iterable, Sequence

from recell.cluster.imports import wait_for_task_entries
from recell.cluster.store_client import StoreClient
from recell.cluster.variants import lookup_variants
from recell.formats.digest import Digest
from recell.formats.entry import DIGEST_ONLY, SHARED_NAMESPACE, Entry, EntryKind, Key, make_key


def make_task_names(tasks: Iterable[tuple[Digest, bytes]], namespace: str) -> list[tuple[Key, bytes]]:
    """Return the key in `namespace` and the variant of each (fingerprint, variant)."""
    if namespace:
        return [(make_key(EntryKind.TASK, item, namespace), variant) for item, variant in tasks]
    prefix = make_key(EntryKind.TASK, b"")
    return [(prefix + fingerprint, variant) for fingerprint, variant in tasks]


async def look_up_tasks(
    client: StoreClient, tasks: Sequence[tuple[Digest, bytes]], *namespaces: str
) -> list[Entry | None]:
    """Return the saved entry of each (fingerprint, variant), which protects it from GC. An import's wins."""
    found: list[Entry | None] = [None] * len(tasks)
    for name in dict.fromkeys([*namespaces, SHARED_NAMESPACE]):
        await wait_for_task_entries(client, name)
        indices = [index for index, entry in enumerate(found) if entry is None]
        names = make_task_names(map(tasks.__getitem__, indices), name)
        for index, entry in zip(indices, await lookup_variants(client, names), strict=True):
            found[index] = entry if entry and not entry.flags & DIGEST_ONLY else None
    return found
