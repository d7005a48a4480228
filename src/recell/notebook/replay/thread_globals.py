"""The globals of running threads, which a replay leaves in the namespace that it shares with them."""

import dis
import threading
from types import CodeType, FunctionType, ModuleType, NoneType
from typing import Any

from recell.notebook.process.background_work import BackgroundJob, BackgroundWork
from recell.notebook.records import ReadKind, Variable
from recell.notebook.replay.errors import ReplayError
from recell.notebook.state import Origin
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.live_variables import LiveVariables, is_tracked_name
from recell.notebook.variables.value_description import hash_live_values, search_references

_ATOMIC_TYPES = (ModuleType, NoneType, bool, int, float, complex, str, bytes)

ThreadValues = dict[str, dict[threading.Thread, Any]]


class ReplayTracker(AccessTracker):
    """Loads nothing for `thread_names`, which keep their present values."""

    def __init__(self, variables: LiveVariables, thread_names: set[str]) -> None:
        super().__init__(variables)
        self._accessed |= thread_names
        self._needs_observation = bool(variables.namespace.thread_values)


def reserve_thread_globals(
    work: BackgroundWork, variables: LiveVariables, origin: Origin
) -> tuple[set[str], ThreadValues]:
    """Return the globals that other threads can use, and the present values of those that `origin` rebinds.

    Raise ReplayError if `origin` needs other values.
    """
    thread_names: set[str] = set()
    thread_values: ThreadValues = {}
    for job in work.list_jobs():
        if job.is_thread and (job.is_user_thread or job.is_busy()):
            names = _find_live_closure(job.global_names, variables, job.code_objects)
            if conflicts := _find_conflicts(names, variables, origin, job):
                raise ReplayError(f"{job.description} is using the variable {min(conflicts)}", [origin])
            thread_names |= names
            for name in names.intersection(origin.record.list_written_names()):
                if job.thread is not None and name in variables.namespace:
                    thread_values.setdefault(name, {})[job.thread] = variables.namespace.get(name)
    # The interrupted cell does not observe the reads that its threads make during the replay.
    if isinstance(tracker := variables.namespace.listener, AccessTracker):
        tracker.reads |= thread_names - tracker.writes
        tracker.parts.add_whole_reads(list(thread_names))
    return thread_names, thread_values


def _find_live_closure(names: set[str], variables: LiveVariables, code_objects: list[CodeType]) -> set[str]:
    """Search the objects, because the state lacks the functions of the running cell."""
    closure: set[str] = set()
    while names := set(filter(is_tracked_name, filter(str.isidentifier, names))) - closure:
        closure |= names
        names = search_references(list(map(variables.namespace.get, names)), code_objects)[1]
    return closure


def _find_assigned_globals(code: CodeType) -> set[str]:
    instructions = dis.get_instructions(code)
    names = {item.argval for item in instructions if item.opname in ("STORE_GLOBAL", "DELETE_GLOBAL")}
    return names.union(*(_find_assigned_globals(item) for item in code.co_consts if type(item) is CodeType))


def _find_conflicts(
    names: set[str], variables: LiveVariables, origin: Origin, job: BackgroundJob
) -> set[str]:
    values, state, record = variables.collect_namespace_values(), variables.state, origin.record
    loaded_values = variables.get_loaded_values()

    def has_value(name: str, expected: Variable | None) -> bool:
        if expected is None or name not in values:
            return expected is None and name not in values
        value, variable = values[name], state.get_variable(name)
        if variable and name in loaded_values and value is loaded_values[name]:
            return variable.digest == expected.digest
        return (
            issubclass(type(value), _ATOMIC_TYPES)
            and hash_live_values({name: value}, variables.namespace.globals).get(name) == expected.digest
        )

    conflicts = {name for name in names - values.keys() if name in state.bindings}
    for name in names.intersection(record.list_reads(ReadKind.PRESENCE)):
        if (name in values) != (name in origin.state.bindings):
            conflicts.add(name)
    for name in names.intersection(record.list_reads(ReadKind.VALUE)):
        if not has_value(name, origin.state.get_variable(name)):
            conflicts.add(name)
    results = {name: item for group in record.groups for name, item in group.variables.items()}
    written_names = names.intersection(record.list_written_names())
    for name in written_names:
        # The thread keeps its own object, which a cell that created the variable cannot mutate.
        is_separate = job.thread is not None and name not in origin.state.bindings
        is_replaceable = issubclass(type(values.get(name)), (*_ATOMIC_TYPES, FunctionType, type, type(len)))
        if not ((is_separate or is_replaceable) and has_value(name, results.get(name))):
            conflicts.add(name)
    # An assignment after `global` is not observed, so the end of the replay would undo that of a thread.
    for code in job.code_objects if written_names else ():
        conflicts |= written_names & _find_assigned_globals(code)
    return conflicts
