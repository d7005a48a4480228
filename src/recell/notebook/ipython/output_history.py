"""IPython's history variables (`_`, `_7`, `Out`) after restored cells.

Displayed values are not saved, because almost no cell reads them. A cell that does is volatile, and
the restored cells whose values it needs are replayed.
"""

import re
from collections.abc import Sequence

from recell.notebook.cell_sequence import Step
from recell.notebook.cell_source import CellSource
from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.variables.value_description import search_references

_HISTORY_NAME = re.compile(r"_{1,3}|_i{1,3}|_i?\d+|_[io]h|In|Out")


def provide_output_history(
    interpreter: InterpreterState, steps: Sequence[Step], source: CellSource
) -> list[str]:
    """Bind the history variables that `source` reads, and return their names."""
    loaded_names, bound_names = source.predict_names()
    candidates = (
        name for name in loaded_names - bound_names if name not in interpreter.variables.state.bindings
    )
    names = sorted(filter(_HISTORY_NAME.fullmatch, candidates))
    if not names:
        return []
    shell = interpreter.shell
    results = shell.namespace.get("_oh")
    displaying_steps = [
        step for step in steps if any(item.type == "execute_result" for item in step.messages)
    ]
    for age, step in enumerate(reversed(displaying_steps), 1):
        index = step.origin.index
        aliases = {"_" * age, f"_{index}"}.intersection(names)
        if aliases or "Out" in names or "_oh" in names:
            if index not in results:
                results[index] = _restore_result(interpreter, step)
            shell.push(dict.fromkeys(aliases, results[index]), interactive=False)  # type: ignore[no-untyped-call]
    return names


def find_history_holders(interpreter: InterpreterState, history_names: list[str]) -> list[str]:
    """Return the loaded variables that share an object with the history variables `history_names`."""
    if not history_names:
        return []
    objects = search_references([interpreter.shell.namespace.get(name) for name in history_names])[0]
    values = interpreter.variables.get_loaded_values().items()
    return [name for name, value in values if not objects.keys().isdisjoint(search_references(value)[0])]


def _restore_result(interpreter: InterpreterState, step: Step) -> object:
    """Return what the restored `step` displayed. A variable's own object is preferred to a replay's copy."""
    name, variables = CellSource(step.origin.source).get_displayed_name(), interpreter.variables
    if name in step.state.bindings and variables.state.bindings.get(name) is step.state.bindings[name]:
        variables.load_variables([name])
        return variables.namespace.get(name)
    return interpreter.replayer.replay_cells(step.origin.state, origins=[step.origin])
