"""Moves to the client the calls that, once they have run as tasks, turn out to need its process."""

import contextlib
from collections.abc import Iterable

from recell.client.batch import Batch
from recell.client.dask.futures import wait_for_failure
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.local.mutation import MUTATION_REASON, MutationError, read_report
from recell.client.dask.local.persisted_operands import load_mutated_blocks
from recell.client.dask.local.process_use import ProcessPart, SharedProcess, read_changed_parts
from recell.client.dask.local.semantics import has_client
from recell.client.dask.local.shared_operands import find_visible_mutations
from recell.client.dask.local.steps import evaluate_nodes
from recell.client.dask.planning.saved_nodes import propagate_local_nodes
from recell.client.dask.sample_counts import sample_counts
from recell.client.failures import DeferredFailure, TaskError
from recell.client.refs import Ref
from recell.client.session import get_session
from recell.client.task_logging import get_log_levels, has_lost_log_records
from recell.fingerprint.values import deserialize
from recell.formats.content import get_digest
from recell.formats.errors import RecellError, SerializationError
from recell.formats.trace import EffectKind, ObservationKind
from recell.tracing.locations.paths import format_subject, is_covered

_TASK_ONLY_FAILURE_REASON = "a function fails in a task, which has only the imports that its code names"
_LOGGING_REASON = "a function logs records that its saved result lacks, because their level was disabled"


def describe_shared_process() -> SharedProcess:
    """Return what Dask's threads would now share with this process."""
    return SharedProcess(
        (ProcessPart.SETTINGS | ProcessPart.RESOURCES).value
        | ProcessPart.GENERATORS * sample_counts.has_seeded_generator(),
        get_log_levels(),
    )


def explain_process_use(stderr: str, shared: SharedProcess) -> str:
    """Return why the call whose task wrote `stderr` must run in this process, or ""."""
    return shared.explain_conflict(read_changed_parts(stderr)) or _LOGGING_REASON * has_lost_log_records(
        stderr
    )


def report_local_fallback(reason: object) -> None:
    get_session().notify(f"part of a Dask graph runs in this process, without task reuse: {reason}")


def withdraw_tasks(
    graph: Graph,
    refs: dict[Node, Ref],
    has_failure: bool,
    shared: SharedProcess | None,
    mutated_blocks: list[Node],
) -> bool:
    """Make LOCAL the nodes that mutated a copy or could not transfer a value. Return whether there are any.

    `refs` has the task of each non-LOCAL node, in dependency order. Calls that use `shared` become LOCAL.
    Any other failure is raised, unless its call succeeds in this process, where Dask's threads would make it.
    The persisted blocks that calls mutated are added to `mutated_blocks`.
    """
    stderrs = {
        node: effects.stderr
        for node, ref in refs.items()
        if shared and isinstance(ref.column, Batch) and (effects := ref.column.effects.get(ref.index))
    }
    reports = {node: report for node, stderr in stderrs.items() if (report := read_report(stderr))}
    reasons = dict.fromkeys(find_visible_mutations(graph, reports), MUTATION_REASON)
    mutated_blocks += (blocks := load_mutated_blocks(graph, reports))
    reasons |= dict.fromkeys(blocks, MUTATION_REASON)
    reasons |= {
        node: text
        for node, stderr in stderrs.items()
        if shared and (text := explain_process_use(stderr, shared))
    }
    _make_local(graph, set(reasons))
    reason = next(iter(reasons.values()), "")
    if not (reason or has_failure):
        return False
    fallback_errors: set[BaseException] = set()
    withdrawn: dict[Node, Ref] = {}
    for node, ref in refs.items():
        error = ref.column.errors[ref.index] if wait_for_failure([ref]) else None
        if error and error not in fallback_errors and node.kind is not Kind.LOCAL:
            exception = _load_exception(error)
            if isinstance(exception, MutationError | SerializationError):
                reason = str(exception)
            elif _can_retry_locally(graph, node, error, exception):
                reason = f"{_TASK_ONLY_FAILURE_REASON} ({error})"
                if not graph.local_values:
                    _retry_locally(graph, refs, node)
            else:
                ref.result()  # Raises the task's exception.
            fallback_errors.add(error)
        if error or node.kind is Kind.LOCAL:
            withdrawn[node] = ref
    _check_published_files(withdrawn.values(), reason)
    for ref in withdrawn.values():
        _withdraw_task(ref, reason)
    if withdrawn:
        report_local_fallback(reason)
    return _make_local(graph, set(withdrawn))


