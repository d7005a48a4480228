"""A bundle's pack: the records of formats/pack.py, then a footer with the digest and size of each."""

import contextlib
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from recell.bundle.errors import InvalidBundleError
from recell.bundle.location import BundleLocation
from recell.bundle.manifest import MAX_READ_SIZE, PACK_DIRECTORY, Extent, read_extent
from recell.formats.blob import Blob, decode_blob
from recell.formats.digest import Buffer, Digest, hash_parts
from recell.formats.errors import CorruptDataError
from recell.formats.pack import (
    PACK_HEADER,
    READABLE_PACK_HEADERS,
    encode_record_header,
    get_record_size,
    parse_record,
)

PACK_ID_SIZE = 24
_ID_PART_SIZE = PACK_ID_SIZE // 2
_FOOTER_ROW = struct.Struct("<32sI")


class Record(NamedTuple):
    """Where a blob is in its pack."""

    digest: Digest
    offset: int
    size: int


class WrittenPack(NamedTuple):
    footer: Extent
    footer_data: bytes


def get_name_prefix(digests: Sequence[Digest]) -> str:
    """Return how the name of the pack of `digests` starts, by which a resumed export finds it."""
    return f"{PACK_DIRECTORY}/{_hash_digests(digests).hex()}"


def get_pack_id(footer_data: bytes) -> bytes:
    # Replicas may compress a blob differently, so the id also depends on the record sizes.
    digests = [item.digest for item in parse_footer(footer_data)]
    return _hash_digests(digests) + hash_parts(footer_data)[:_ID_PART_SIZE]


def get_pack_name(pack_id: bytes) -> str:
    return f"{PACK_DIRECTORY}/{pack_id.hex('-', _ID_PART_SIZE)}.pack"


def write_pack(location: BundleLocation, blobs: Sequence[Blob]) -> WrittenPack:
    parts: list[Buffer] = [PACK_HEADER]
    for blob in blobs:
        parts += (encode_record_header(blob), blob.data)
    footer_data = b"".join(_FOOTER_ROW.pack(blob.digest, get_record_size(blob)) for blob in blobs)
    pack = _describe_pack(footer_data)
    location.write_file(pack.footer.name, [*parts, footer_data])
    return pack


def recover_pack(location: BundleLocation, name: str, size: int, blob_count: int) -> WrittenPack | None:
    """Return the pack that an interrupted export left as `name`, or None if it is damaged."""
    footer_size = blob_count * _FOOTER_ROW.size
    if size < footer_size:
        return None
    pack = _describe_pack(location.read_range(name, size - footer_size, footer_size))
    if (pack.footer.name, pack.footer.end) != (name, size):
        return None
    try:
        verify_pack(location, pack.footer)
    except (InvalidBundleError, CorruptDataError):
        return None
    return pack


def verify_pack(location: BundleLocation, footer: Extent) -> None:
    """Read the whole pack, and raise InvalidBundleError or CorruptDataError if it is damaged."""
    verify_blobs(read_records(location, footer.name, list_records(location, footer)))


def parse_footer(footer_data: bytes) -> Iterator[Record]:
    offset = len(PACK_HEADER)
    for digest, size in _FOOTER_ROW.iter_unpack(footer_data):
        yield Record(digest, offset, size)
        offset += size


def list_records(location: BundleLocation, footer: Extent) -> list[Record]:
    records = [] if footer.size % _FOOTER_ROW.size else list(parse_footer(read_extent(location, footer)))
    if not records or records[-1].offset + records[-1].size != footer.offset:
        raise InvalidBundleError(
            f"{location.url}/{footer.name} is corrupt: its footer does not match its size"
        )
    return records


def read_records(location: BundleLocation, name: str, records: Sequence[Record]) -> list[Blob]:
    """Read `records`, which are in ascending order, in one request. Checksums are verified, not digests."""
    start = 0 if records[0].offset == len(PACK_HEADER) else records[0].offset
    size = records[-1].offset + records[-1].size - start
    try:
        if size > MAX_READ_SIZE:
            raise CorruptDataError(f"its records span {size} bytes; the limit is {MAX_READ_SIZE}")
        data = memoryview(location.read_range(name, start, size))
        if not start and bytes(data[: len(PACK_HEADER)]) not in READABLE_PACK_HEADERS:
            raise CorruptDataError("it does not start with a pack header")
        blobs = [parse_record(data[item.offset - start :][: item.size]) for item in records]
        if [blob.digest for blob in blobs] != [item.digest for item in records]:
            raise CorruptDataError("it holds other blobs than its table lists")
    except CorruptDataError as error:
        raise InvalidBundleError(f"{location.url}/{name} is corrupt: {error}") from error
    return blobs


def read_intact_records(location: BundleLocation, name: str, records: Sequence[Record]) -> list[Blob]:
    """As `read_records`, but omit the records that fail their checksums. An unreadable pack still raises."""
    start = records[0].offset
    if (size := records[-1].offset + records[-1].size - start) > MAX_READ_SIZE:
        return read_records(location, name, records)
    data, blobs = memoryview(location.read_range(name, start, size)), []
    for item in records:
        with contextlib.suppress(CorruptDataError):
            if (blob := parse_record(data[item.offset - start :][: item.size])).digest == item.digest:
                blobs.append(blob)
    return blobs


def verify_blobs(blobs: Sequence[Blob]) -> None:
    for blob in blobs:
        decode_blob(blob)


def _hash_digests(digests: Sequence[Digest]) -> bytes:
    return hash_parts(b"".join(digests))[:_ID_PART_SIZE]


def _describe_pack(footer_data: bytes) -> WrittenPack:
    *_, last = parse_footer(footer_data)
    name = get_pack_name(get_pack_id(footer_data))
    return WrittenPack(
        Extent(name, last.offset + last.size, len(footer_data), hash_parts(footer_data)), footer_data
    )
