"""The globals of running threads, which a replay leaves in the namespace that it shares with them."""

import ast
import threading
import warnings
from dataclasses import dataclass, field
from types import CodeType, FunctionType, ModuleType, NoneType
from typing import Any

from recell.formats.instructions import iterate_instructions
from recell.notebook.cell_source import CellSource, has_magic
from recell.notebook.process.background_work import BackgroundJob
from recell.notebook.records import ReadKind, Variable
from recell.notebook.replay.errors import ReplayError
from recell.notebook.state import Origin
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.bytecode import find_code_names
from recell.notebook.variables.live_variables import LiveVariables, is_tracked_name
from recell.notebook.variables.namespace import Namespace
from recell.notebook.variables.value_description import hash_live_values, search_references

_ATOMIC_TYPES = (ModuleType, NoneType, bool, int, float, complex, str, bytes)


@dataclass
class ThreadGlobals:
    """`names` stay in the namespace. See `Namespace` for the others."""

    names: set[str] = field(default_factory=set)
    thread_values: dict[str, dict[threading.Thread, Any]] = field(default_factory=dict)
    private_names: set[str] = field(default_factory=set)


def reserve_thread_globals(
    jobs: list[BackgroundJob], variables: LiveVariables, origin: Origin
) -> ThreadGlobals:
    """Return how the threads `jobs` keep their globals. Raise ReplayError if `origin` needs other values."""
    result, values = ThreadGlobals(), variables.collect_namespace_values() if jobs else {}
    for job in jobs:
        names = _find_live_closure(job, variables)
        if conflicts := _find_conflicts(names, variables, origin, job):
            result.private_names |= conflicts & _find_top_level_results(origin)
        unloaded_names = {name for name in names - values.keys() if name in variables.state.bindings}
        if conflicts := conflicts - result.private_names | unloaded_names:
            raise ReplayError(f"{job.description} is using the variable {min(conflicts)}", [origin])
        result.names |= names
    shared_names = result.names.difference(origin.record.list_written_names()) | result.private_names
    threads = [job.thread for job in jobs if job.thread is not None]
    result.thread_values = {
        name: dict.fromkeys(threads, values[name]) for name in values.keys() - shared_names
    }
    return result


def record_thread_reads(namespace: Namespace, threads: ThreadGlobals) -> None:
    """Report to the interrupted cell the reads that its threads may have made during a replay."""
    namespace.thread_reads |= threads.names
    if not (isinstance(tracker := namespace.listener, AccessTracker) and tracker.is_replay):
        names, namespace.thread_reads = namespace.thread_reads, set()
        if isinstance(tracker, AccessTracker):
            tracker.reads |= names - tracker.writes
            tracker.parts.add_whole_reads(list(names))


def _find_live_closure(job: BackgroundJob, variables: LiveVariables) -> set[str]:
    """Search the objects, because the state lacks the functions of the running cell.

    The code and the modules that the search finds are added to `job`.
    """
    names, closure = set(job.global_names), set[str]()
    objects, visited_ids = list[Any](job.objects.values()), set[int]()
    while (names := set(filter(is_tracked_name, filter(str.isidentifier, names))) - closure) or objects:
        closure |= names
        values = list(map(variables.namespace.get, names))
        job.modules.update(value.__name__ for value in values if type(value) is ModuleType)
        for item in [*values, *objects]:
            for cls in (item if issubclass(type(item), type) else type(item)).__mro__:
                if cls.__module__ == "__main__" and id(cls) not in visited_ids:
                    visited_ids.add(id(cls))
                    values += vars(cls).values()
        found_objects, names, modules = search_references(values, job.code_objects)
        objects = [item for item in found_objects.values() if item is not values]
        job.modules |= modules
    return closure


def _find_top_level_results(origin: Origin) -> set[str]:
    """Return the variables that `origin` assigns before it reads them, and that no function of it names."""
    record = origin.record
    names = set(record.list_written_names()).difference(record.list_reads(ReadKind.PRESENCE))
    names -= origin.state.find_global_closure(record.list_read_variables())
    for binding in origin.list_inputs():
        names.difference_update(origin.state.list_members(binding))
    module = ast.Module(CellSource(origin.source).list_statements(), [])
    try:
        with warnings.catch_warnings(action="ignore"):
            code = compile(module, "<cell>", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT)
    except (SyntaxError, RecursionError):  # The shell compiles each statement separately.
        return set()
    code_names = find_code_names(code)
    nested_names = (find_code_names(item).accessed for item in code.co_consts if type(item) is CodeType)
    if has_magic(code_names.accessed):
        return set()
    return (names & code_names.accessed).difference(code_names.unobservable, *nested_names)


def _find_assigned_globals(code: CodeType) -> set[str]:
    instructions = iterate_instructions(code)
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

    conflicts: set[str] = set()
    for name in names.intersection(record.list_reads(ReadKind.PRESENCE)):
        if (name in values) != (name in origin.state.bindings):
            conflicts.add(name)
    for name in names.intersection(record.list_read_variables()):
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
