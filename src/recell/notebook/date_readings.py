"""The notebook's part in observing the date (tracing/dates): its code, and notices on restored cells."""

import functools
from collections.abc import Callable, Iterable, Sequence

from recell.formats.trace import Observation
from recell.notebook.cell_source import CellSource
from recell.tracing.dates.notebook_code import NotebookVersion, notebook_code
from recell.tracing.dates.readings import is_current_date, is_date_input


def follow_notebook(list_versions: Callable[[], Iterable[Sequence[str]]]) -> None:
    """`list_versions` returns the sources of the cells, for each version that `NotebookCode` describes."""
    notebook_code.list_versions = lambda: [_parse_version(tuple(texts)) for texts in list_versions()]


@functools.lru_cache(maxsize=2)
def _parse_version(texts: tuple[str, ...]) -> NotebookVersion:
    return NotebookVersion(item for text in texts for item in CellSource(text).describe_as_statements())


class RestoredReadings:
    """Tells the user which readings of the clock the restored cells have kept."""

    def __init__(self, on_notice: Callable[[str], None]) -> None:
        self._on_notice = on_notice
        self._stamps: dict[Observation, int] = {}

    def add_cell(self, index: int, readings: Iterable[Observation]) -> None:
        times = []
        for reading in readings:
            if not is_date_input(reading):
                self._stamps[reading] = index
            elif reading.signature:
                times.append(_format_reading(reading))
        if times:
            self._on_notice(
                f"Cell {index} keeps the time that it read at {min(times)}. "
                "Start it with %%recell force to use the present time"
            )

    def check_stamps(self) -> None:
        """In a kernel, a cell that the saved notebook lacks may compute with what was restored as a stamp."""
        for reading in list(filter(is_date_input, self._stamps)):
            index = self._stamps.pop(reading)
            if not is_current_date(reading):
                self._on_notice(
                    f"This cell computes with the date {reading.state.decode()}, which cell [{index}] "
                    "restored. Run that cell again for today's date."
                )


def _format_reading(reading: Observation) -> str:
    return f"{reading.state.decode()} {reading.signature.decode()}"
