"""The requests of a CellPublication that meets no rival, as the steps of one exchange.

Each step expects the index to be as the cell's lookup found it, apart from the cell's own entries.
"""

from recell.client.session import Session
from recell.cluster.exchanges import Step
from recell.formats.checkpoint import IndexedEntry
from recell.formats.entry import EntryKind, make_key
from recell.notebook.cell_index import CellIndex, Lookup
from recell.notebook.race_verdicts import build_verdict


def plan_uncontested_save(
    session: Session, index: CellIndex, lookup: Lookup, entries: list[IndexedEntry]
) -> list[Step]:
    """Return steps of which the second publishes `entries`, or none if `lookup` has seen a possible rival.

    `entries` begin with the cell's CELL_READS entry and its CELL entry. If all steps hold, the cell has won.
    """
    reads, cell, *_ = entries
    publications = [
        (make_key(item.kind, item.fingerprint, session.namespace), item.entry) for item in entries
    ]
    (reads_key, _), (cell_key, _), *_ = publications
    reads_keys = index.make_keys([(EntryKind.CELL_READS, reads.fingerprint)])
    other_read_sets = (item for item in lookup.read_sets if item.entry.variant != reads.entry.variant)
    rival_keys = index.make_keys([(EntryKind.CELL, item.fingerprint) for item in other_read_sets])
    before = {key: lookup.listing.get(key, []) for key in (*reads_keys, *rival_keys, cell_key)}
    if any(
        entry not in lookup.rejected_entries or entry.variant == cell.entry.variant
        for key in (*rival_keys, cell_key)
        for entry in before[key]
    ):
        return []
    after = before | {cell_key: [*before[cell_key], cell.entry]}
    if all(entry.variant != reads.entry.variant for entry in before[reads_key]):
        after[reads_key] = [*before[reads_key], reads.entry]
    steps = [
        Step(expected=before),
        Step(publications=publications, expected={cell_key: after[cell_key]}),
        Step(expected={key: after[key] for key in (*reads_keys, *rival_keys)}),
    ]
    if after[reads_key][0].variant != reads.entry.variant:
        key, verdict = build_verdict(session, cell, has_won=True)
        steps.append(Step(publications=[(key, verdict)], expected={key: [verdict]}))
    return steps
