"""`--missing-inputs=assume`: taking deleted inputs as a checkpoint recorded them, by the rules of an import.

No namespace is needed. Work that executes records the assumed states, so it holds only where they do.
"""

import itertools

from msgspec.structs import replace

from recell.client.session import Session
from recell.formats.errors import InvalidInputError
from recell.formats.records import load_records
from recell.formats.trace import Observation
from recell.notebook.assumption_selector import SITE_KINDS, AssumptionSelector
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.checkpoint_records import load_checkpoint_records
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint, find_complete_checkpoint
from recell.tracing.locations.paths import PathMapper


def assume_missing_inputs(sequence: CellSequence, revision: str | None) -> StoredCheckpoint:
    """Assume the inputs of the checkpoint `revision`, by default the last complete one, and return it."""
    session = sequence.session
    if revision is not None:
        checkpoint = find_checkpoint(session, revision)
    elif sequence.previous_checkpoint is not None:
        checkpoint = find_complete_checkpoint(session, sequence.previous_checkpoint.run.name)
    else:
        raise InvalidInputError(
            "--missing-inputs=assume needs a checkpoint, and this notebook has none; pass --checkpoint with "
            "a name from `recell list`"
        )
    if session.namespace or checkpoint.run.namespace:
        raise InvalidInputError(
            f"--missing-inputs=assume does not apply to {checkpoint.revision}, which continues an import: "
            "the absent inputs of its bundle are always assumed"
        )
    session.protect_checkpoint(checkpoint.run)
    _assume_inputs(session, checkpoint)
    return checkpoint


def _assume_inputs(session: Session, checkpoint: StoredCheckpoint) -> None:
    store = session.store
    records = store.run(load_checkpoint_records(store.contents, checkpoint.run.checkpoint))
    contents = [entry.observations for entry in records.checkpoint.cells]
    stored = list(filter(None, contents))
    loaded = dict(zip(stored, load_records(store, stored, list[Observation]), strict=True))
    observations = [[replace(item, signature=b"") for item in loaded.get(key, ())] for key in contents]
    selector = AssumptionSelector(records, observations, (), [""] * len(contents))
    in_place_outputs = records.list_in_place_outputs()
    effects = itertools.chain.from_iterable(item.files for item in records.effects)
    layout = selector.describe_layout(
        PathMapper(session.file_view.get_view()),
        included_paths=(),
        written_paths=in_place_outputs.union(item.path for item in effects),
        earlier_output_paths=(),
        is_excluded=lambda path: False,
        commit_time=checkpoint.run.committed_at,
    )
    session.assume_inputs(
        [item for item in selector.inputs if item.kind not in SITE_KINDS],
        replace(layout, in_place_outputs=sorted(in_place_outputs)),
    )
