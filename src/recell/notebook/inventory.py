"""What each cell of a checkpoint and its tasks saw, whether or not that work can be reused."""

from msgspec.structs import replace

from recell.cluster.content_client import ContentClient
from recell.formats.trace import EffectKind, Observation
from recell.notebook.checkpoint_records import CheckpointRecords, load_records
from recell.tracing.locations.paths import is_covered, strip_selector


async def load_inventory(client: ContentClient, records: CheckpointRecords) -> list[list[Observation]]:
    """Return the observations of each cell, with those of its volatile tasks."""
    entries = records.checkpoint.cells
    stored = await load_records(client, (entry.observations for entry in entries), list[Observation])
    inventory = []
    for entry, cell, effects in zip(entries, records.cells, records.effects, strict=True):
        # What a volatile task saw of the outputs of its own cell is no input.
        outputs = {item.path for item in effects.files if item.kind is not EffectKind.MAKE_DIRECTORY}
        volatile_inputs = (
            replace(item, signature=b"")
            for item in cell.volatile_inputs
            if not is_covered(strip_selector(item.subject), outputs)
        )
        inventory.append([*stored.get(entry.observations, ()), *volatile_inputs])
    return inventory
