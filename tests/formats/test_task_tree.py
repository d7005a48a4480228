"""The streaming reader of task trees agrees with their encoder."""

import io

import pytest

from recell.formats.errors import FormatVersionError
from recell.formats.records import encode_record
from recell.formats.task_tree import TaskTable, iterate_column_items


@pytest.mark.parametrize("length", [0, 1, 15, 16, 31, 32, 255, 256, 65535, 65536])
def test_every_length_encoding_is_read(length):
    tables = [
        TaskTable("n" * length, [b"f"], [b""], [b"r" * length]),
        TaskTable("é", [b"f" * 32] * length, [b"v"] * length, [b"r"] * length),
    ]
    stream = io.BytesIO(encode_record(tables).frames[0])
    assert list(iterate_column_items(stream)) == [
        (name, item)
        for table in tables
        for name in ("fingerprints", "variants", "results")
        for item in getattr(table, name)
    ]


def test_newer_version_is_refused():
    with pytest.raises(FormatVersionError):
        list(iterate_column_items(io.BytesIO(b"\x02\x90")))
