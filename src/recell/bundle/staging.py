"""The exporter's view of the store: its blobs, plus the records that exist only in the bundle."""

from collections.abc import Container, Iterable

from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.formats.blob import Blob
from recell.formats.content import Content, get_digest, get_size, is_stored
from recell.formats.digest import DIGEST_SIZE, Digest, split_digests
from recell.formats.entry import DIGEST_ONLY, Entry
from recell.formats.merkle import CHUNK_SIZE


class StagingStore:
    """Keeps written blobs in memory, so an export writes nothing to the store and needs no GC session.

    `record_sizes` has the size of every blob that was read or written through `contents`.
    """

    def __init__(self, store: StoreClient) -> None:
        self.store = store
        self.contents = ContentClient(self)
        self.staged_blobs: dict[Digest, Blob] = {}
        self.record_sizes: dict[Digest, int] = {}

    async def put_blobs(self, blobs: list[Blob]) -> None:
        self.staged_blobs.update((blob.digest, blob) for blob in blobs)
        self.record_sizes.update((blob.digest, blob.size) for blob in blobs)

    async def get_blobs(self, digests: list[Digest]) -> list[Blob | None]:
        stored = iter(await self.store.get_blobs([item for item in digests if item not in self.staged_blobs]))
        blobs = [self.staged_blobs.get(digest) or next(stored) for digest in digests]
        self.record_sizes.update((blob.digest, blob.size) for blob in blobs if blob)
        return blobs

    async def confirm_blobs(self, digests: list[Digest]) -> list[Digest]:
        return digests

    async def walk_contents(
        self, contents: Iterable[Content], skipped: Container[Digest] = ()
    ) -> tuple[dict[Digest, int], list[Digest]]:
        """Return the estimated size of each blob that `contents` reach, and the digests of missing blobs.

        The walk does not enter `skipped` blobs.
        """
        level = {
            digest: estimate_root_size(content)
            for content in contents
            if is_stored(content) and (digest := get_digest(content)) not in skipped
        }
        sizes: dict[Digest, int] = {}
        missing = []
        while level:
            sizes |= level
            digests, level = list(level), {}
            stored = iter(
                await self.store.get_children([item for item in digests if item not in self.staged_blobs])
            )
            for digest in digests:
                children = blob.children if (blob := self.staged_blobs.get(digest)) else next(stored)
                if children is None:
                    missing.append(digest)
                for child in split_digests(children or b""):
                    if child not in sizes and child not in skipped:
                        level[child] = CHUNK_SIZE
        return sizes, missing


def list_required_contents(entry: Entry) -> tuple[Content, ...]:
    return (entry.observations, entry.effects) if entry.flags & DIGEST_ONLY else entry.get_contents()


def estimate_root_size(content: Content) -> int:
    content_size = get_size(content)
    return content_size if content_size <= CHUNK_SIZE else content_size // CHUNK_SIZE * DIGEST_SIZE
