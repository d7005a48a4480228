"""The digests of the entries of a dictionary or a record, and of the attributes of a local module.

A cell can depend on these instead of on the whole value (see part_reads.py).
"""

import collections
from types import ModuleType
from typing import Any

from recell.fingerprint.modules import is_local_module
from recell.fingerprint.used_parts import get_entries, is_field
from recell.formats.digest import Digest
from recell.notebook.records import Variable
from recell.notebook.variables.value_description import describe_value

# Each part is hashed by itself, so a larger value, which is data and not configuration, has no parts.
MAX_PART_COUNT = 100
MAX_DIVIDED_SIZE = 2**14


def hash_variable_parts(value: Any, variable: Variable, namespace: dict[str, Any]) -> dict[str, Digest]:
    """Return `Variable.parts` for `value`. Outer entries precede nested ones in MAX_PART_COUNT."""
    if variable.error or variable.size > MAX_DIVIDED_SIZE:
        return {}
    if type(value) is ModuleType and is_local_module(value.__name__):
        parts = {f".{name}": item for name, item in vars(value).items() if not name.startswith("_")}
        return _hash_siblings(parts, namespace) if 1 < len(parts) <= MAX_PART_COUNT else {}
    digests: dict[str, Digest] = {}
    pending, remaining_count = collections.deque([("", value)]), MAX_PART_COUNT
    while pending:
        prefix, container = pending.popleft()
        parts = {prefix + selector: item for selector, item in _list_entries(container).items()}
        if len(parts) <= remaining_count:
            remaining_count -= len(parts)
            digests |= (siblings := _hash_siblings(parts, namespace))
            pending += ((selector, parts[selector]) for selector in siblings)
    return digests if len(digests) > 1 else {}


def select_outer_parts(variable: Variable) -> dict[str, Digest]:
    """Return the parts of `variable` that are not inside another part."""
    prefixes = tuple(selector + separator for selector in variable.parts for separator in "[.")
    return {selector: item for selector, item in variable.parts.items() if not selector.startswith(prefixes)}


def _list_entries(value: Any) -> dict[str, Any]:
    """Return the entries of `value` by selector, if selecting one runs no code."""
    entries = None if issubclass(type(value), type | ModuleType) else get_entries(value)
    if not entries or not all(type(key) is str for key in entries):
        return {}
    if type(value) is dict:
        return {f"[{key!r}]": item for key, item in entries.items()}
    return {f".{key}": item for key, item in entries.items() if key.isidentifier() and is_field(value, key)}


def _hash_siblings(parts: dict[str, Any], namespace: dict[str, Any]) -> dict[str, Digest]:
    descriptions = {selector: describe_value(part, namespace) for selector, part in parts.items()}
    # Separate digests do not show what two parts share.
    counts = collections.Counter(
        key for item in descriptions.values() for key in item.objects | item.borrowed
    )
    return {
        selector: item.variable.digest
        for selector, item in descriptions.items()
        if not (item.variable.error or item.indexes)
        and all(counts[key] == 1 for key in item.objects | item.borrowed)
    }
