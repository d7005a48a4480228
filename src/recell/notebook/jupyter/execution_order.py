"""Detecting a cell whose result differs from a top-to-bottom run because of the order of execution."""

from collections.abc import Sequence

from recell.notebook.dependencies import join_phrases
from recell.notebook.engine import Step
from recell.notebook.jupyter.notebook_order import OrderedCell
from recell.notebook.records import ReadKind, get_owner_module


def describe_order_hazards(steps: Sequence[Step], cell_ids: list[str]) -> list[str]:
    """Return notices about the last of `steps`. `cell_ids` is the order of the saved notebook."""
    step = steps[-1]
    writers = {item.origin: item for item in steps}
    later_ids = (
        set(cell_ids[cell_ids.index(step.cell_id) + 1 :]) - {""} if step.cell_id in cell_ids else set()
    )
    names: dict[str, list[str]] = {}
    for kind, name in (dependency.read for dependency in step.cell.record.dependencies):
        binding = step.origin.state.bindings.get(name)
        if (
            kind is not ReadKind.VALUE
            or binding is None
            or binding.group.has_errors()
            or get_owner_module(name)
        ):
            continue
        writer, previous = writers.get(binding.origin), binding.origin.state.get_variable(name)
        if writer is None or (previous and previous.digest == binding.group.variables[name].digest):
            continue
        if writer.cell_id == step.cell_id if step.cell_id else writer.origin.source == step.origin.source:
            names.setdefault("its own earlier run", []).append(name)
        elif writer.cell_id in later_ids:
            names.setdefault("a cell below it", []).append(name)
    return [
        f"This cell read {join_phrases(variables)} from {source}, so a top-to-bottom run may differ. "
        "%recell update brings the kernel in line with the saved notebook."
        for source, variables in names.items()
    ]


def describe_outdated_inputs(step: Step, cells: list[OrderedCell]) -> list[str]:
    """Return a notice for each out-of-date cell, other than its own, whose variables `step` read."""
    reads = (item.read for item in step.cell.record.dependencies)
    bindings = (step.origin.state.bindings.get(name) for kind, name in reads if kind is ReadKind.VALUE)
    origins = {binding.origin for binding in bindings if binding}
    return [
        f"This cell read a result of cell {index}, which is out of date ({cell.problem}). "
        "%recell outdated lists such cells."
        for index, cell in enumerate(cells, 1)
        if cell.problem and cell.step and cell.step.origin in origins
    ]
