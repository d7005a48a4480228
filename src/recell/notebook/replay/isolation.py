"""Executing an earlier cell in the process state of its own time, and leaving the present state as it was.

This may happen in the middle of another cell. The only lasting effects are the objects that the replay
returns and its changes to libraries.
"""

import contextlib
import functools
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import Protocol

from msgspec.structs import replace

from recell.fingerprint.modules import is_local_module
from recell.formats.content import ContentStore
from recell.formats.errors import ClusterError, ContentMissingError, SerializationError
from recell.formats.module_names import get_package
from recell.notebook.ipython.tracked_shell import TrackedShell
from recell.notebook.libraries.changes import LibraryChanges
from recell.notebook.libraries.local_modules import find_import_closure
from recell.notebook.libraries.module_state import ModuleState
from recell.notebook.libraries.tracker import LibraryTracker
from recell.notebook.outputs import hash_printed_text
from recell.notebook.process.background_work import BackgroundJob, BackgroundWork
from recell.notebook.process.settings import WORKING_DIRECTORY, ProcessSettings
from recell.notebook.records import Group, ReadKind, get_owner_module
from recell.notebook.replay.decision import has_same_values
from recell.notebook.replay.errors import ReplayError
from recell.notebook.replay.interrupted_cell import InterruptedCell
from recell.notebook.replay.lineage import INTERPRETER, get_state_setting
from recell.notebook.replay.replayer import ReplayOutcome
from recell.notebook.replay.temporary_names import repeat_drawn_names
from recell.notebook.replay.thread_globals import (
    ThreadGlobals,
    record_thread_reads,
    reserve_thread_globals,
)
from recell.notebook.state import Origin
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.external_variables import (
    OPEN_FIGURES,
    collect_external_values,
    get_open_figures,
    hide_figures,
)
from recell.notebook.variables.group_values import deserialize_group, serialize_group
from recell.notebook.variables.live_classes import preserve_classes
from recell.notebook.variables.live_variables import GroupValues, LiveVariables
from recell.notebook.variables.value_description import describe_values, hash_live_values
from recell.tracing.hooks.audit_events import use_audit_handler
from recell.tracing.hooks.callers import is_library_import
from recell.tracing.hooks.faults import INTERRUPTED, fault_reasons
from recell.tracing.hooks.path_functions import GETCWD_EVENT
from recell.tracing.scope import suspend_tracing


class Process(Protocol):
    """The parts of the InterpreterState that a replay uses."""

    shell: TrackedShell
    store: ContentStore
    variables: LiveVariables
    modules: ModuleState
    libraries: LibraryTracker
    background_work: BackgroundWork
    process_settings: ProcessSettings
    running_cell: InterruptedCell | None
    find_unused_settings: Callable[[Origin, list[str]], set[str]]

    def create_variables(self) -> LiveVariables: ...

    def use_settings(self, settings: dict[str, bytes]) -> AbstractContextManager[None]: ...


def execute_in_isolation(
    process: Process,
    isolate_files: Callable[[Origin], AbstractContextManager[None]],
    origin: Origin,
    inputs: GroupValues,
    describes_values: bool,
) -> ReplayOutcome:
    """Execute `origin` on the objects `inputs`, and on loaded copies of what else it reads."""
    if process.running_cell and process.running_cell.thread_id != threading.get_ident():
        raise ReplayError("another thread needs it while a cell is running", [origin])
    replay = functools.partial(_execute_cell, process, isolate_files, origin, inputs, describes_values)
    return (
        process.running_cell.call_outside(replay)
        if process.running_cell and not process.variables.is_replay
        else replay()
    )


