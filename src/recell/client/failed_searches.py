"""What failed tasks looked for. Code that catches their exceptions depends on the absence of those inputs."""

from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from recell.client.failures import DeferredFailure
from recell.formats.trace import Observation
from recell.tracing.observations.assumptions import AbsentInputError

if TYPE_CHECKING:
    from recell.client.batch import Batch


def iterate_failed_searches(batches: Iterable["Batch"]) -> Iterator[Observation]:
    """Yield observations for `Assumptions.find_missed_inputs`. There are none without an import."""
    for batch in batches:
        for index, error in batch.errors.copy().items():  # The I/O thread may add errors.
            if index not in batch.withdrawn_indices:
                if isinstance(error, DeferredFailure):
                    yield from error.failure.searches
                elif isinstance(error, AbsentInputError):
                    yield from error.args[1:]
