"""Observes, in a task, whether a call mutates its copies of the client's objects.

Dask's in-process schedulers would mutate the originals. Such a task fails, so that nothing of it is saved,
and the client makes the call itself. Whether mutating another call's result matters depends on the graph, so
a task only reports that. See journal/dask-local-semantics.md.
"""

import random
import sys
from collections.abc import Callable
from typing import Any

import msgspec

from recell.client.dask.task_records import list_records, write_record
from recell.fingerprint.atoms import ATOM_ENCODERS
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import Reduction, Reference, make_call
from recell.formats.digest import Digest
from recell.formats.errors import SerializationError
from recell.tracing.scope import suspend_tracing

MUTATION_REASON = (
    "a function mutates an argument, a variable or a seeded global generator "
    "(open a Client() if it may mutate a copy)"
)


class MutationError(Exception):
    """A task mutated an object of which it has only a copy."""


class Watch(msgspec.Struct, array_like=True):
    """What an opaque call is checked for.

    `captured_indices` locate the client's objects in its Program's table. `operand_indices` are those of its
    operands that other calls returned. `includes_generators` adds the global generators to the former.
    """

    captured_indices: list[int] = []
    operand_indices: list[int] = []
    includes_generators: bool = False


class OperandReport(msgspec.Struct):
    """The indices of the operands that a call `mutated`, and that it `returned`, whole or in part."""

    mutated: list[int] = []
    returned: list[int] = []
    returns_captured_object: bool = False


def call_watched(call: Callable[[], Any], watch: Watch, table: list[Any], operands: list[Any]) -> Any:
    """Return `call()`. Raise MutationError if it changes a captured object, even if it raises."""
    captured = [table[index] for index in watch.captured_indices]
    indices = [index for index in watch.operand_indices if type(operands[index]) not in ATOM_ENCODERS]
    operand_digests = {index: _inspect_value(operands[index])[0] for index in indices}
    initial_digest, _ = _inspect_captured(captured, watch)
    try:
        result = call()
    finally:
        digest, objects = _inspect_captured(captured, watch)
        if digest != initial_digest:
            raise MutationError(MUTATION_REASON)
    report = OperandReport(returns_captured_object=_is_part_of(result, objects))
    for index, initial_digest in operand_digests.items():
        digest, objects = _inspect_value(operands[index])
        report.mutated += [index] * (digest != initial_digest)
        report.returned += [index] * _is_part_of(result, objects)
    if report != OperandReport():
        write_record("operands", msgspec.structs.astuple(report))
    return result


def read_report(stderr: str) -> OperandReport | None:
    """Return the report in a task's `stderr`."""
    records = list_records("operands", stderr)
    return OperandReport(*records[-1]) if records else None


def _is_part_of(value: Any, objects: dict[int, Any]) -> bool:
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


def _inspect_captured(objects: list[Any], watch: Watch) -> tuple[Digest, dict[int, Any]]:
    if watch.includes_generators:
        get_numpy_state = sys.modules["numpy"].random.get_state if "numpy" in sys.modules else tuple
        objects = [*objects, random.getstate(), get_numpy_state()]
    return _inspect_value(objects) if objects else (b"", {})


def _inspect_value(value: Any) -> tuple[Digest, dict[int, Any]]:
    """Return the digest of `value`, and its mutable objects by id."""
    context = EncodingContext(is_digest_only=True, omits_file_states=True)
    with suspend_tracing():
        encoder = encode_value(value, context, _create_encoder, _create_encoder)
    return encoder.compute_digest(), encoder.findings.objects


def _create_encoder(context: EncodingContext) -> Encoder:
    return Encoder(_reduce_any_object, context)


def _reduce_any_object(value: Any, encoder: Encoder) -> Reduction | Reference:
    """An unserializable object, such as a lock in a local module, counts by its identity and attributes."""
    if (type(value).__module__, type(value).__name__) == ("numpy", "vectorize"):
        return make_call(tuple, value.pyfunc)  # Its other attributes include caches.
    try:
        return reduce_object(value, encoder)
    except SerializationError:
        return Reduction(int, (id(value),), getattr(value, "__dict__", None))
