"""Carrying out the plans of decision.py, and accepting a replay only if it reproduces the saved execution.

Later cells were computed from the saved execution of a cell. If a replay gives other values, using its
objects would mix two executions, as with a refitted model beside the scores of the first fit. Its objects are
then dropped. That costs nothing unless one of them is needed and cannot be loaded, in which case the cell has
to execute for real, and its dependants after it.
"""

import contextlib
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, NoReturn, Protocol

from recell.formats.class_keys import get_class_name
from recell.formats.module_names import get_package
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.dependencies import join_phrases
from recell.notebook.events import CellReplayed, EventSink, Notice
from recell.notebook.records import CellRecord, Group, ReadKind, Variable
from recell.notebook.replay.decision import (
    LibraryVersion,
    Progress,
    find_changed_libraries,
    find_foreign_libraries,
    find_missed_origins,
    has_same_library_changes,
    has_same_values,
    list_pending_origins,
    list_seen_changes,
    list_versions,
    plan_replay,
)
from recell.notebook.replay.errors import (
    RepeatedImportError,
    ReplayError,
    UnavailableInputError,
    set_removal_protection,
)
from recell.notebook.replay.lineage import (
    UNHASHED_CHANGE,
    get_setting_library,
    get_use_setting,
    is_state_setting,
)
from recell.notebook.state import Binding, Origin, State
from recell.notebook.variables.live_variables import GroupValues, LiveVariables
from recell.notebook.variables.value_description import search_references


@dataclass
class ReplayOutcome:
    """The `values` that a replay left, their descriptions in `variables`, and its displayed `result`.

    `renamed_names` are the variables that differ from the saved ones only in the keys of their Dask graphs.
    """

    values: dict[str, Any] = field(default_factory=dict)
    variables: dict[str, Variable] = field(default_factory=dict)
    renamed_names: set[str] = field(default_factory=set)
    library_changes: dict[str, bytes] = field(default_factory=dict)
    text_digest: bytes = b""
    has_new_temporary_names: bool = False
    result: Any = None


_DIVERGENCE_REASON = "it changes a library differently each time"


class IsolatedExecution(Protocol):
    def __call__(self, origin: Origin, inputs: GroupValues, describes_values: bool) -> ReplayOutcome:
        """Execute `origin` on the objects `inputs`, and on loaded copies of what else it reads."""


