"""Contents: self-verifying references to serialized values and files.

A `Content` is plain bytes, so that a million of them hash, compare and travel cheaply. It is
`0x00 + frame` for a tiny payload, or `0x01 + root digest + size` for one stored as blobs
(merkle.py). Equal payloads have equal contents. The empty string means "no content".
"""

import contextvars
import re
import struct
from collections.abc import Callable, Iterable, Sequence
from typing import Protocol, TypeAlias

import msgspec

from recell.formats.blob import hash_node
from recell.formats.digest import DIGEST_SIZE, Buffer, Digest, split_digests

Content: TypeAlias = bytes

NO_CONTENT: Content = b""
INLINE_TAG = b"\x00"
STORED_TAG = b"\x01"
MAX_INLINE_SIZE = 512
LINKS_TAG = b"recell-pickled-content-links-v1:"

_TAGGED_DIGESTS = re.compile(LINKS_TAG + rb"((?:[0-9a-f]{%d})*+);" % (2 * DIGEST_SIZE))
_unpack_size: Callable[[Content], tuple[int]] = struct.Struct(f"<{1 + DIGEST_SIZE}xQ").unpack


class Payload(msgspec.Struct):
    """Byte buffers to store, and the concatenated root digests of the contents that they reference.

    Each frame is C-contiguous. A payload is inline if it has one frame of at most
    MAX_INLINE_SIZE bytes and no links.
    """

    frames: Sequence[Buffer]
    links: bytes = b""


class Links(msgspec.Struct, frozen=True):
    """Part of a value whose `digests` the serializer appends to `Payload.links`.

    It is a marker only: it may be deserialized with empty `digests`.
    """

    digests: bytes = b""

    def __reduce__(self) -> tuple[Callable[[str], "Links"], tuple[str]]:
        """Only another pickler calls this, such as one in a `__getstate__` that the serializer is running.

        Every pickle protocol writes the ASCII tag verbatim, so `find_pickled_links` finds it later.
        """
        _pickled_digests.update(split_digests(self.digests))
        if (links := serialized_links.get()) is not None:
            links.update(dict.fromkeys(split_digests(self.digests)))
        return restore_links, (f"{LINKS_TAG.decode()}{self.digests.hex()};",)


def restore_links(tagged_digests: str) -> Links:
    return Links(b"".join(find_pickled_links(tagged_digests.encode())))


def find_pickled_links(data: bytes) -> dict[Digest, None]:
    """Return the digests of the Links that another pickler wrote into `data`, in order."""
    return {
        digest: None
        for text in (_TAGGED_DIGESTS.findall(data) if LINKS_TAG in data else ())
        for digest in split_digests(bytes.fromhex(text.decode()))
    }


def select_payload_links(frame: bytes) -> dict[Digest, None]:
    """As `find_pickled_links`, but omit the lost contents whose Refs only another process has pickled.

    No execution in this process could save them again, so `frame` is plain data.
    """
    links = find_pickled_links(frame)
    if links and (
        contents := [make_stored_content(item, 0) for item in links if item not in _pickled_digests]
    ):
        for find_missing in missing_content_finders:
            for digest in get_roots(find_missing(contents)):
                links.pop(digest, None)
    return links


# A client and a task process each add a `ContentStore.find_missing`.
missing_content_finders: list[Callable[[Sequence[Content]], list[Content]]] = []
_pickled_digests: set[Digest] = set()
# The links of the payload that this thread is serializing.
serialized_links = contextvars.ContextVar[dict[Digest, None] | None]("serialized_links", default=None)


class ContentStore(Protocol):
    """Blocking access to contents. Reads raise ContentMissingError, and writes are durable on return."""

    def put(self, payloads: Sequence[Payload]) -> list[Content]: ...

    def get(self, contents: Sequence[Content]) -> list[list[Buffer]]:
        """Return each content's frames. Frames after the first are writable and unshared."""

    def put_file(self, path: str) -> Content:
        """Store the bytes of the file at `path` as a one-frame payload, in bounded memory."""

    def get_file(self, content: Content, path: str) -> None:
        """Write a one-frame content to `path`, in bounded memory and not atomically."""

    def find_missing(self, contents: Sequence[Content]) -> list[Content]:
        """Confirm every blob that `contents` reach, and return the contents that are incomplete."""


def make_stored_content(digest: Digest, size: int) -> Content:
    return STORED_TAG + digest + size.to_bytes(8, "little")


def is_stored(content: Content) -> bool:
    return content[:1] == STORED_TAG


def get_digest(content: Content) -> Digest:
    """Return the digest that identifies `content`: its root blob's, if it is stored."""
    return content[1 : 1 + DIGEST_SIZE] if is_stored(content) else hash_node(b"", content)


def get_size(content: Content) -> int:
    """Return the total size of the frames, excluding linked contents."""
    return _unpack_size(content)[0] if content >= STORED_TAG else max(len(content) - 1, 0)


def get_roots(contents: Iterable[Content]) -> list[Digest]:
    """Return the root digests of those `contents` that are stored as blobs."""
    return [content[1 : 1 + DIGEST_SIZE] for content in contents if content >= STORED_TAG]


def pack_links(contents: Iterable[Content]) -> bytes:
    """Return the `Payload.links` that keep `contents` alive."""
    return b"".join(dict.fromkeys(get_roots(contents)))
