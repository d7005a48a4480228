"""Detecting a cell whose result differs from a top-to-bottom run because of the order of execution."""

import math
from collections.abc import Mapping, Sequence

from recell.notebook.cell_sequence import Step
from recell.notebook.dependencies import join_phrases
from recell.notebook.jupyter.notebook_order import NotebookOrder
from recell.notebook.records import get_owner_module
from recell.notebook.state import Origin


def describe_order_hazards(steps: Sequence[Step], cell_indices: Mapping[str, int]) -> list[str]:
    """Return notices about the last of `steps`. `cell_indices` has the saved notebook's order, by id."""
    step = steps[-1]
    names: dict[str, list[str]] = {}
    for name in step.cell.record.list_read_variables():
        binding = step.origin.state.bindings.get(name)
        if binding is None or binding.group.has_errors() or get_owner_module(name):
            continue
        writer, previous = _find_step(steps, binding.origin), binding.origin.state.get_variable(name)
        if writer is None or (previous and previous.digest == binding.group.variables[name].digest):
            continue
        if writer.cell_id == step.cell_id if step.cell_id else writer.origin.source == step.origin.source:
            names.setdefault("its own earlier run", []).append(name)
        elif cell_indices.get(writer.cell_id, -1) > cell_indices.get(step.cell_id, math.inf):
            names.setdefault("a cell below it", []).append(name)
    return [
        f"This cell read {join_phrases(variables)} from {source}, so a top-to-bottom run may differ. "
        "%recell update brings the kernel in line with the saved notebook."
        for source, variables in names.items()
    ]


def describe_outdated_inputs(steps: Sequence[Step], order: NotebookOrder) -> list[str]:
    """Return a notice for each other out-of-date cell whose variables the last of `steps` read."""
    step = steps[-1]
    writers = (_find_step(steps, binding.origin) for binding in step.origin.list_inputs())
    return [
        f"This cell read a result of cell {index}, which is out of date ({problem}). "
        "%recell outdated lists such cells."
        for index, problem in order.find_problems(steps, filter(None, writers)).items()
    ]


def _find_step(steps: Sequence[Step], origin: Origin) -> Step | None:
    position = origin.position
    return steps[position] if position < len(steps) and steps[position].origin is origin else None
