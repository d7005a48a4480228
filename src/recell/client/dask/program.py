"""Programs: the parts of a Dask graph that workers run as single tasks."""

import contextlib
import enum
import functools
import itertools
import time
import types
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeAlias, cast

import msgspec

from recell.client.dask.block_cache import cache_block, take_block
from recell.client.dask.dataset_names import install_name_hook
from recell.client.dask.graph.costs import get_defining_package
from recell.client.dask.graph.expressions import Evaluator, compile_code
from recell.client.dask.local.compilations import report_compilations
from recell.client.dask.local.mutation import Watch, call_watched
from recell.client.dask.local.process_use import SharedProcess, forbid_file_updates, observe_process
from recell.client.dask.planning.read_windows import ReadWindow, read_window
from recell.client.dask.reducers import register_dask_reducers
from recell.client.dask.transient_blocks import BlockDigest, TransientInputs, keep_blocks
from recell.client.failures import InputMismatchError
from recell.client.refs import Ref, RefList
from recell.client.task_logging import forward_log_records
from recell.client.task_records import forward_warnings
from recell.cluster.process_store import get_process_store
from recell.fingerprint.values import hash_value, serialize_many
from recell.formats.content import Payload
from recell.tracing.scope import ignore_reads

if TYPE_CHECKING:
    from recell.execution.child.worker_store import WorkerStore

# An encoded Program and its inputs.
Recipe: TypeAlias = tuple[bytes, list[Any]]
# What a call receives besides its identity. An opaque one has a Recipe, by index, for each BlockDigest that
# is not transient, and the fields of a SharedProcess if the client expects Dask's threads. Any other call has
# the number of uses of each transient output.
CallOptions: TypeAlias = tuple[dict[int, Recipe], tuple[Any, ...] | None, tuple[int, ...]]

_LAZY_ITERATOR_TYPES = (types.GeneratorType, map, filter, zip, enumerate, itertools.chain, itertools.islice)


class ResultMode(enum.IntEnum):
    VALUE = 0  # The value of the only output.
    DIGEST = 1  # Its BlockDigest.
    PARTS = 2  # A list with a Ref for each output, or for its BlockDigest if it is transient.


class Program(msgspec.Struct, array_like=True):
    """Straight-line code over a table of values.

    The table holds the runner's functions, then the result of each step; input `i` is at index `~i`. An
    operation is its code and the indices of its constants. A step is the position of its operation followed
    by the indices of its operands. `occurrence` only keeps equal calls of an opaque function apart
    within a graph, and `repetition` those of a random function in successive graphs.
    `watch` applies to the last step.

    The encoding is part of each task's fingerprint. A new field would hide the results of 0.3.0's bundles.
    """

    operations: list[tuple[bytes, tuple[int, ...]]]
    steps: list[list[int]]
    outputs: list[int]
    mode: ResultMode
    read_windows: dict[int, ReadWindow]
    occurrence: int = 0
    repetition: int = 0
    watch: Watch | None = None


class TransientProgram(Program):
    """A Program whose outputs at `transient_positions` stay on the worker. Any Program decodes as one."""

    transient_positions: list[int] = []


@dataclass(frozen=True)
class _DrainedIterator:
    """Serializes as an iterator over `items`."""

    items: list[Any]

    def __reduce__(self) -> tuple[Any, ...]:
        return iter, (self.items,)


