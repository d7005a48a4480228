"""Saving the changes that a cell made to library state as values, and applying them in another process."""

from typing import Any, NamedTuple

import msgspec

from recell.fingerprint.variables import serialize_variables
from recell.formats.class_keys import get_class_name
from recell.formats.errors import SerializationError
from recell.notebook.library_history import LibraryHistory
from recell.notebook.packed_values import unpack_values
from recell.tracing.library_state.nodes import Difference
from recell.tracing.library_state.sections import Change


class Patch(NamedTuple):
    """`global_names` are the globals of the notebook functions in `packed`."""

    packed: bytes
    global_names: tuple[str, ...]


def create_patch(changes: list[Change], history: LibraryHistory, namespace: dict[str, Any]) -> Patch | None:
    """Return the uncommitted `changes` as values, or None if only executing their code can restore them."""
    items = []
    for node, _, _, difference in changes:
        if node.accessor.write is None or (address := history.create_address(node)) is None:
            return None
        items.append((address, *difference))
    items.sort(key=lambda item: repr(item[0]))
    try:
        serialized = serialize_variables({"items": items}, namespace, history.find_data_address)
    except SerializationError:
        return None
    global_names = sorted(
        name for name in serialized.global_names if name.isidentifier() or get_class_name(name)
    )
    return Patch(msgspec.msgpack.encode(serialized.payload.frames), tuple(global_names))


def apply_patch(packed: bytes, history: LibraryHistory, namespace: dict[str, Any]) -> bool:
    """Return False, and apply nothing, if the patch does not fit the libraries in this process."""
    try:
        differences = [
            (history.find_node(address), Difference(*fields))
            for address, *fields in unpack_values(packed, namespace)["items"]
        ]
    except (LookupError, SerializationError):
        return False
    for node, difference in differences:
        difference.apply_to(node)
    return True