def _execute_cell(
    process: Process,
    isolate_files: Callable[[Origin], AbstractContextManager[None]],
    origin: Origin,
    inputs: GroupValues,
    describes_values: bool,
) -> ReplayOutcome:
    shell, record, outcome = process.shell, origin.record, ReplayOutcome()
    owner_modules = set(record.list_reads(ReadKind.NAMES)) - {""}
    changes = LibraryChanges(process.libraries.objects, shell.namespace.globals)
    with suspend_tracing():
        jobs = [job for job in process.background_work.list_jobs() if job.is_thread]
        busy_jobs = [job for job in jobs if job.is_user_thread or job.is_busy()]
        thread_globals = reserve_thread_globals(busy_jobs, process.variables, origin)
        kept_settings = _select_kept_settings(process, origin) if busy_jobs else {}
        settings = origin.state.settings | kept_settings
        for job in busy_jobs:
            _check_shared_state(process, origin, settings, owner_modules, job)
    # Another thread would see that the patches are missing.
    patching_cell = None if busy_jobs or process.variables.is_replay else process.running_cell
    with (
        patching_cell.remove_patches(process.libraries, origin)
        if patching_cell
        else contextlib.nullcontext(),
        shell.mute_outputs(),
        shell.use_execution_count(origin.index),
        _use_empty_namespace(process, origin, thread_globals) as variables,
        process.use_settings(settings),
        process.modules.use_initial_data(owner_modules),
        hide_figures(),
        origin.bind_values(),
    ):
        variables.activate_state(origin.state)
        for binding, members in inputs.items():
            variables.install_values(binding, members)
        variables.load_variables(
            name for name in origin.state.bindings if get_owner_module(name) in owner_modules
        )
        # The execution watched these, so the digest of its changes covers their attributes.
        module_names = (item.module for item in record.imports)
        process.libraries.watch_modules(
            name for name in module_names if get_package(name) in sys.stdlib_module_names
        )
        with isolate_files(origin), process.libraries.use_listener(changes):
            if process.running_cell:
                process.running_cell.check_libraries(origin)
            with (
                shell.mute_outputs() as recorder,
                shell.use_listener(AccessTracker.create_for_replay(variables, thread_globals.names)),
                repeat_drawn_names(record) as temporary_names,
                _reject_setting_changes(origin, busy_jobs, WORKING_DIRECTORY in kept_settings),
                convert_failure(origin),
            ):
                outcome.result = shell.evaluate_source(origin.source)
                if describes_values:
                    shell.imitate_display(outcome.result if record.has_result else None)
            shell.namespace.remove_traps()
        outcome.has_new_temporary_names = temporary_names.has_new_names
        outcome.library_changes = {
            get_state_setting(key): item
            for key, item in changes.hash_changes(process.modules.take_patches(owner_modules)).items()
        }
        if not record.cell_version and changes.list_packages().isdisjoint(sys.stdlib_module_names):
            # Releases before 0.3.0 described the settings of the shell differently.
            outcome.library_changes.pop(get_state_setting(INTERPRETER), None)
        if describes_values:
            outcome.text_digest = hash_printed_text(recorder.get_messages())
            # The cell also wrote the other holders of a class or an index that it mutated.
            present_names = variables.collect_namespace_values().keys() | thread_globals.private_names
            holder_names = {name for name in record.list_written_names() if not get_owner_module(name)}
            variables.load_variables(holder_names - present_names, present_names)
            values = variables.get_loaded_values() | variables.collect_namespace_values()
            values |= collect_external_values(owner_modules & process.modules.import_digests.keys())
            values |= shell.namespace.private_values
            values[OPEN_FIGURES] = get_open_figures()
            outcome.values = {name: values[name] for name in record.list_written_names() if name in values}
            variables.classes.distinguish_classes(outcome.values, origin.state)
            descriptions = describe_values(outcome.values, shell.namespace.globals)
            outcome.variables = {name: item.variable for name, item in descriptions.items()}
            for group in record.groups:
                if not has_same_values([group], outcome.variables):
                    with contextlib.suppress(KeyError, SerializationError), suspend_tracing():
                        _compare_copies(process, group, outcome)
    return outcome


def _select_kept_settings(process: Process, origin: Origin) -> dict[str, bytes]:
    """Return the present values of the settings that have changed since `origin`, which did not use them."""
    settings = process.process_settings
    names = process.find_unused_settings(origin, settings.list_changed_settings(origin.state.settings, {}))
    return {name: settings.get_applied_value(name) for name in names}


def _check_shared_state(
    process: Process, origin: Origin, settings: dict[str, bytes], module_names: set[str], job: BackgroundJob
) -> None:
    """Raise ReplayError if the thread `job` would see other settings, or other data of `module_names`."""
    names = process.process_settings.list_changed_settings(settings, origin.record.settings)
    if written_modules := module_names & set(map(get_owner_module, process.variables.state.external_names)):
        reachable_modules = find_import_closure(set(filter(is_local_module, job.modules)))
        names += [f"data of module {name}" for name in sorted(written_modules & reachable_modules)]
    if names:
        raise ReplayError(f"it would change the {names[0]} for {job.description}", [origin])


