"""Gives the calls of a graph from `load_checkpoint` the results that its run had, where no summary has them.

A variable that only its own cell computed has no summary. Its calls are looked up by fingerprint, as in the
run's first graph and also in the checkpoint's import. A result that differs from the run's is an error.
"""

import contextvars
import weakref
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import TYPE_CHECKING

from recell.formats.content import Content
from recell.formats.digest import Digest
from recell.formats.errors import InvalidInputError

if TYPE_CHECKING:
    from recell.client.batch import Batch
    from recell.client.recorded_inputs import LoadedInputs

# Those of the loaded parts of the graph that is being computed.
computed_checkpoints = contextvars.ContextVar[Collection["LoadedInputs"]]("computed_checkpoints", default=())
# For each batch of such a graph that calls unlisted functions.
function_digests: "weakref.WeakKeyDictionary[Batch, Digest]" = weakref.WeakKeyDictionary()


def get_recorded_namespace() -> str:
    return next(filter(None, (item.namespace for item in computed_checkpoints.get())), "")


def find_changed_results(batches: Iterable["Batch"], checkpoint: "LoadedInputs") -> set[str]:
    """Return the names of the functions whose calls in `batches` did not get the results of `checkpoint`.

    A random function counts too if the run called it, but none of these calls is one of the run's.
    """
    recorded: defaultdict[Digest, set[Content]] = defaultdict(set)
    for (fingerprint, _), result in checkpoint.task_results.items():
        recorded[fingerprint].add(result)
    changed_names, matched_names, random_names = set(), set(), set()
    for batch in batches:
        calls = zip(batch.fingerprints, batch.results, strict=True)
        matches = [result in recorded[item] for item, result in calls if item in recorded]
        matched_names.update([batch.name] * bool(matches))
        if function := function_digests.get(batch):
            changed_names.update([batch.name] * (not all(matches)))
            if batch.samples and batch.samples.random_indices and checkpoint.has_drawn(function):
                random_names.add(batch.name)
    return changed_names | (random_names - matched_names)


def create_result_error(name: str) -> InvalidInputError:
    return InvalidInputError(
        f"Cannot give the recorded values of a variable from load_checkpoint: {name} executed again with "
        "another result, because the one that the run saved was not found. Run the notebook again"
    )
