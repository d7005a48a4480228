"""Versioned MessagePack records that are stored as contents."""

import functools
from collections.abc import Iterable, Sequence
from typing import Any, TypeVar

import msgspec

from recell.formats.content import Content, ContentStore, Payload, get_digest, pack_links
from recell.formats.digest import Buffer
from recell.formats.errors import ContentMissingError, CorruptDataError, FormatVersionError

RECORD_VERSION = 1

T = TypeVar("T")

_VERSION_PREFIX = bytes([RECORD_VERSION])


def encode_record(record: object, references: Iterable[Content] = ()) -> Payload:
    """Return the payload of `record`. `references` lists the contents that it must keep alive."""
    return Payload([_VERSION_PREFIX + msgspec.msgpack.encode(record)], pack_links(references))


def decode_record(frames: Sequence[Buffer], record_type: type[T]) -> T:
    """Invert `encode_record`. Never runs code, so it is safe on foreign data."""
    frame = memoryview(frames[0])
    if frame[:1] != _VERSION_PREFIX:
        raise FormatVersionError(
            f"Record has format version {int.from_bytes(frame[:1])}, "
            f"but this release reads version {RECORD_VERSION}; upgrade recell"
        )
    try:
        record: T = _create_decoder(record_type).decode(frame[1:])  # type: ignore[arg-type]
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"Record is not a valid {record_type}: {error}") from error
    return record


def load_records(store: ContentStore, contents: Sequence[Content], record_type: type[T]) -> list[T]:
    return [decode_record(frames, record_type) for frames in store.get(contents)]


def load_available_records(
    store: ContentStore, contents: Iterable[Content], record_type: type[T]
) -> dict[Content, T]:
    """Return the records of those `contents` that the store holds."""
    distinct = list(dict.fromkeys(contents))
    try:
        return (
            dict(zip(distinct, load_records(store, distinct, record_type), strict=True)) if distinct else {}
        )
    except ContentMissingError as error:
        missing = set(error.digests)
        available = [item for item in distinct if get_digest(item) not in missing]
        return load_available_records(store, available, record_type)


def load_record(store: ContentStore, content: Content, record_type: type[T]) -> T:
    """Return the record in `content`, or an empty one if there is no content."""
    return load_records(store, [content], record_type)[0] if content else record_type()


@functools.cache
def _create_decoder(record_type: Any) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(record_type)
