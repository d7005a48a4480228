"""The sequence of cells in one kernel: restoring them from the index, and explaining why not.

Nothing here imports IPython, the serializer or a user's library. cell_recorder.py adds execution.
"""

import contextlib
import dataclasses
import itertools
import os
import sys
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

from recell.client.session import Session
from recell.fingerprint.environment import follow_installations
from recell.fingerprint.modules import is_local_module
from recell.formats.acceptance import EnvironmentAcceptance
from recell.formats.cached_property import cached_property
from recell.formats.entry import EntryKind, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_record
from recell.formats.trace import Observation
from recell.formats.volatility import VolatileReason, format_reasons
from recell.notebook.acceptance import find_acceptance, select_acceptance
from recell.notebook.cell_files import CellFiles
from recell.notebook.cell_index import LOST_RESULTS, CellIndex, Lookup, Miss, SavedCell
from recell.notebook.cell_prefetch import prefetch_variables
from recell.notebook.cell_source import CELL_VERSION, CellSource
from recell.notebook.checkpoints import (
    StoredCheckpoint,
    fetch_head,
    find_previous_run,
    resolve_namespace,
    select_namespace,
)
from recell.notebook.date_readings import RestoredReadings
from recell.notebook.dependencies import MAX_LISTED_CHANGES, describe_changes, join_phrases
from recell.notebook.events import EventSink, Notice
from recell.notebook.process.settings import ProcessSettings
from recell.notebook.records import CellRecord, Group, GuardedFile, Message, ReadKind
from recell.notebook.replay.completed_work import CompletedWork
from recell.notebook.replay.decision import has_unsaved_groups, is_reproduction
from recell.notebook.replay.errors import ReplayError
from recell.notebook.replay.lineage import INTERPRETER, get_state_setting, is_state_setting
from recell.notebook.saving.cell_publication import CellPublication
from recell.notebook.saving.invalidation import invalidate_cell
from recell.notebook.state import Origin, State
from recell.tracing.environment.accepted_changes import is_acceptable
from recell.tracing.files.mounts import get_mount_table
from recell.tracing.locations.path_literals import source_paths
from recell.tracing.locations.paths import format_subject
from recell.tracing.outputs.errors import OutputConflictError

if TYPE_CHECKING:
    from recell.client.import_prefetch import ImportPrefetcher
    from recell.notebook.document import Document

INLINE_BACKEND = "module://matplotlib_inline.backend_inline"

_MAX_KEPT_OCCURRENCES = 8
_VOLATILE_PREFIX = "runs every time: "


@dataclass
class Step:
    """One restored or executed cell and the state after it. `reason` says why it executed."""

    origin: Origin
    cell: SavedCell
    state: State
    messages: list[Message]
    reason: str = ""
    cell_id: str = ""
    guarded_files: Sequence[GuardedFile] = ()
    is_unchecked: bool = False  # It was taken from a checkpoint, whatever had changed.
    document: "Document | None" = None  # In a Jupyter kernel, the saved notebook when the cell started.
    task_reuse: str = ""  # Says how many of the tasks of an executed cell were reused.

    @cached_property
    def syntax_digest(self) -> bytes:
        return CellSource(self.origin.source).syntax_digest


