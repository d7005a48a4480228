"""IPython's history variables (`_`, `_7`, `Out`) after restored cells.

Displayed values are not saved, because almost no cell reads them. A cell that does is volatile, and
the restored cells whose values it needs are replayed.
"""

import re
from collections.abc import Sequence

from recell.notebook.cell_source import CellSource
from recell.notebook.engine import Step
from recell.notebook.runtime import Runtime

_HISTORY_NAME = re.compile(r"_{1,3}|_i{1,3}|_i?\d+|_[io]h|In|Out")


def provide_output_history(runtime: Runtime, steps: Sequence[Step], source: CellSource) -> list[str]:
    """Bind the history variables that `source` reads, and return their names."""
    loaded_names, bound_names = source.predict_names()
    candidates = (name for name in loaded_names - bound_names if name not in runtime.variables.state.bindings)
    names = sorted(filter(_HISTORY_NAME.fullmatch, candidates))
    if not names:
        return []
    shell = runtime.shell
    results = shell.namespace.get("_oh")
    displaying_steps = [
        step for step in steps if any(item.type == "execute_result" for item in step.messages)
    ]
    for age, step in enumerate(reversed(displaying_steps), 1):
        index = step.origin.index
        aliases = {"_" * age, f"_{index}"}.intersection(names)
        if aliases or "Out" in names or "_oh" in names:
            if index not in results:
                results[index] = runtime.replayer.replay_cells(step.origin.state, origins=[step.origin])
            shell.push(dict.fromkeys(aliases, results[index]), interactive=False)  # type: ignore[no-untyped-call]
    return names
