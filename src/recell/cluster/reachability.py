"""Confirms that everything a content references is in the store or in an attached bundle."""

from collections.abc import Sequence

from recell.cluster.imports import exclude_attached
from recell.cluster.store_client import StoreClient
from recell.formats.content import Content, get_digest, get_roots
from recell.formats.digest import Digest, split_digests


async def find_missing_contents(client: StoreClient, contents: Sequence[Content]) -> list[Content]:
    """Protect every blob that `contents` reach from GC, and return the contents that are incomplete."""
    parents: dict[Digest, list[Digest]] = {digest: [] for digest in get_roots(contents)}
    missing: list[Digest] = []
    level = list(parents)
    while level:
        next_level = []
        for digest, children in zip(level, await client.get_children(level), strict=True):
            if children is None:
                missing.append(digest)
            for child in split_digests(children or b""):
                if child not in parents:
                    next_level.append(child)
                parents.setdefault(child, []).append(digest)
        level = next_level
    missing = await exclude_attached(client, missing)
    incomplete: set[Digest] = set()
    while missing:
        incomplete.add(digest := missing.pop())
        missing += parents.pop(digest, ())
    return [content for content in contents if incomplete and get_digest(content) in incomplete]