class CellSequence:
    """Advances `state` one cell at a time for the notebook `name`. pipeline.py describes the other arguments.

    Construction makes the session's directory the working directory and a source of imports.
    `required_executions` has, by the digest of its source, why a cell that cannot be replayed must execute.
    `later_sources` are the cells that follow the executing one without a pause. The lookup of the cells
    `codes` begins together with the session.
    """

    def __init__(
        self,
        session: Session,
        name: str,
        namespace: str,
        emit: EventSink,
        is_interactive: bool,
        codes: Sequence[bytes] = (),
    ) -> None:
        self.session, self.emit, self.is_interactive = session, emit, is_interactive
        self.name = name
        session.on_notice = self.emit_notice
        session.file_view.files.begin_period()
        self._prefetcher: ImportPrefetcher | None = None
        self.index = CellIndex(session, name)
        self.files = CellFiles(session)
        self.restored_readings = RestoredReadings(self.emit_notice)
        self.initial_state = State()
        self.steps: list[Step] = []
        self.required_executions: dict[bytes, str] = {}
        self.completed_work = CompletedWork()
        self._has_temporary_directories = self._has_legacy_cells = False
        self._steps_by_code: dict[bytes, list[Step]] = {}
        self.later_sources: Sequence[CellSource] = ()
        self.index.request_read_sets(codes)
        self._imports = session.store.start(session.catalog.list_imports())
        own_head = session.store.start(fetch_head(session, name))
        session.wait_until_open()
        namespace = resolve_namespace(session, namespace)
        head = find_previous_run(session, own_head.result(), namespace)
        self.previous_checkpoint = StoredCheckpoint(session.store, head) if head else None
        if namespace := select_namespace(session, head, name, namespace, self.emit_notice):
            session.use_namespace(namespace)
        enter_notebook_directory(session.directory)
        self.process_settings = ProcessSettings(session.directory)
        self._adopt_acceptance(select_acceptance(session, filter(None, [self.previous_checkpoint])))

    @property
    def state(self) -> State:
        return self.steps[-1].state if self.steps else self.initial_state

    def emit_notice(self, text: str) -> None:
        self.emit(Notice(text))

    def prefetch_cells(self, codes: Iterable[bytes] = ()) -> None:
        """Call `CellIndex.prefetch_cells` with the last checkpoint and the last steps of `codes` as hints."""
        steps = (step for code in codes for step in self._steps_by_code.get(code, [])[-1:])
        entries, store = [item for step in steps for item in step.cell.index_entries], self.session.store
        with contextlib.suppress(ContentMissingError):
            if manifest := self.previous_checkpoint and self.previous_checkpoint.manifest:
                entries += manifest.index_entries
                store.start(store.contents.prefetch([manifest.source]))
        self.index.prefetch_cells(entries)

    def prefetch_variables(self, sources: Iterable[CellSource]) -> None:
        """Start the download of the small variables that `sources` will probably read."""
        names: set[str] = set()
        for source in sources:
            reads = self.index.list_known_reads(source.digest)
            names |= {item.name for item in reads if item.kind is ReadKind.VALUE} or source.predict_reads()
        prefetch_variables(self.session, self.state, names)

    def identify_source(
        self, source: CellSource, is_same_cell: Callable[[Step], bool] = lambda step: False
    ) -> CellSource:
        """Return `source` with the first `occurrence` whose lookup cannot give the result of another cell."""

        def is_rival(step: Step) -> bool:
            record = step.cell.record
            # A record is also found, and rebased, if only the aliases of its variables differ.
            dependencies = (item for item in record.dependencies if item.read.kind is not ReadKind.ALIASES)
            if record.volatile_reasons or is_same_cell(step) or describe_changes(self.state, dependencies):
                return False
            self.files.apply_deletions_seen_by(step.cell)
            return not self.index.find_changed_inputs(step.cell.entry)

        # A cell that began as the copy of another keeps its result, also after that one is deleted.
        positions = self._previous_positions
        saved = (source.with_occurrence(occurrence) for occurrence in range(_MAX_KEPT_OCCURRENCES))
        candidates = itertools.chain(
            sorted(
                (item for item in saved if item.digest in positions), key=lambda item: positions[item.digest]
            ),
            map(source.with_occurrence, itertools.count()),
        )
        return next(
            item for item in candidates if item.is_empty or not any(map(is_rival, self.list_steps(item)))
        )

    def find_cell(self, source: CellSource) -> SavedCell | Miss:
        """Return the saved execution of `source` that matches the state.

        An imported one of 0.3.0 may be stale, so it counts only if it used an input that this site lacks.
        """
        outcome = self.index.find_cell(source.digest, self.state)
        if not (isinstance(outcome, Miss) and self.session.file_view.assumptions) or outcome.rebase_candidate:
            return outcome
        legacy_outcome = self.index.find_cell(source.compute_legacy_digest(), self.state)
        cell = legacy_outcome.rebase_candidate if isinstance(legacy_outcome, Miss) else legacy_outcome
        if cell is None:
            return outcome
        validator = self.session.file_view.create_validator()
        validator.find_changes(self.index.load_observations(cell.entry))
        return legacy_outcome if validator.used_assumptions else outcome

    def restore_cell(self, index: int, source: CellSource, cell_id: str = "") -> Step | Miss:
        """Append the saved execution of `source` that matches the state, if there is one."""
        self._prefetcher = self._prefetcher or _prefetch_imports(self.session, source)
        follow_installations()
        source_paths.add_source(source.text)
        outcome = self.find_cell(source)
        if self.files.apply_deletions_seen_by(outcome) or self._refresh_acceptance(outcome):
            outcome = self.find_cell(source)
        if cell_id and isinstance(outcome, Miss):
            outcome = self._find_cell_before_own_patches(source, cell_id) or outcome
        cell = outcome.rebase_candidate if isinstance(outcome, Miss) else outcome
        if completed := self.completed_work.find_cell(index, source.digest, self.state):
            outcome, cell = completed, None  # If it was forced or required to execute, it has done so.
        if source.is_forced and not completed:
            if cell := cell or self._find_volatile_execution(source):
                invalidate_cell(self.session, cell)
            return Miss(reason="forced")
        if cell is not None and (reason := self.required_executions.get(source.digest)):
            return Miss(reason=reason)
        if cell is not None and self.is_interactive and cell.record.has_widgets:
            return Miss(reason="shows a live widget")
        if isinstance(outcome, Miss):
            return outcome
        if path := self.files.find_open_output(outcome):
            return Miss(reason=f"it writes {format_subject(path)}, which is open")
        if path := self.files.claim_directories(outcome):
            return Miss(reason=f"its temporary directory {path} is not available")
        if not self.files.can_restore_logs(outcome):
            return Miss(reason="its log file is not open")
        try:
            self.files.check_aliases(outcome)
            step = self.adopt_cell(index, source.text, outcome)
        except ContentMissingError:
            self.index.discard_cell(outcome)
            return Miss(reason=LOST_RESULTS)
        except OutputConflictError as error:
            return self._reject_cell(
                outcome,
                f"its output {error.args[0]} has another type or is not writable, or has other links to it",
            )
        self.files.restore_logs(outcome)
        if outcome.record.cell_version < CELL_VERSION and not self._has_legacy_cells:
            self._has_legacy_cells = True
            self.emit_notice(
                "Cells that lack their inputs here have the results of recell 0.3.0, which predate this "
                "release's fixes of wrong and stale answers. A new export by the author replaces them"
            )
        self.restored_readings.add_cell(index, self.index.date_readings.get(outcome.entry.observations, ()))
        return step

    def _refresh_acceptance(self, outcome: SavedCell | Miss) -> bool:
        """If a package caused the miss `outcome`, look for a later decision. Return whether there is one."""
        is_due = isinstance(outcome, Miss) and any(map(is_acceptable, outcome.changed_inputs))
        return is_due and self._adopt_acceptance(find_acceptance(self.session, self.name))

    def _adopt_acceptance(self, acceptance: EnvironmentAcceptance | None) -> bool:
        is_new = acceptance != self.session.file_view.acceptance
        self.session.file_view.acceptance = acceptance
        if is_new and acceptance:
            self.emit_notice(f"Saved results count as current, because {acceptance.describe()}")
        return is_new

    def _reject_cell(self, cell: SavedCell, reason: str) -> Miss:
        """Return a miss, and keep `cell` from winning against the execution that follows."""
        if lookup := self.index.lookups.get(cell.record.code):
            lookup.rejected_entries.add(cell.entry)
        return Miss(reason=reason)

    def _find_cell_before_own_patches(self, source: CellSource, cell_id: str) -> SavedCell | None:
        """Return the last execution of `source` if only the imports that its libraries made have outdated it.

        xarray imports its plugins when it first opens a file, and those patch other libraries.
        """
        if not (steps := self.list_steps(source)) or steps[-1].cell_id != cell_id or source.list_imports():
            return None
        record, settings = steps[-1].cell.record, self.state.settings
        patches = {name: value for name, value in record.settings.items() if is_state_setting(name)}
        if record.library_changes or not (patches and record.imports and patches.items() <= settings.items()):
            return None
        if get_state_setting(INTERPRETER) in patches or any(
            is_local_module(item.module) for item in record.imports
        ):
            return None
        first_state = next(step.origin.state for step in steps if step.cell.record == record)
        settings = settings | {name: first_state.settings.get(name, b"") for name in patches}
        lookup = self.index.lookups[source.digest]
        outcome = self.index.find_cell(source.digest, dataclasses.replace(self.state, settings=settings))
        self.index.lookups[source.digest] = lookup
        return outcome if not isinstance(outcome, Miss) and outcome.record == record else None

    def _find_volatile_execution(self, source: CellSource) -> SavedCell | None:
        """Return the last execution of `source` if it was volatile and read the present state.

        It may have used saved tasks inside volatile ones, which have no entries that would lead to them.
        """
        cells = [*self.list_previous_cells(), *(step.cell for step in self.list_steps(source))]
        for cell in (item for item in reversed(cells) if item.record.code == source.digest):
            is_current = not describe_changes(self.state, cell.record.dependencies)
            return cell if is_current and cell.record.volatile_reasons else None
        return None

    def adopt_cell(self, index: int, source: str, cell: SavedCell) -> Step:
        """Append `cell`, which executed elsewhere, and put back the files that it wrote."""
        messages = load_record(self.session.store, cell.record.outputs, list[Message])
        self.files.restore_files(cell)
        return self.append_step(index, source, cell, messages)

    def append_step(self, index: int, source: str, cell: SavedCell, messages: list[Message]) -> Step:
        if self._prefetcher:
            self._prefetcher.save_requests()
        origin = Origin(index, source, self.state)
        self.steps.append(Step(origin, cell, origin.state.apply_record(cell.record, origin), messages))
        self.process_settings.apply_settings(self.state.settings)
        if (
            self.session.file_view.assumptions
            and self.session.namespace
            and cell.record.cell_version < CELL_VERSION
        ):
            self.session.file_view.uses_legacy_plans = True
        self._steps_by_code.setdefault(cell.record.code, []).append(self.steps[-1])
        self._has_temporary_directories |= bool(
            cell.record.temporary_directories or cell.record.exclusive_directories
        )
        if self._has_temporary_directories:
            from recell.notebook.temporary_directories import remove_unused_directories

            remove_unused_directories(self.state)
        return self.steps[-1]

    def store_cell(self, cell: SavedCell) -> SavedCell:
        """Save `cell`, which executed here. Return another kernel's record if that kernel was first."""
        next_cell = None
        if source := next((item for item in self.later_sources if not item.is_empty), None):
            next_cell = source.digest, self.state.apply_record(cell.record, Origin(0, "", self.state))
        self.session.submitter.request_abandoned_writers()
        winner = self.prepare_save(cell).save_cell(next_cell=next_cell)
        saved = winner.record
        if saved is cell.record or saved.code not in self.required_executions:
            return winner
        is_loadable = not any(map(Group.has_errors, saved.groups)) and not any(saved.library_changes.values())
        if has_unsaved_groups(saved, cell.record) and (is_loadable or is_reproduction(saved, cell.record)):
            return winner
        self.index.discard_cell(winner)  # Nobody can get the objects of that execution back.
        return self.prepare_save(cell).save_cell()

    def require_execution(self, error: ReplayError) -> None:
        """Stop restoring the cells that `error` names."""
        for origin in reversed(error.origins):
            is_first = origin is error.origins[0]
            self.required_executions[origin.record.code] = (
                f"cannot be replayed, because {error.reason}"
                if is_first
                else "follows a cell that cannot be replayed"
            )

    def prepare_save(self, cell: SavedCell, lookup: Lookup | None = None) -> CellPublication:
        """Return what saves `cell`, also on another thread and after later cells have run."""
        return CellPublication(self.session, self.index, self.process_settings, cell, lookup)

    def list_steps(self, source: CellSource) -> list[Step]:
        steps = self._steps_by_code
        return steps.get(source.digest) or steps.get(source.compute_legacy_digest(), [])

    def list_saved_steps(self) -> list[Step]:
        """Return the steps before the first one that is still being saved."""
        return list(itertools.takewhile(lambda step: not step.origin.wait_until_saved, self.steps))

    def truncate_steps(self, count: int) -> None:
        """Return to the state after the first `count` steps. Files stay as they are."""
        for step in self.steps[count:]:
            self._steps_by_code[step.cell.record.code].pop()
        del self.steps[count:]
        self.process_settings.apply_settings(self.state.settings)

    def install_effects(self, cells: Iterable[SavedCell]) -> None:
        self.files.install_effects(cells)

    def discard_lost_steps(self) -> int | None:
        """Discard the entries of the steps whose values are lost. Return the position of the first."""
        self.session.confirmer.clear_cache()
        self.session.store.put_trees([tree for step in self.steps for tree in step.cell.unsaved_trees])
        positions = [
            position
            for position, step in enumerate(self.steps)
            if not self.session.confirm_cell(step.cell.entry)
        ]
        for position in positions:
            self.index.discard_cell(self.steps[position].cell)
        return min(positions, default=None)

    def list_previous_cells(self) -> list[SavedCell]:
        """Return the cells of the notebook's last checkpoint before this kernel started."""
        checkpoint = self.previous_checkpoint
        try:
            # Callers read the sources next, so a checkpoint that has lost them counts as absent.
            return [cell for _, cell in checkpoint.list_cells()] if checkpoint else []
        except ContentMissingError:
            return []

    def list_earlier_records(self) -> list[CellRecord]:
        return [cell.record for cell in (*self.list_previous_cells(), *(step.cell for step in self.steps))]

    @cached_property
    def previous_records(self) -> dict[bytes, CellRecord]:
        return {cell.record.code: cell.record for cell in self.list_previous_cells()}

    @cached_property
    def _previous_positions(self) -> dict[bytes, int]:
        """By code, the first position among the notebook's cells in its last checkpoint."""
        cells, positions = self.list_previous_cells(), None
        with contextlib.suppress(ContentMissingError):
            positions = self.previous_checkpoint.notebook.cell_positions if self.previous_checkpoint else None
        ordered = [cells[position] for position in positions] if cells and positions is not None else cells
        return {cell.record.code: index for index, cell in reversed(list(enumerate(ordered)))}

    def explain_miss(self, source: CellSource, miss: Miss) -> str:
        """Return what changed since the most relevant earlier execution of `source`."""
        if miss.reason:
            return miss.reason
        steps = self.list_steps(source)
        previous = steps[-1].cell.record if steps else self.previous_records.get(source.digest)
        if previous and not miss.changed_inputs:
            if phrases := describe_changes(self.state, previous.dependencies):
                return join_phrases(phrases)
            return describe_volatility(previous.volatile_reasons) or "saved results were discarded"
        if miss.changed_inputs:
            return self.describe_inputs(miss.changed_inputs)
        if miss.examples:
            phrases = min((describe_changes(self.state, example) for example in miss.examples), key=len)
            return join_phrases(phrases) or "saved results were discarded"
        if source.occurrence:
            return "repeats an equal cell, whose result it must not share"
        if not (self.previous_checkpoint and self.list_previous_cells()):
            return "first run of this source"
        # The digest of unchanged text differs only by the version of Python or of the records.
        return (
            "recell or Python version changed"
            if source.text in self.previous_checkpoint.sources
            else "new or edited source"
        )

    def describe_inputs(self, changed_inputs: list[Observation]) -> str:
        describe_change = self.session.file_view.create_validator().describe_change
        changes = list({item.subject: item for item in reversed(changed_inputs)}.values())[::-1]
        return join_phrases([describe_change(item) for item in changes[:MAX_LISTED_CHANGES]], len(changes))

    def suggest_import(self, source: CellSource) -> None:
        """Tell the user how this site differs from the import in use, or that an unused one has `source`."""
        session, validator = self.session, self.session.file_view.create_validator()
        if changes := sorted(
            set(map(validator.describe_change, validator.find_changes(session.file_view.site_inputs)))
        ):
            self.emit_notice(
                f"Work that uses these reruns, because they differ from the imported bundle's: "
                f"{', '.join(changes)}. `recell inspect --lock BUNDLE` lists its author's packages"
            )
        imports = [] if session.namespace else self._imports.result()
        keys = [make_key(EntryKind.CELL_READS, source.digest, record.namespace) for record in imports]
        for record, entries in zip(imports, session.store.lookup(keys), strict=True):
            if entries:
                self.emit_notice(
                    f"This notebook has cells of the imported bundle {record.name!r}. "
                    f"To reuse its results, run with --name {record.name}"
                )


