"""Observes, in a task, whether a call mutates its copies of the client's objects.

Dask's in-process schedulers would mutate the originals. Such a task fails, so that nothing of it is saved,
and the client makes the call itself. Whether mutating another call's result matters depends on the graph, so
a task only reports that. See journal/dask-local-semantics.md.
"""

import sys
from collections.abc import Callable
from typing import Any

import msgspec

from recell.client.dask.local.object_digests import ObjectInspector
from recell.client.task_records import list_records, write_record
from recell.fingerprint.atoms import ATOM_ENCODERS
from recell.formats.digest import Digest

MUTATION_REASON = (
    "a function mutates an argument, a variable or the state of the process "
    "(open a Client() if it may mutate a copy)"
)


class MutationError(Exception):
    """A task mutated an object of which it has only a copy."""


class Watch(msgspec.Struct, array_like=True):
    """What an opaque call is checked for.

    `captured_indices` locate the client's objects in its Program's table. `operand_indices` are those of its
    operands that other calls returned.
    """

    captured_indices: list[int] = []
    operand_indices: list[int] = []
    # Unused. They are part of the fingerprints of saved calls.
    reserved_first: bool = False
    reserved_second: bool = False


class OperandReport(msgspec.Struct):
    """The indices of the operands that a call `mutated`, and that it `returned`, whole or in part."""

    mutated: list[int] = []
    returned: list[int] = []
    returns_captured_object: bool = False


def call_watched(call: Callable[[], Any], watch: Watch, table: list[Any], operands: list[Any]) -> Any:
    """Return `call()`. Raise MutationError if it changes a captured object, even if it raises.

    Mutations of array blocks and dataframe partitions are reported too.
    """
    captured = [table[index] for index in watch.captured_indices]
    indices = [index for index in watch.operand_indices if type(operands[index]) not in ATOM_ENCODERS]
    indices += [index for index, operand in enumerate(operands) if _is_array_like(operand)]
    inspect_value = ObjectInspector().inspect_value

    def inspect_captured() -> tuple[Digest, dict[int, Any]]:
        return inspect_value(captured) if captured else (b"", {})

    operand_digests = {index: inspect_value(operands[index])[0] for index in set(indices)}
    initial_digest, _ = inspect_captured()
    try:
        result = call()
    finally:
        digest, objects = inspect_captured()
        if digest != initial_digest:
            raise MutationError(MUTATION_REASON)
    report = OperandReport(returns_captured_object=is_part_of(result, objects))
    for index, initial_digest in operand_digests.items():
        digest, objects = inspect_value(operands[index])
        report.mutated += [index] * (digest != initial_digest)
        report.returned += [index] * (index in watch.operand_indices and is_part_of(result, objects))
    if report != OperandReport():
        write_record("operands", msgspec.structs.astuple(report))
    return result


def _is_array_like(value: object) -> bool:
    """`xarray.map_blocks` passes each block in a tuple, with its dimensions and attributes."""
    if type(value) is tuple:
        return any(map(_is_array_like, value))
    return any(hasattr(type(value), name) for name in ("__array__", "__array_ufunc__", "__array_priority__"))


def read_report(stderr: str) -> OperandReport | None:
    """Return the report in a task's `stderr`."""
    records = list_records("operands", stderr)
    return OperandReport(*records[-1]) if records else None


def is_part_of(value: Any, objects: dict[int, Any]) -> bool:
    """Return whether `value`, or an item of it, is one of `objects` or a view of one."""
    items = [
        value,
        *(value if type(value) in (list, tuple) else value.values() if type(value) is dict else ()),
    ]
    if not objects.keys().isdisjoint(map(id, items)):
        return True
    if not objects or (numpy := sys.modules.get("numpy")) is None or not isinstance(value, numpy.ndarray):
        return False
    arrays = (item for item in objects.values() if isinstance(item, numpy.ndarray))
    return any(numpy.may_share_memory(value, array) for array in arrays)
