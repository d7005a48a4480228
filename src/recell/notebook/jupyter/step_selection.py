"""Choosing the executions that a kernel commits.

A record depends on its predecessors: it names their variables and indexes. So a selection is committed only
if applying its records gives the kernel's state.
"""

import itertools
from collections.abc import Sequence

from recell.notebook.cell_sequence import Step
from recell.notebook.jupyter.notebook_order import OrderedCell
from recell.notebook.records import Group
from recell.notebook.state import IndexToken, Origin, State


def select_steps(steps: Sequence[Step], cells: list[OrderedCell]) -> tuple[list[Step], list[int]]:
    """Return the steps to commit, and the positions among them of the notebook's current `cells`."""
    if not steps:
        return [], []
    cells = list(itertools.takewhile(lambda cell: cell.is_saved and not cell.problem, cells))
    ordered_steps = [cell.step for cell in cells if cell.step]
    expected = _describe_state(steps[-1].state)
    has_startup_variables = not steps[0].origin.index
    if cells and not has_startup_variables and _describe_state(cells[-1].state) == expected:
        return ordered_steps, list(range(len(cells)))
    kept_steps = _drop_superseded_steps(steps, {step.origin for step in ordered_steps})
    if len(kept_steps) < len(steps):
        state = steps[0].origin.state
        for step in kept_steps:
            state = state.apply_record(step.cell.record, Origin(step.origin.index, "", state))
        kept_steps = kept_steps if _describe_state(state) == expected else list(steps)
    committed = {step.origin: step for step in (*kept_steps, *ordered_steps)}
    positions = {origin: position for position, origin in enumerate(committed)}
    return list(committed.values()), [positions[step.origin] for step in ordered_steps]


def _drop_superseded_steps(steps: Sequence[Step], required_origins: set[Origin]) -> list[Step]:
    """Return the latest execution of each cell, and earlier ones that the final state or a replay needs."""
    latest = {step.cell_id or step.origin.source: step for step in steps}
    origins = required_origins.union(binding.origin for binding in steps[-1].state.bindings.values())
    for step in reversed(steps):
        successor, record = latest[step.cell_id or step.origin.source], step.cell.record
        has_lasting_changes = (
            record.deleted_names or record.settings or record.imports != successor.cell.record.imports
        )
        if step is successor or has_lasting_changes:
            origins.add(step.origin)
        if step.origin not in origins:
            continue
        variables = (item for group in record.groups for item in group.variables.values())
        names = [link.name for item in variables for link in item.index_links.values() if link.is_earlier]
        if record.settings or any(map(Group.has_errors, record.groups)):
            names += [item.read.name for item in record.dependencies]
        origins.update(binding.origin for binding in map(step.origin.state.bindings.get, names) if binding)
    return [step for step in steps if step.origin in origins]


def _describe_state(state: State) -> object:
    """Return the values, the sharing of objects and indexes, and the settings of `state`."""
    index_holders: dict[IndexToken, set[tuple[str, int]]] = {token: set() for token in state.cached_arrays}
    for name, binding in state.bindings.items():
        for position in binding.group.variables[name].index_links:
            index_holders.setdefault(binding.get_index_token(name, position), set()).add((name, position))
    for token, holders in index_holders.items():
        _, name, position = token
        if name in state.bindings and state.bindings[name].get_index_token(name, position) == token:
            holders.add((name, position))
    cached_digests = {token: digest for token, (_, digest) in state.cached_arrays.items()}
    return (
        {name: (state.get_variable(name), state.hash_aliases(name)) for name in state.bindings},
        {frozenset(names): cached_digests.get(token) for token, names in index_holders.items() if names},
        state.settings,
    )
