"""Encoding many instances of one class at once, with the same bytes as encoding them one by one.

A list of a million dataclass instances costs ten Python calls per instance on the general path. If they have
the same attributes, and those are atoms, each step can be one `map` over a whole column instead.
"""

import itertools
import operator
import pickle
from collections.abc import Iterator
from typing import Any

from recell.fingerprint.atoms import ATOM_ENCODERS, MAX_REPEATED_SIZE

MIN_RECORD_COUNT = 64


def encode_atoms(items: list[Any]) -> list[bytes] | None:
    """Return the encoding of each of `items`, or None unless all are atoms that are never memoized."""
    item_types = set(map(type, items))
    if not item_types <= ATOM_ENCODERS.keys():
        return None
    if len(item_types) == 1:
        encodings = list(map(ATOM_ENCODERS[item_types.pop()], items))
    else:
        encodings = [ATOM_ENCODERS[type(item)](item) for item in items]
    return encodings if max(map(len, encodings)) <= MAX_REPEATED_SIZE else None


def encode_states(states: list[dict[str, Any]], prefix: bytes) -> Iterator[bytes] | None:
    """Return, for each of `states`, `prefix` and the opcodes that give that state to the object on the stack.

    Return None unless all have the same keys in the same order, and only short atoms.
    """
    names = list(states[0])
    if not names or not all(map(names.__eq__, map(list, states))) or not (keys := encode_atoms(names)):
        return None
    columns: list[Any] = [itertools.repeat(prefix + pickle.EMPTY_DICT + pickle.MARK)]
    for name, key in zip(names, keys, strict=True):
        if (column := encode_atoms(list(map(operator.itemgetter(name), states)))) is None:
            return None
        columns += [itertools.repeat(key), column]
    return map(b"".join, zip(*columns, itertools.repeat(pickle.SETITEMS + pickle.BUILD)))
