"""What each cell of a checkpoint and its tasks saw, whether or not that work can be reused."""

from msgspec.structs import replace

from recell.cluster.content_client import ContentClient
from recell.formats.trace import EffectKind, Observation
from recell.notebook.checkpoint_records import CheckpointRecords, load_records
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import is_covered, strip_selector


async def load_inventory(client: ContentClient, records: CheckpointRecords) -> list[list[Observation]]:
    """Return the observations of each cell, with those of its volatile tasks."""
    entries = records.checkpoint.cells
    stored = await load_records(client, (entry.observations for entry in entries), list[Observation])
    inventory = []
    for entry, cell, effects in zip(entries, records.cells, records.effects, strict=True):
        # A file that the cell wrote may have existed before, unless it found the path absent or cleared it.
        observations = stored.get(entry.observations, [])
        cleared = {item.path for item in effects.files if item.kind is EffectKind.DELETE}
        cleared.update(item.subject for item in observations if cell.volatile_inputs and item.state == ABSENT)
        outputs = {
            item.path
            for item in (effects.files if cell.volatile_inputs else ())
            if item.kind is not EffectKind.DELETE and is_covered(item.path, cleared)
        }
        volatile_inputs = (
            replace(item, signature=b"")
            for item in cell.volatile_inputs
            if not is_covered(strip_selector(item.subject), outputs)
        )
        inventory.append([*observations, *volatile_inputs])
    return inventory