def _make_local(graph: Graph, nodes: set[Node]) -> bool:
    for node in nodes:
        node.kind = Kind.LOCAL
    if nodes:
        propagate_local_nodes(graph)
    return bool(nodes)


def _load_exception(error: BaseException) -> object:
    """Return the exception that the task with `error` raised, or None if there is none to load."""
    if isinstance(error, DeferredFailure) and error.failure.exception:
        with contextlib.suppress(SerializationError):
            return deserialize(get_session().store.get([error.failure.exception])[0])
    return None


def _can_retry_locally(graph: Graph, node: Node, error: BaseException, exception: object) -> bool:
    """A crash or a MemoryError is not retried, because it could end this process."""
    return (
        graph.is_threaded
        and not has_client()
        and node.kind is Kind.OPAQUE
        and isinstance(exception, Exception)
        and not isinstance(exception, RecellError | MemoryError)
        and isinstance(error, DeferredFailure)
        and not (error.failure.has_modified_in_place or error.failure.may_have_external_effect)
    )


def _retry_locally(graph: Graph, refs: dict[Node, Ref], node: Node) -> None:
    """Evaluate `node` now, so that an error in its code is raised without waiting for the other tasks."""
    _withdraw_task(refs[node], _TASK_ONLY_FAILURE_REASON)
    other_refs = {other: ref for other, ref in refs.items() if other is not node and not other.is_transient}
    # The operands are kept too, because the call may mutate them.
    try:
        graph.local_values = evaluate_nodes(graph, other_refs, [*node.operands, node])
    except Exception as exception:
        if isinstance(failure := refs[node].column.errors[refs[node].index], DeferredFailure):
            failure.add_call_notes(exception)
        raise


def _check_published_files(refs: Iterable[Ref], reason: str) -> None:
    """Raise TaskError if the finished tasks of `refs` have replaced or deleted a file that they read."""
    tasks = [(ref.column, ref.index) for ref in refs if isinstance(ref.column, Batch)]
    files = [file for batch, index in tasks if index in batch.effects for file in batch.effects[index].files]
    states = {file.path: get_digest(file.content) for file in files if file.kind is EffectKind.WRITE}
    deleted_paths = {file.path for file in files if file.kind is EffectKind.DELETE}
    for batch in {batch for batch, _ in tasks} if files else ():
        for item in batch.observations.copy():
            if (
                item.kind is ObservationKind.FILE
                and item.state
                and (
                    states[item.subject] != item.state
                    if item.subject in states
                    else is_covered(item.subject, deleted_paths)
                )
            ):
                raise TaskError(
                    f"{batch.name} must run again in this process, because {reason}. It has already changed "
                    f"{format_subject(item.subject)}, which it reads. "
                    'Compute the graph with scheduler="threads"'
                )


def _withdraw_task(ref: Ref, reason: str) -> None:
    """Discard the output and failure of a finished task. Raises TaskError if it cannot be repeated."""
    if not isinstance(batch := ref.column, Batch):
        return
    has_lasting_effect = ref.index in batch.volatile_reasons
    if isinstance(error := batch.errors.get(ref.index), DeferredFailure):
        error.is_read, has_lasting_effect = True, error.failure.has_modified_in_place
    if has_lasting_effect:
        raise TaskError(
            f"{batch.name} must run again in this process, because {reason}. It has already modified a file "
            'in place or had another lasting effect. Compute the graph with scheduler="threads"'
        )
    batch.withdrawn_indices.add(ref.index)