class Replayer:
    """There is one per process, whose present variables are `variables`.

    `failure` keeps the last ReplayError, which the running cell may have caught. An `is_interactive` kernel
    cannot start again in a new process, so it also replays a cell after others may have changed its
    libraries, unless they were seen to change one outside the core that it used.
    """

    def __init__(
        self, variables: LiveVariables, execute_cell: IsolatedExecution, emit: EventSink, is_interactive: bool
    ) -> None:
        self.failure: ReplayError | None = None
        # The replays that failed before the running cell, and are not attempted again during it.
        self.deferred_failures: dict[Origin, ReplayError] = {}
        self.is_interactive, self._emit = is_interactive, emit
        # The restored cells whose local modules this process has imported, with their writes discarded.
        self.imported_origins: set[Origin] = set()
        self._variables, self._execute_cell = variables, execute_cell
        self._versions: set[LibraryVersion] = set()
        # The members of `_versions` that this process lacks, and that the running cell does not need.
        self._postponed_versions: set[LibraryVersion] = set()
        # The members of `_versions` that this process lacks, because their replay was refused or skipped.
        self._omitted_versions: set[LibraryVersion] = set()
        # Why the replay of each cell was refused, until it executes again. Its libraries cannot be used.
        self._refusals: dict[Origin, str] = {}
        # The records with `is_replayed_early` whose cells have run in this process, or failed to, by id.
        self._attempted_records: dict[int, CellRecord] = {}
        # The cells that were replayed for a plan that then failed.
        self._abandoned_origins: set[Origin] = set()
        self._divergent_origins: set[Origin] = set()
        # Objects that are not in the namespace: those that replays made, and the inputs of pending replays.
        self._spare_values: GroupValues = {}

    def replay_cells(
        self,
        state: State,
        bindings: Iterable[Binding] = (),
        settings: Iterable[str] = (),
        origins: Iterable[Origin] = (),
    ) -> Any:
        """Replay what `plan_replay` decides, and return the displayed value of the last cell.

        `take_values` then has the objects of each of `bindings` that is unsaved or was made by `origins`.
        """
        settings = set(settings)
        for origin in self._list_refused_origins(state):
            if not settings.isdisjoint(origin.record.library_changes):
                self.failure = ReplayError(self._refusals[origin], [origin])
                raise self.failure
        return self._run_plan(state, list(bindings), settings, list(origins))

    def _run_plan(
        self, state: State, bindings: list[Binding], settings: set[str], origins: list[Origin]
    ) -> Any:
        self._replay_earlier_users(state, settings)
        plan = plan_replay(state, self._get_progress(), bindings, settings, origins, not self.is_interactive)
        required = {item for item in bindings if state.is_unsaved(item) or item.origin in origins}
        required.update(item for cell in plan for item in cell.list_inputs() if cell.state.is_unsaved(item))
        result = None
        for position, origin in enumerate(plan):
            with self._record_failure(plan[:position], plan[position:]):
                result = self._replay_cell(origin, [item for item in origin.bindings if item in required])
        return result

    def needs_cheap_replay(self, state: State, binding: Binding, settings: Iterable[str]) -> bool:
        """Return whether `binding` and `settings` need a replay, and only of cheap cells."""
        plan = self.list_required_origins(state, binding, settings)
        return bool(plan) and all(origin.record.is_cheap for origin in plan)

    def list_required_origins(
        self, state: State, binding: Binding, settings: Iterable[str] = ()
    ) -> list[Origin]:
        """Return the cells to replay before code uses `binding` and `settings`."""
        return plan_replay(state, self._get_progress(), [binding], settings, (), not self.is_interactive)

    @contextlib.contextmanager
    def suppress_failure(self) -> Iterator[None]:
        """Ignore the ReplayError of a replay whose objects may never be needed."""
        failure = self.failure
        try:
            yield
        except ReplayError:
            set_removal_protection(is_enabled=failure is not None)
        self.failure = failure

    @contextlib.contextmanager
    def defer_failure(self) -> Iterator[None]:
        """As `suppress_failure`, and keep the error in `deferred_failures`."""
        with self.suppress_failure():
            try:
                yield
            except ReplayError as error:
                for origin in error.origins[:1]:
                    self.deferred_failures[origin] = ReplayError(error.reason, error.origins)
                raise

    def replay_setup(self, origin: Origin) -> None:
        """Replay what has to precede the repeated imports of `origin`, and `origin` if it `needs_setup`."""
        if libraries := set(map(get_setting_library, _list_patched_settings(origin.record))):
            self._run_plan(origin.state, [], set(map(get_use_setting, libraries)), [])
        if self.needs_setup(origin):
            self.replay_cells(origin.state, origins=[origin])

    def reject_imports(self, origin: Origin, reason: str, module_names: list[str]) -> NoReturn:
        """Fail because the repeated import of the local `module_names` is not that of the saved `origin`."""
        self._add_foreign_changes(_list_patched_settings(origin.record))
        self.failure = RepeatedImportError(reason, origin, module_names)
        raise self.failure

    def needs_setup(self, origin: Origin) -> bool:
        """Return whether any code may see the library changes of `origin`, and this process lacks them."""
        # The first release recorded such changes among the imports, with no module.
        has_unlisted_changes = not all(item.module for item in origin.record.imports)
        return has_unlisted_changes or (
            origin.record.is_setup and not self._get_progress().has_library_changes(origin)
        )

    def get_progress(self) -> Progress:
        """Return a snapshot of the library changes that this process has, with its objects."""
        return self._get_progress()._replace(versions=frozenset(self._versions))

    def skip_replay(self, origin: Origin) -> None:
        """Stop replaying `origin` for its libraries, because its cell is about to execute again."""
        self._omitted_versions |= list_versions(origin.record)
        self._add_attempt(origin.record)
        self._emit(
            Notice(
                f"This execution replaces [{origin.index}], which cannot be replayed"
                " and was not seen to change a library."
            )
        )

    def discard_refusals(self, origins: Iterable[Origin]) -> None:
        """Allow the use of the libraries of `origins`, because their cell is about to execute again."""
        for origin in origins:
            self._refusals.pop(origin, None)

    def postpone_replays(self, origins: Iterable[Origin]) -> None:
        """Replay none of `origins` for its libraries until `resume_replays`."""
        for origin in origins:
            self._postponed_versions |= list_versions(origin.record) - self._versions
        self._versions |= self._postponed_versions

    def resume_replays(self) -> None:
        self._versions -= self._postponed_versions
        self._postponed_versions.clear()

    def list_volatile_reasons(self, record: CellRecord) -> list[VolatileReason]:
        """Return a reason if `record`, executed here, depends on a lineage with a replay that was omitted."""
        settings = {setting for setting, _ in self._omitted_versions | self._postponed_versions}
        settings.intersection_update(record.list_reads(ReadKind.SETTING))
        libraries = sorted(set(map(get_setting_library, settings)))
        return [VolatileReason(join_phrases(libraries), VolatileKind.OMITTED_REPLAY)] if libraries else []

    def take_values(self, binding: Binding) -> dict[str, Any] | None:
        """Hand over the objects of `binding`, if a replay made them."""
        return self._spare_values.pop(binding, None)

    def has_pending_changes(self, state: State) -> bool:
        """Return whether a cell of `state` may have changed a library, and has not run in this process."""
        return bool(self._list_early_origins(state) or self._list_refused_origins(state)) or not all(
            map(Progress((), self._versions).has_library_changes, reversed(state.library_origins))
        )

    def has_foreign_changes(self, state: State) -> bool:
        """Return whether a cell outside `state` may have changed a library or a module of this process."""
        discarded_origins = self.imported_origins.difference(state.library_origins)
        return bool(discarded_origins or find_foreign_libraries(state, self._get_progress()))

    def retain_inputs(self, state: State) -> None:
        """Before the switch to `state`, keep the live objects from which its pending replays continue."""
        values = self._spare_values | {
            binding: members
            for binding, members in self._variables.get_groups().items()
            if binding.group.has_errors() and not state.list_members(binding)
        }
        if not values:
            return
        plan = plan_replay(state, self._get_progress(), state.bindings.values(), state.settings)
        inputs = {
            binding
            for origin in plan
            for binding in origin.list_inputs()
            if values.get(binding, {}).keys() >= set(origin.state.list_members(binding))
        }
        self._spare_values = {
            binding: members
            for binding, members in values.items()
            if binding in inputs or state.list_members(binding)
        }

    def add_execution(self, state: State, record: CellRecord) -> None:
        """Account for `record`, executed here after `state`. Set `failure` if its libraries differed."""
        progress = self._get_progress()
        if origins := find_missed_origins(state, progress, record):
            self.failure = self.failure or ReplayError("a later cell has already used its libraries", origins)
        elif libraries := find_foreign_libraries(state, progress, record):
            # The failure of an optional replay is suppressed, and a new process would repeat it.
            if origins := [item for item in state.library_origins if item in self._divergent_origins]:
                self.failure = self.failure or ReplayError(_DIVERGENCE_REASON, origins)
            self.failure = self.failure or ReplayError(
                f"a discarded cell may have changed {join_phrases(libraries)}"
            )
        self._add_attempt(record)

    def substitute_execution(self, record: CellRecord, saved: CellRecord) -> None:
        """Count the library changes of `record`, which executed here, as those of the equivalent `saved`."""
        if has_same_library_changes(saved.library_changes, record.library_changes):
            self._versions = self._versions - list_versions(record) | list_versions(saved)

    def _get_progress(self) -> Progress:
        groups = self._variables.get_groups()
        return Progress(self._spare_values | groups if self._spare_values else groups, self._versions)

    def _add_attempt(self, record: CellRecord) -> None:
        self._versions |= list_versions(record)
        if record.is_replayed_early:
            self._attempted_records[id(record)] = record

    def _add_foreign_changes(self, settings: Iterable[str]) -> None:
        """Keep later users of the libraries of `settings` from being saved: no state describes those."""
        self._versions.update((setting, UNHASHED_CHANGE) for setting in settings)

    def _list_refused_origins(self, state: State) -> list[Origin]:
        return [item for item in state.library_origins if item in self._refusals] if self._refusals else []

    def _list_early_origins(self, state: State) -> list[Origin]:
        origins = state.library_origins if self.is_interactive else ()
        return [
            item
            for item in origins
            if item.record.is_replayed_early and id(item.record) not in self._attempted_records
        ]

    def _replay_earlier_users(self, state: State, settings: set[str]) -> None:
        """Rebuild the objects that brief users of the libraries of `settings` left, before those change.

        A cheap cell is in the lineage of its libraries anyway. A long one is not worth a needless replay.
        """
        libraries = set(map(get_setting_library, settings))
        for origin in self._list_early_origins(state) if libraries else ():
            if (
                libraries.isdisjoint(origin.record.used_libraries)
                or id(origin.record) in self._attempted_records
            ):
                continue
            self._attempted_records[id(origin.record)] = origin.record
            if origin in list_pending_origins(state, self._get_progress()):
                with self.suppress_failure():
                    self.replay_cells(state, origins=[origin])

    def _replay_cell(self, origin: Origin, required: list[Binding]) -> Any:
        record, start_time = origin.record, time.monotonic()
        if required and (failure := self.deferred_failures.get(origin)):
            raise ReplayError(failure.reason, failure.origins)
        if required and record.has_unverifiable_values():
            raise ReplayError(
                f"it drew unseeded random numbers, and {_describe_objects(required)} cannot be loaded",
                [origin],
            )
        # The saved execution had library changes that this process lacks, unless it lacked them too.
        omissions = (
            []
            if record.has_volatile_kind(VolatileKind.OMITTED_REPLAY)
            else self.list_volatile_reasons(record)
        )
        if required and omissions:
            raise ReplayError(f"it would have {omissions[0]}", [origin])
        if not self.is_interactive:
            self._check_process(origin, required)
        elif required and (libraries := self._find_changed_libraries(origin)):
            raise ReplayError(
                f"a later cell has changed {join_phrases(libraries)}, which only a kernel restart undoes",
                [origin],
            )
        if origin in self._abandoned_origins and (settings := list_seen_changes(record)):
            raise ReplayError(
                f"it has already changed {_describe_libraries(settings)} in this kernel", [origin]
            )
        available = self._spare_values | self._variables.get_groups()
        inputs = {
            item: available[item]
            for item in origin.list_inputs()
            if item in available and origin.state.is_unsaved(item)
        }
        written_names = set(record.list_written_names())
        for binding in inputs:
            if not written_names.isdisjoint(binding.group.variables):
                self._spare_values.pop(binding, None)
        # A library may now hold a function or class of the cell, which a loaded copy would not be.
        kept = [item for item in origin.bindings if item in required or _has_identity(item)]
        # A change without content can be verified only through the other results of its cell.
        needs_equal_values = record.is_cheap and UNHASHED_CHANGE in record.library_changes.values()
        is_compared = bool(kept) or needs_equal_values
        is_repeated = self._get_progress().has_library_changes(origin)
        self._add_attempt(record)
        self._omitted_versions.update(list_versions(record) if omissions and not is_repeated else ())
        try:
            outcome = self._execute_cell(origin, inputs, describes_values=is_compared)
        except ReplayError as error:
            settings = list(filter(is_state_setting, record.library_changes))
            if required or settings or not isinstance(error, UnavailableInputError):
                self._add_foreign_changes(list_seen_changes(record))
                if not is_repeated:
                    self._omitted_versions |= list_versions(record)
                    self._refusals[origin] = error.reason
                raise
            self._emit(
                Notice(f"{error}. It is assumed to have changed no library, as none was seen to change")
            )
            return None
        except BaseException:  # The libraries have an unknown part of the cell's changes.
            self._add_foreign_changes(record.library_changes)
            raise
        if is_repeated and (settings := sorted(outcome.library_changes.keys() & list_seen_changes(record))):
            self._add_foreign_changes(settings)
            raise ReplayError(f"it changed {_describe_libraries(settings)} a second time", [origin])
        if not has_same_library_changes(record.library_changes, outcome.library_changes):
            self._add_foreign_changes(outcome.library_changes.keys() & list_seen_changes(record))
            self._divergent_origins.update(() if self.is_interactive else [origin])
            raise ReplayError(_DIVERGENCE_REASON, [origin])
        if (
            is_compared
            and not omissions
            and not outcome.has_new_temporary_names
            and _reproduces_values(outcome, record)
            and record.text_digest in (b"", outcome.text_digest)
            and not record.has_unverifiable_values()
        ):
            for binding in kept:
                if outcome.renamed_names.isdisjoint(names := binding.group.variables):
                    self._spare_values[binding] = {name: outcome.values[name] for name in names}
        elif required:
            raise ReplayError(
                f"it gives other values each time, and {_describe_objects(required)} cannot be loaded",
                [origin],
            )
        elif needs_equal_values:
            raise ReplayError("it gives other values each time, and changes a library", [origin])
        self._emit(
            CellReplayed(origin.index, _explain_replay(record, required), time.monotonic() - start_time)
        )
        return outcome.result

    def _find_changed_libraries(self, origin: Origin) -> list[str]:
        """Return the libraries that `origin` used, and that later cells have changed in this process."""
        origins = (item for item in self._variables.state.library_origins if item.position > origin.position)
        return find_changed_libraries(origin, filter(self._get_progress().has_library_changes, origins))

    def _check_process(self, origin: Origin, required: list[Binding]) -> None:
        """Raise ReplayError if this process has irreversibly left the state in which `origin` ran."""
        if libraries := find_foreign_libraries(origin.state, self._get_progress(), origin.record):
            raise ReplayError(f"{join_phrases(libraries)} may have changed since it ran", [origin])
        if required or any(origin.record.library_changes.values()):
            groups = self._variables.get_groups()
            for name, value in (
                item for binding in origin.bindings for item in groups.get(binding, {}).items()
            ):
                if issubclass(type(value), type) and value.__module__ == "__main__":
                    raise ReplayError(f"a copy of its class {name} is already in use", [origin])

    @contextlib.contextmanager
    def _record_failure(
        self, replayed_origins: list[Origin], remaining_origins: list[Origin]
    ) -> Iterator[None]:
        try:
            yield
        except ReplayError as error:
            self._abandoned_origins.update(replayed_origins)
            self.failure = ReplayError(error.reason, list(dict.fromkeys(error.origins + remaining_origins)))
            raise self.failure from error.__cause__


