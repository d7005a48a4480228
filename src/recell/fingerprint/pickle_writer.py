"""The part of the canonical encoder that writes atoms, built-in containers, buffers and references.

Mutable objects are memoized by identity, and long immutable ones by their encoding.
"""

import functools
import itertools
import pickle
import sys
from collections.abc import Iterable
from typing import Any

from recell.fingerprint.atoms import (
    ATOM_ENCODERS,
    HEADER,
    MAX_REPEATED_SIZE,
    UNSIZED_TYPES,
    encode_bytearray,
    encode_flat_container,
    encode_string,
    is_flat,
)
from recell.fingerprint.context import Findings
from recell.fingerprint.registry import Reference
from recell.formats.content import Payload, select_payload_links
from recell.formats.digest import Digest, hash_parts

# Buffers of at least this many bytes become frames of their own, without a copy.
MIN_FRAME_SIZE = 4096
_MIN_FLAT_LENGTH = 12
_GLOBALS_READERS = frozenset(Reference("builtins", name) for name in ("eval", "exec", "globals"))
_MAX_CACHED_STRING_LENGTH = 64

_UNSIZED_ENCODERS = {atom_type: ATOM_ENCODERS[atom_type] for atom_type in UNSIZED_TYPES}
_encode_short_string = functools.lru_cache(4096)(encode_string)
_flatten_pairs = itertools.chain.from_iterable


class PickleWriter:
    """Writes one payload. A subclass defines `encode`, which chooses the method for a value."""

    def __init__(self) -> None:
        self.findings = Findings()
        self._output = bytearray(HEADER)
        self._buffers: list[memoryview] = []
        # id of a mutable object, or encoding of an immutable one -> (index in the memo, object kept alive)
        self._memo: dict[int | bytes | Reference, tuple[int, object]] = {}

    def encode(self, value: Any) -> None:
        """Append opcodes that push `value`."""
        raise NotImplementedError

    def has_encoded(self, value: object) -> bool:
        return id(value) in self._memo

    def match_copies(self, loaded: dict[int, object]) -> dict[int, object]:
        """Return the `loaded` objects, which are by memo index, by the ids of their originals."""
        return {key: loaded[entry[0]] for key, entry in self._memo.items() if type(key) is int}

    def build_payload(self) -> Payload:
        frame = b"".join((self._output, pickle.STOP))
        return Payload([frame, *self._buffers], b"".join(self.findings.links | select_payload_links(frame)))

    def compute_digest(self) -> Digest:
        return hash_parts(self._output, *self._buffers)  # type: ignore[arg-type]

    def _memoize(self, key: int | bytes | Reference, value: object = None) -> None:
        self._memo[key] = (len(self._memo), value)
        self._output += pickle.MEMOIZE

    def _deduplicate(self, encoded: bytes) -> None:
        """Replace `encoded`, which ends the output, with a reference to an earlier equal encoding."""
        if entry := self._memo.get(encoded):
            self._output[-len(encoded) :] = encode_memo_lookup(entry[0])
        else:
            self._memoize(encoded)

    def _encode_atom(self, value: object) -> None:
        encoded = ATOM_ENCODERS[type(value)](value)
        self._output += encoded
        if len(encoded) > MAX_REPEATED_SIZE:
            self._deduplicate(encoded)

    def _encode_items(self, items: Iterable[Any], opcode: bytes) -> None:
        # Short atoms are most of an object graph, so they do not go through `encode`.
        output = self._output
        output += pickle.MARK
        for item in items:
            item_type = type(item)
            if item_type is str and len(item) <= _MAX_CACHED_STRING_LENGTH:
                output += _encode_short_string(item)
            elif item_type in _UNSIZED_ENCODERS:
                output += _UNSIZED_ENCODERS[item_type](item)
            else:
                self.encode(item)
        output += opcode

    def _encode_pairs(self, pairs: Iterable[tuple[Any, Any]]) -> None:
        self._encode_items(_flatten_pairs(pairs), pickle.SETITEMS)

    def _encode_tuple(self, value: tuple[Any, ...]) -> None:
        start, memo_size = len(self._output), len(self._memo)
        if len(value) >= _MIN_FLAT_LENGTH and is_flat(value):
            self._output += encode_flat_container(value)
        else:
            self._encode_items(value, pickle.TUPLE)
        # A tuple that defined no memo entry has the same encoding wherever it occurs from here on.
        if len(self._output) - start > MAX_REPEATED_SIZE and len(self._memo) == memo_size:
            self._deduplicate(bytes(self._output[start:]))

    def _encode_container(self, value: Any, key: int) -> None:
        """Encode the first occurrence of the list or dict `value`, whose id is `key`."""
        if value is sys.path:
            self._encode_reference(Reference("sys", "path"))
            return
        self.findings.objects[key] = value
        is_list = type(value) is list
        if len(value) >= _MIN_FLAT_LENGTH and (is_list or is_flat(value.values())) and is_flat(value):
            self._output += encode_flat_container(value)
            self._memoize(key, value)
            return
        self._output += pickle.EMPTY_LIST if is_list else pickle.EMPTY_DICT
        self._memoize(key, value)
        if value:
            self._fill_container(value)

    def _fill_container(self, value: Any) -> None:
        if type(value) is list:
            self._encode_items(value, pickle.APPENDS)
        else:
            self._encode_pairs(value.items())

    def _encode_buffer(self, value: pickle.PickleBuffer) -> None:
        """Push a writable copy of the bytes."""
        if entry := self._memo.get(key := id(value)):
            self._output += encode_memo_lookup(entry[0])
            return
        data = value.raw()
        if len(data) < MIN_FRAME_SIZE:
            self._output += encode_bytearray(data)
        else:
            self._buffers.append(data)
            self._output += pickle.NEXT_BUFFER
        # The entry keeps enclosing tuples from being deduplicated.
        self._memoize(key, value)

    def _encode_reference(self, reference: Reference) -> None:
        if entry := self._memo.get(reference):
            self._output += encode_memo_lookup(entry[0])
            return
        self.findings.modules.add(reference.module_name)
        self.findings.has_globals_reader |= reference in _GLOBALS_READERS
        self._output += encode_string(reference[0]) + encode_string(reference[1]) + pickle.STACK_GLOBAL
        self._memoize(reference)


def encode_memo_lookup(index: int) -> bytes:
    return b"h%c" % index if index < 256 else pickle.LONG_BINGET + index.to_bytes(4, "little")