def describe_volatility(reasons: list[VolatileReason]) -> str:
    return _VOLATILE_PREFIX + join_phrases(format_reasons(reasons)) if reasons else ""


def explain_execution(record: CellRecord, miss_reason: str) -> str:
    """Return why the finished cell `record` executed. Only its own record can say that it always will."""
    if miss_reason.startswith(_VOLATILE_PREFIX):
        miss_reason = (
            f"its previous execution was not reusable ({miss_reason.removeprefix(_VOLATILE_PREFIX)})"
        )
    return describe_volatility(record.volatile_reasons) or miss_reason


def _prefetch_imports(session: Session, source: CellSource) -> "ImportPrefetcher | None":
    if not get_mount_table().has_shared_mounts:
        return None
    from recell.client.import_prefetch import ImportPrefetcher, is_installation_shared

    return ImportPrefetcher(session.store, source.digest) if is_installation_shared() else None


def enter_notebook_directory(directory: str) -> None:
    """Also insert "" before the installed packages and after the standard library, as ipykernel does."""
    os.chdir(directory)
    os.environ["MPLBACKEND"] = os.environ.get("MPLBACKEND") or INLINE_BACKEND
    if "" not in sys.path:
        positions = [index for index, path in enumerate(sys.path) if path.endswith("-packages")]
        sys.path.insert(min(positions, default=0), "")