@contextlib.contextmanager
def _reject_setting_changes(
    origin: Origin, jobs: list[BackgroundJob], has_other_directory: bool
) -> Iterator[None]:
    """Keep the threads `jobs` from seeing the changes that `origin` undoes, which its record lacks.

    It also lacks a library's `os.getcwd()`, which would give a wrong path if `has_other_directory`.
    """
    thread_id, errors = threading.get_ident(), list[ReplayError]()

    def reject_change(name: str) -> None:
        if threading.get_ident() == thread_id and not is_library_import():
            errors.append(ReplayError(f"it would change the {name} for {jobs[0].description}", [origin]))
            raise errors[0]

    def check_directory(path: str | int) -> None:
        if not os.path.samestat(os.stat(path), os.stat(".")):
            reject_change(WORKING_DIRECTORY)

    def check_variable(name: bytes, value: bytes | None = None) -> None:
        if os.environb.get(name) != value:
            reject_change(f"environment variable {os.fsdecode(name)}")

    with contextlib.ExitStack() as stack:
        if has_other_directory:
            stack.enter_context(use_audit_handler(GETCWD_EVENT, lambda: reject_change(WORKING_DIRECTORY)))
        if jobs:
            stack.enter_context(use_audit_handler("os.chdir", check_directory))
            stack.enter_context(use_audit_handler("os.putenv", check_variable))
            stack.enter_context(use_audit_handler("os.unsetenv", check_variable))
        yield
    if errors:  # The cell has caught it.
        raise errors[0]


def _compare_copies(process: Process, group: Group, outcome: ReplayOutcome) -> None:
    """Note in `outcome` if its values equal the stored members of `group`, despite their digests.

    An object and its loaded copy can have different encodings, and either execution may have started from
    loaded inputs. So loaded copies of both are compared.
    """
    namespace, names = process.shell.namespace.globals, group.list_stored_names()
    if not (names and group.content):
        return
    saved = deserialize_group(group, process.store.get([group.content])[0], namespace)
    serialized = serialize_group([outcome.values[name] for name in names], namespace)
    frames = list(map(bytearray, serialized.payload.frames))
    copies = deserialize_group(replace(group, sidecar=serialized.sidecar), frames, namespace)
    if hash_live_values(saved, namespace) == hash_live_values(copies, namespace):
        outcome.variables |= {name: group.variables[name] for name in names}
    elif "dask" in sys.modules and not group.has_errors():
        from recell.client.dask.structure import hash_structure

        if hash_structure(saved, namespace) == hash_structure(copies, namespace):
            outcome.renamed_names.update(names)


@contextlib.contextmanager
def _use_empty_namespace(process: Process, origin: Origin, threads: ThreadGlobals) -> Iterator[LiveVariables]:
    """Remove the variables temporarily, except those of `threads`."""
    namespace, present = process.shell.namespace, process.variables
    trapped_names, original_values = namespace.remove_traps(), namespace.copy_values()
    untouched_names = threads.names.difference(origin.record.list_written_names()) | threads.private_names

    def clear_namespace() -> None:
        namespace.remove_traps()
        for name in present.collect_namespace_values().keys() - threads.names:
            namespace.discard(name)

    # The running cell's listener may end the observation, which `thread_values` need.
    with (
        process.shell.use_listener(process.shell.passive_listener),
        namespace.separate_threads(threads.thread_values, threads.private_names),
    ):
        clear_namespace()
        process.variables = process.create_variables()
        process.variables.is_replay = True
        process.variables.thread_names = threads.names
        try:
            with preserve_classes():
                yield process.variables
        finally:
            process.variables = present
            clear_namespace()
            namespace.update(
                {name: item for name, item in original_values.items() if name not in untouched_names}
            )
            namespace.write_log.invalidate()  # The replay has reset it.
            namespace.set_traps(trapped_names)
    record_thread_reads(namespace, threads)


@contextlib.contextmanager
def convert_failure(origin: Origin) -> Iterator[None]:
    earlier_fault_count = len(fault_reasons)
    try:
        yield
    except (ClusterError, ContentMissingError):
        raise
    except Exception as error:
        if not origin.record.has_failed():
            raise ReplayError(f"it raised {error!r}", [origin]) from error
    if faults := fault_reasons[earlier_fault_count:]:
        if INTERRUPTED in faults:
            raise KeyboardInterrupt
        if not set(faults) <= set(origin.record.volatile_reasons):
            raise ReplayError(f"it {faults[0]}", [origin])
