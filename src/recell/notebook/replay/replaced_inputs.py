"""Finds the inputs that a run has itself rewritten, moved or deleted.

If the earlier content cannot be restored, a run that went back to a cell that read one would give another
result than a fresh run, and would repeat the rewrite on its own output.
"""

import os

from recell.formats.records import load_record
from recell.formats.trace import EffectKind, Effects, ObservationKind
from recell.notebook.engine import Engine
from recell.notebook.replay.completed_work import list_replaced_paths
from recell.tracing.locations.paths import PathMapper, is_covered
from recell.tracing.recording.access_log import AccessLog


def find_replaced_input(engine: Engine, first_index: int, interrupted_log: AccessLog | None) -> str | None:
    """Return the path of a file that a cell from `first_index` on has read, and one has replaced for good.

    `interrupted_log` is that of the cell after the last step.
    """
    mapper = PathMapper(engine.session.get_view())
    own_inputs = engine.completed_work.replaced_inputs
    outputs, discarded_outputs, inputs = set[str](), set[str](), set[str]()
    for step in engine.steps:
        effects = load_record(engine.session.store, step.cell.entry.effects, Effects).files
        paths = {mapper.require_path(item.path) for item in effects if item.kind != EffectKind.MAKE_DIRECTORY}
        if step.origin.index >= first_index:
            changes = engine.index.find_changed_inputs(step.cell.entry)
            subjects = (item.subject for item in changes if item.kind is ObservationKind.FILE)
            read_paths = [
                *filter(None, map(mapper.to_path, subjects)),
                *own_inputs.get(step.origin.index, ()),
            ]
            inputs.update(path for path in read_paths if not is_covered(path, outputs))
            discarded_outputs |= paths
        outputs |= paths
    if interrupted_log:
        read_paths = own_inputs.get(len(engine.steps) + 1, [])
        inputs.update(path for path in read_paths if not is_covered(path, outputs))
        discarded_outputs |= list_replaced_paths(interrupted_log)
    restored_paths = engine.completed_work.plan_rollback(first_index).paths

    def is_restored(path: str) -> bool:
        parent, name = os.path.split(path)
        return not restored_paths.isdisjoint(
            [os.path.realpath(path), os.path.join(os.path.realpath(parent), name)]
        )

    replaced_paths = (path for path in inputs if is_covered(path, discarded_outputs))
    return min((path for path in replaced_paths if not is_restored(path)), default=None)
