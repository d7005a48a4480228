"""Long reruns that no edit of the user's explains: announcing them, and refusing them for `--max-rerun`."""

import itertools
import shlex
from collections.abc import Sequence

from recell.formats.cached_property import cached_property
from recell.formats.errors import RecellError
from recell.formats.trace import Observation, ObservationKind
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.cell_source import CellSource
from recell.notebook.dependencies import join_phrases
from recell.notebook.report import format_duration
from recell.tracing.environment.accepted_changes import is_acceptable
from recell.tracing.files.states import ABSENT

# A rerun of a cell that took fewer seconds than this is not announced.
MIN_ANNOUNCED_DURATION = 10.0


class RerunLimitError(RecellError):
    """The cells above the first edited one would take longer than the user allowed."""


class UneditedReruns:
    """Watches the cells of `sources` above the first one that the notebook's last checkpoint lacks."""

    def __init__(
        self, sequence: CellSequence, sources: list[CellSource], path: str, limit: float | None
    ) -> None:
        self._sequence, self._sources, self._path, self._limit = sequence, sources, path, limit
        self._reasons: dict[int, str] = {}
        self._is_announced = False

    def check_plan(self) -> None:
        """Raise RerunLimitError at once if the cells that will certainly execute exceed the limit."""
        if self._limit is not None:
            from recell.notebook.planner import plan_cells

            plan = plan_cells(
                self._sequence, [source.text for source in self._sources[: len(self._saved_cells)]]
            )
            self._reasons |= {cell.index: cell.reason for cell in plan if cell.status == "execute"}
            self._check_limit()

    def check_execution(self, index: int, reason: str, changed_inputs: Sequence[Observation]) -> None:
        """Is called before the cell at `index` executes for `reason`. May raise RerunLimitError."""
        if index > len(self._saved_cells):
            return
        self._reasons[index] = reason
        self._check_limit()
        cell = self._saved_cells[index - 1]
        duration = self._get_duration(index)
        if (
            cell
            and duration >= MIN_ANNOUNCED_DURATION
            and not (cell.record.volatile_reasons or self._is_announced)
        ):
            self._is_announced = True
            self._sequence.emit_notice(
                f"Cell {index} was not edited but reruns ({reason}), which took {format_duration(duration)} "
                f"last time. {self._describe_checked_alternative(changed_inputs)}"
                + self._describe_alternative()
            )

    @cached_property
    def _saved_cells(self) -> list[SavedCell | None]:
        """The last execution of each of those cells, or None for one without code."""
        cells, checkpoint = self._sequence.list_previous_cells(), self._sequence.previous_checkpoint
        by_source: dict[object, SavedCell] = {cell.record.code: cell for cell in cells}
        if checkpoint and cells and by_source.keys().isdisjoint(source.digest for source in self._sources):
            # Another version of Python or recell gives the same source another digest.
            by_source = {CellSource(text).digest: cell for text, cell in checkpoint.list_cells()}
        sources = itertools.takewhile(lambda item: item.is_empty or item.digest in by_source, self._sources)
        return [by_source.get(source.digest) for source in sources]

    def _get_duration(self, index: int) -> float:
        cell = self._saved_cells[index - 1]
        return cell.entry.duration if cell else 0.0

    def _check_limit(self) -> None:
        if self._limit is not None and (total := sum(map(self._get_duration, self._reasons))) > self._limit:
            indexes = sorted(self._reasons, key=self._get_duration, reverse=True)
            causes = join_phrases([f"cell {index} ({self._reasons[index]})" for index in indexes])
            raise RerunLimitError(
                f"Unedited cells that took {format_duration(total)} would rerun, which exceeds --max-rerun "
                f"{format_duration(self._limit)}: {causes}. {self._describe_alternative()}"
            )

    def _describe_checked_alternative(self, changed_inputs: Sequence[Observation]) -> str:
        """Name the way to keep the results under which other changes still count, if there is one."""
        sequence = self._sequence
        files = [item for item in changed_inputs if item.kind is ObservationKind.FILE]
        present = sequence.session.file_view.create_validator().observe_again(files[:1])
        if present and present[0].state == ABSENT and not sequence.session.file_view.assumptions:
            return "To take missing inputs as unchanged, pass --missing-inputs=assume. "
        if changed_inputs and all(map(is_acceptable, changed_inputs)):
            command = shlex.join(["recell", "accept-environment", sequence.name])
            return f"To accept the changed packages after a check, run `{command}`. "
        return ""

    def _describe_alternative(self) -> str:
        checkpoint = self._sequence.previous_checkpoint
        options = ["--checkpoint", checkpoint.revision] if checkpoint else []
        command = ["recell", "run", self._path, "--from-cell", str(len(self._saved_cells) + 1), *options]
        return f"To keep the saved results instead: {shlex.join(command)}"
