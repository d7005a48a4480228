"""The references of a cell record in its settings, its library objects and pickles in its variables."""

import re
from collections.abc import Sequence

import msgspec

from recell.formats.content import NO_CONTENT, Content, is_stored
from recell.formats.digest import Buffer
from recell.formats.errors import CorruptDataError, FormatVersionError
from recell.formats.records import decode_record

# Other settings are text, MessagePack or digests, none of which starts with this.
_LINKS_TAG = b"\xc1recell links\x00\x00\x00"
# A stored content as a pickled or MessagePack byte string, and as hexadecimal JSON text.
_BINARY_CONTENT = re.compile(rb"\x29(?<=[C\xc4].)(?=(\x01.{38}\x00\x00))", re.DOTALL)
_HEXADECIMAL_CONTENT = re.compile(rb'"(01[0-9a-f]{80})"')
# Pickle protocols 1 and 2 write bytes as Latin-1 characters in UTF-8, and protocol 0 with escapes.
_UTF8_CONTENT = re.compile(
    rb"(?:X[\x29-\x52]\0\0\0|\xc3\x84\x29)(?=(\x01(?:[\0-\x7f]|[\xc2\xc3][\x80-\xbf]){38}\0\0))"
)
_ESCAPED_CONTENT = re.compile(rb"(?:V|\xc4\x29)(?=(\x01(?:[^\\]|\\u00[0-9a-f]{2}){38}(?:\\u0000){2}))")
# A match of `find_pickled_contents` spans at most one byte more.
SCAN_OVERLAP = 242


class _Group(msgspec.Struct):
    content: Content = NO_CONTENT


class _CellRecord(msgspec.Struct):
    """The fields of notebook.records.CellRecord with references that releases before 0.3.0 did not link."""

    settings: dict[str, bytes] = {}
    library_objects: dict[str, dict[str, _Group]] = {}
    groups: list[_Group] = []
    cell_version: int = 0


def attach_links(data: bytes, links: bytes) -> bytes:
    """Return the value of a setting whose `data` references the blobs in `links`, as in `Payload.links`."""
    return _LINKS_TAG + msgspec.msgpack.encode((data, links)) if links else data


def split_links(setting: bytes) -> tuple[bytes, bytes]:
    """Invert `attach_links`."""
    if not setting.startswith(_LINKS_TAG):
        return setting, b""
    return msgspec.msgpack.decode(setting.removeprefix(_LINKS_TAG), type=tuple[bytes, bytes])


def find_unlinked_contents(frames: Sequence[Buffer]) -> list[Content]:
    """Return a superset of the contents that the cell record in `frames` references without a link.

    A record is immutable, so those of releases 0.1.0 and 0.2.0 cannot be given their links. The absence of
    a returned content is not damage.
    """
    record = _decode_cell_record(frames)
    contents = [group.content for groups in record.library_objects.values() for group in groups.values()]
    for setting in record.settings.values():
        contents += _BINARY_CONTENT.findall(setting)
        contents += [bytes.fromhex(text.decode()) for text in _HEXADECIMAL_CONTENT.findall(setting)]
    return list(filter(is_stored, contents))


def list_legacy_variables(frames: Sequence[Buffer]) -> list[Content]:
    """Return the contents of the variables of the cell record in `frames`, if it precedes 0.3.0."""
    record = _decode_cell_record(frames)
    return [] if record.cell_version else [group.content for group in record.groups if group.content]


def find_pickled_contents(frame: Buffer) -> list[Content]:
    """Return a superset of the stored contents of the Refs in the pickles in `frame`."""
    data = bytes(frame)
    texts = [item.decode() for item in _UTF8_CONTENT.findall(data)]
    texts += [item.decode("raw_unicode_escape") for item in _ESCAPED_CONTENT.findall(data)]
    return [*_BINARY_CONTENT.findall(data), *(text.encode("latin-1") for text in texts)]


def _decode_cell_record(frames: Sequence[Buffer]) -> _CellRecord:
    try:
        return decode_record(frames, _CellRecord)
    except (CorruptDataError, FormatVersionError):  # No reader can load anything through it.
        return _CellRecord()