@dataclass(frozen=True)
class ProgramRunner:
    """The function of every Dask task. `modules` puts its inputs' libraries in its environment."""

    functions: tuple[Any, ...]
    modules: tuple[types.ModuleType, ...]

    __recell_immutable__ = True

    def __recell_select_callees__(self, select_callee: Callable[[Any], object]) -> "ProgramRunner":
        """One of several functions may be an argument of another, which may read its docstring."""
        is_alone = len(self.functions) == 1
        return ProgramRunner((select_callee(self.functions[0]),), self.modules) if is_alone else self

    def __call__(self, code: bytes, inputs: list[Any], options: CallOptions | None) -> Any:
        """Run the encoded Program `code`."""
        recipes, process_fields, use_counts = options or ({}, None, ())
        transients = TransientInputs()
        for index, recipe in recipes.items():
            inputs[index] = _recompute_block(recipe, inputs[index], transients)
        transients.load_blocks(inputs)
        program, start_time = _decode_program(code), time.monotonic()
        with contextlib.ExitStack() as stack:
            stack.enter_context(forward_warnings())
            if options and not use_counts:
                shared = SharedProcess(*process_fields) if process_fields else None
                stack.enter_context(observe_process(shared))
                stack.enter_context(report_compilations())
                stack.enter_context(forward_log_records(shared.log_levels if shared else ()))
                if program.watch and program.watch.captured_indices:
                    stack.enter_context(forbid_file_updates())
                program.watch = program.watch or (Watch() if shared else None)
            outputs = _run_program(program, self.functions, inputs)
        transients.release_blocks()
        if program.mode is ResultMode.PARTS:
            if positions := program.transient_positions:
                blocks = [_drain_iterator(outputs[position]) for position in positions]
                for position, block_digest in zip(positions, keep_blocks(blocks, use_counts), strict=True):
                    outputs[position] = block_digest
            return _put_parts(outputs)
        if program.mode is ResultMode.DIGEST:
            duration, digest = time.monotonic() - start_time, hash_value(outputs[0])
            if not transients.uses:  # Those are kept until the call has loaded them too.
                cache_block(outputs[0], digest, duration)
            return BlockDigest(digest)
        return _drain_iterator(outputs[0])


register_dask_reducers()  # A worker packs the arrays that a task returns, so the client need not.
install_name_hook()  # The tasks of `open_mfdataset(parallel=True)` name layers.
_decode_program = msgspec.msgpack.Decoder(TransientProgram).decode


def _run_program(program: Program, functions: Sequence[Any], inputs: Sequence[Any]) -> list[Any]:
    """Return the outputs of `program`, releasing each intermediate value after its last use."""
    values = [*functions, *[None] * len(program.steps), *reversed(inputs)]
    operations = [
        (compile_code(code), [values[index] for index in indices]) for code, indices in program.operations
    ]
    steps = list(enumerate(program.steps, len(functions)))
    last_uses = {operand: index for index, step in steps for operand in step[1:]}
    last_uses.update(dict.fromkeys(program.outputs, -1))
    for index, (operation_index, *operands) in steps:
        evaluate, constants = operations[operation_index]
        arguments = [values[operand] for operand in operands]
        if window := program.read_windows.get(index):
            values[index] = read_window(functools.partial(evaluate, constants), arguments, window)
        elif program.watch and index == program.outputs[0]:
            call = functools.partial(_evaluate_fully, evaluate, constants, arguments)
            values[index] = call_watched(call, program.watch, values, arguments)
        else:
            values[index] = evaluate(constants, arguments)
        for operand in operands:
            if last_uses[operand] == index:
                values[operand] = None
    return [values[index] for index in program.outputs]


def _put_parts(values: list[Any]) -> list[Ref]:
    """Return a Ref for each of `values`. The worker caches and uploads them while its next task runs."""
    items = serialize_many(values)
    store = cast("WorkerStore", get_process_store())
    stored = iter(store.put_result_parts([item for item in items if isinstance(item, Payload)]))
    return list(RefList.from_contents([item if isinstance(item, bytes) else next(stored) for item in items]))


def _recompute_block(recipe: Recipe, expected: BlockDigest, transients: TransientInputs) -> Any:
    """Return the block that `recipe` computes. Its reads are not inputs, because its digest is one."""
    code, inputs = recipe
    if not (program := _decode_program(code)).steps:  # The block is a saved result.
        return inputs[0]
    with ignore_reads(), warnings.catch_warnings(action="ignore"):
        if (block := take_block(expected.digest)) is not None:
            return block
        transients.load_blocks(inputs)
        (block,) = _run_program(program, (), inputs)
        if hash_value(block) != expected.digest:
            raise InputMismatchError(
                f"An input block no longer has the digest {expected.digest.hex()[:12]}: "
                "its files changed during the computation, or differ between workers"
            )
    return block


def _evaluate_fully(evaluate: Evaluator, constants: list[Any], arguments: list[Any]) -> Any:
    return _drain_iterator(evaluate(constants, arguments))


def _drain_iterator(value: Any) -> Any:
    """Return `value`, or a replacement if it is an unserializable iterator, as a bag partition can be."""
    is_lazy = isinstance(value, _LAZY_ITERATOR_TYPES) or (
        isinstance(value, Iterator) and get_defining_package(type(value)) in ("cytoolz", "dask")
    )
    return _DrainedIterator(list(value)) if is_lazy else value
