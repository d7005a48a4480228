"""The manifest, which is written last and whose digest covers every other byte of a bundle."""

import enum
from collections.abc import Iterable
from typing import Annotated, TypeAlias, TypeVar

import msgspec

from recell.bundle.errors import InvalidBundleError
from recell.bundle.location import BundleLocation
from recell.formats.content import Content
from recell.formats.digest import DIGEST_SIZE, hash_parts
from recell.formats.errors import FormatVersionError

T = TypeVar("T")

BUNDLE_VERSION = 1
MANIFEST_NAME = "manifest.json"
PACK_DIRECTORY = "packs"
INDEX_DIRECTORY = "index"
MAX_READ_SIZE = 256 * 1024 * 1024

_FileName: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A(packs|index)/[0-9a-f-]+\.[a-z]+\Z")]
_Digest: TypeAlias = Annotated[bytes, msgspec.Meta(min_length=DIGEST_SIZE, max_length=DIGEST_SIZE)]
_Word: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A(conda:)?\w[\w.+!()= -]*\Z")]


class Extent(msgspec.Struct, array_like=True, frozen=True):
    """A byte range of one file, and the digest of its bytes."""

    name: _FileName
    offset: Annotated[int, msgspec.Meta(ge=0)]
    size: Annotated[int, msgspec.Meta(ge=0, le=MAX_READ_SIZE)]
    digest: _Digest

    @property
    def end(self) -> int:
        return self.offset + self.size


class PackKind(enum.Enum):
    METADATA = "metadata"  # Records, which are ingested before an attached import commits.
    DATA = "data"
    INPUT = "input"  # Input files, which are extracted and not ingested.


class Pack(msgspec.Struct, array_like=True, frozen=True):
    """Large blobs are packed in digest order, so most have the same primary as `median_digest`."""

    kind: PackKind
    footer: Extent
    median_digest: _Digest


class Manifest(msgspec.Struct):
    """`details` is a record of type ImportDetails. `bases` are the digests of the bundles that it extends.

    `contents` are the shards of the table of contents. Each of `entries` is a list of IndexedEntry.
    `packs` has only the metadata packs and a sample of the others, so that a large bundle attaches as fast
    as a small one. Each of `pack_lists` is a list of further Packs. `size` is that of all files but this one.
    """

    name: str
    author: str
    checkpoint: Content
    details: Content
    environment: dict[_Word, _Word]
    task_count: int = 0
    omitted_result_count: int = 0
    bases: list[str] = []
    packs: list[Pack] = []
    contents: list[Extent] = []
    entries: list[Extent] = []
    pack_lists: list[Extent] = []
    size: int = 0

    def get_file_sizes(self, packs: Iterable[Pack]) -> dict[str, int]:
        """Return the size of each table and of each of `packs`, by file name."""
        extents = [*(pack.footer for pack in packs), *self.contents, *self.entries, *self.pack_lists]
        return {extent.name: extent.end for extent in extents}


class _Envelope(msgspec.Struct):
    format_version: int
    digest: str = ""
    bundle: msgspec.Raw = msgspec.Raw()


def read_extent(location: BundleLocation, extent: Extent) -> bytes:
    data = location.read_range(extent.name, extent.offset, extent.size)
    if hash_parts(data) != extent.digest:
        raise InvalidBundleError(
            f"{location.url}/{extent.name} is corrupt: bytes {extent.offset} to {extent.end} "
            "do not match their digest"
        )
    return data


def write_index_file(location: BundleLocation, suffix: str, value: object) -> Extent:
    data = msgspec.msgpack.encode(value)
    digest = hash_parts(data)
    extent = Extent(f"{INDEX_DIRECTORY}/{digest.hex()}.{suffix}", 0, len(data), digest)
    location.write_file(extent.name, [data])
    return extent


def read_index_file(location: BundleLocation, extent: Extent, value_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(read_extent(location, extent), type=value_type)
    except msgspec.DecodeError as error:
        raise InvalidBundleError(f"{location.url}/{extent.name} is corrupt: {error}") from error


def write_manifest(location: BundleLocation, manifest: Manifest) -> str:
    """Write `manifest` and return the bundle's digest."""
    body = msgspec.json.encode(manifest)
    envelope = _Envelope(BUNDLE_VERSION, hash_parts(body).hex(), msgspec.Raw(body))
    location.write_file(MANIFEST_NAME, [msgspec.json.encode(envelope)])
    return envelope.digest


def read_manifest(location: BundleLocation) -> tuple[Manifest, str]:
    """Return the verified manifest and the bundle's digest."""
    data = location.read_file(MANIFEST_NAME, MAX_READ_SIZE)
    if data is None:
        raise InvalidBundleError(
            f"{location.url} has no {MANIFEST_NAME}: it is not a bundle, or is incomplete"
        )
    try:
        envelope = msgspec.json.decode(data, type=_Envelope)
        if envelope.format_version != BUNDLE_VERSION:
            raise FormatVersionError(
                f"{location.url} has bundle format version {envelope.format_version}, "
                f"but this release reads version {BUNDLE_VERSION}; upgrade recell"
            )
        if hash_parts(bytes(envelope.bundle)).hex() != envelope.digest:
            raise ValueError("it does not match its digest")
        return msgspec.json.decode(envelope.bundle, type=Manifest), envelope.digest
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InvalidBundleError(f"{location.url}/{MANIFEST_NAME} is corrupt: {error}") from error