def _list_patched_settings(record: CellRecord) -> list[str]:
    """Return the settings of the libraries that the imports of `record` changed."""
    return list(filter(is_state_setting, record.settings.keys() - record.library_changes.keys()))


def _reproduces_values(outcome: ReplayOutcome, record: CellRecord) -> bool:
    """A graph with other keys is dropped for the saved one, so no object that is kept may hold a graph."""
    groups = [group for group in record.groups if outcome.renamed_names.isdisjoint(group.variables)]
    if not has_same_values(groups, outcome.variables):
        return False
    names = (name for group in filter(Group.has_errors, groups) for name in group.variables)
    objects = search_references([outcome.values[name] for name in names])[0] if outcome.renamed_names else {}
    return not any(get_package(type(item).__module__) == "dask" for item in objects.values())


def _has_identity(binding: Binding) -> bool:
    """A replay's changes to an earlier class are undone, so only loading gives its holders their values."""
    variables = binding.group.variables.values()
    keys = (key for item in variables for key in filter(get_class_name, item.global_names))
    has_earlier_class = any(map(binding.origin.state.list_holders, keys))
    return any(item.error or (item.has_notebook_code and not has_earlier_class) for item in variables)


def _describe_libraries(settings: list[str]) -> str:
    return join_phrases(list(map(get_setting_library, settings)))


def _describe_objects(bindings: list[Binding]) -> str:
    variables = [item for binding in bindings for item in binding.group.variables.items()]
    phrases = [f"{name} ({variable.error})" for name, variable in variables if variable.error]
    return join_phrases(phrases or [name for name, _ in variables])


def _explain_replay(record: CellRecord, required: list[Binding]) -> str:
    if required:
        return f"rebuilds {_describe_objects(required)}"
    if libraries := list(dict.fromkeys(map(get_setting_library, record.library_changes))):
        return f"rebuilds the state of {join_phrases(libraries)}"
    return "rebuilds values that are not saved"
