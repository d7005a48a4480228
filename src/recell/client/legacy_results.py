"""The task results of an imported bundle of 0.3.0, for the calls that this site cannot execute.

Such a result may be stale, so it never answers a call whose inputs and arguments are available
(journal/bugs/wrong-entries-of-earlier-releases.md).
"""

from msgspec.structs import replace

from recell.client.batch import Batch
from recell.client.file_view import FileView
from recell.client.matching import Candidate, find_matches
from recell.formats.entry import DIGEST_ONLY, EntryKind, make_key


def find_legacy_candidates(
    batch: Batch, indices: list[int], file_view: FileView, lacks_arguments: bool
) -> list[Candidate]:
    """Return the entries that hold for the calls at `indices` and that used an absent input. This blocks.

    If the store `lacks_arguments` of those calls, any entry that holds is returned. A call with a candidate
    gets its fingerprint of 0.3.0, under which the cell's task tree must list it.
    """
    view = batch.definition.group.view
    fingerprints = batch.compute_legacy_fingerprints(indices)
    keys = [make_key(EntryKind.TASK, item, batch.namespace) for item in fingerprints]
    matches, validator = find_matches(file_view, view, keys), file_view.create_validator(view)
    validator.find_changes({item: None for match in matches if match for item in match[1]})
    candidates = []
    for index, fingerprint, match in zip(indices, fingerprints, matches, strict=True):
        if match and (
            lacks_arguments
            or not validator.used_assumptions.isdisjoint(match[1])
            or _repeats_legacy_call(batch, index)
        ):
            batch.fingerprints[index] = fingerprint
            batch.legacy_indices.add(index)
            candidates.append(
                Candidate(batch, index, [replace(match[0], flags=match[0].flags & ~DIGEST_ONLY)])
            )
    return candidates


def _repeats_legacy_call(batch: Batch, index: int) -> bool:
    """Return whether the call at `index` would repeat the work of a call that this site cannot execute."""
    return any(
        isinstance(column, Batch) and other_index in column.legacy_indices
        for column, other_index in batch.repeated_calls.get(index, ())
    )
