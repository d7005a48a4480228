"""Recovering the environment variables that cells loaded from files such as `.env`.

The store has only their digests and the exporter's shell lacks them, but they may be sources of sealed URLs.
"""

import os
import re
from collections.abc import Iterable

from recell.formats.trace import Observation, ObservationKind, View
from recell.notebook.process.settings import decode_unsaved_variables
from recell.notebook.records import CellRecord
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.locations.paths import PathMapper
from recell.tracing.observations.sealed_urls import read_small_text

# A line, the text after its first "=" or ":", and a word.
_VALUE_PATTERNS = (r"(.+)", r"[=:](.+)", r"""([^\s"'=,]+=*)""", r"""=["']?([^\s"']+)""")


def list_unsaved_states(cell: CellRecord) -> dict[str, bytes]:
    """Return the state of each variable that `cell` or its imports set, and whose value was not saved."""
    settings = [*(pair for item in cell.imports for pair in item.environment), *cell.settings.items()]
    return decode_unsaved_variables(settings)


def find_loaded_values(cell: CellRecord, observations: Iterable[Observation], view: View) -> dict[str, str]:
    """Return the unsaved variables of `cell` whose values are in a small text file that it read."""
    mapper, states = PathMapper(view), list_unsaved_states(cell)
    paths = (mapper.to_path(item.subject) for item in observations if item.kind is ObservationKind.FILE)
    texts = [os.fsdecode(read_small_text(path)) for path in paths if path]
    matches = {item for text in texts for pattern in _VALUE_PATTERNS for item in re.findall(pattern, text)}
    candidates = {item.strip(" \t\r\"',") for item in matches if item.isprintable() or item[-1] == "\r"}
    return {
        name: value
        for name, state in states.items()
        for value in candidates
        if get_variable_state(name, {name: value}) == state
    }
