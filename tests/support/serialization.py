"""Helpers for tests of the serializer."""

import itertools
import linecache
import textwrap
from typing import Any

from recell.fingerprint.values import deserialize, serialize
from recell.formats.content import Payload, get_digest
from recell.formats.merkle import build_tree

_cell_numbers = itertools.count()


def execute_cell(source: str, namespace: dict[str, Any] | None = None) -> dict[str, Any]:
    """Run `source` as a notebook would, and return its namespace."""
    namespace = {"__name__": "__main__"} if namespace is None else namespace
    source, file_name = textwrap.dedent(source), f"<cell-{next(_cell_numbers)}>"
    linecache.cache[file_name] = (len(source), None, source.splitlines(keepends=True), file_name)
    exec(compile(source, file_name, "exec"), namespace)
    return namespace


def copy_frames(payload: Payload) -> list[bytearray]:
    return [bytearray(frame) for frame in payload.frames]


def hash_payload(payload: Payload) -> str:
    return get_digest(build_tree(payload).content).hex()


def compute_digest(value: object) -> str:
    return hash_payload(serialize(value))


def copy_value(value: object) -> Any:
    return deserialize(copy_frames(serialize(value)))
