"""Conversion between the values of a group and its content. Names are not part of the content."""

from collections.abc import Iterable, Sequence
from typing import Any

from recell.fingerprint.variables import SerializedVariables, deserialize_variables, serialize_variables
from recell.formats.digest import Buffer
from recell.notebook.records import Group
from recell.notebook.restored_datasets import mark_variable_loading
from recell.notebook.variables.frame_references import list_block_references
from recell.notebook.variables.index_labels import list_labels


def serialize_group(values: Iterable[object], namespace: dict[str, Any]) -> SerializedVariables:
    serialized = serialize_variables({str(index): value for index, value in enumerate(values)}, namespace)
    if serialized.indexes:
        serialized.indexes += list_labels(serialized.indexes) + list_block_references(
            serialized.objects.values()
        )
    return serialized


def deserialize_group(group: Group, frames: Sequence[Buffer], namespace: dict[str, Any]) -> dict[str, Any]:
    with mark_variable_loading():
        values = deserialize_variables(frames, namespace, group.sidecar).values()
    return dict(zip(group.list_stored_names(), values, strict=True))
