"""Decides between executions of one cell that read different variables, and so have different keys.

The earlier read set has precedence. But an execution under a later one may be in use before its rival
arrives, so the first verdict that anyone publishes about it says whether it has won. GC keeps the verdicts
on a cell entry for as long as that entry.
"""

from recell.client.session import Session
from recell.formats.checkpoint import IndexedEntry
from recell.formats.entry import Entry, Key, make_legacy_verdict_key, make_verdict_key
from recell.formats.history import find_variant
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record, load_record


def build_verdict(session: Session, cell: IndexedEntry, has_won: bool) -> tuple[Key, Entry]:
    """Each namespace has its own rivals, and so its own variant."""
    verdict = Entry(session.namespace.encode(), build_tree(encode_record(has_won)).content)
    return make_verdict_key(cell.entry), verdict


def propose_verdict(session: Session, cell: IndexedEntry, has_won: bool, is_new: bool = False) -> bool:
    """Propose whether `cell` has won its race, and return the first proposal that any kernel made.

    Unless `cell` `is_new`, it probably has a verdict, and reading that needs no write.
    """
    store = session.store
    key, proposal = build_verdict(session, cell, has_won)
    legacy_key = make_legacy_verdict_key(cell.fingerprint, cell.entry, session.namespace)
    entries, legacy_entries = ([], []) if is_new else store.lookup([key, legacy_key])
    verdict = find_variant(legacy_entries, b"") or find_variant(entries, proposal.variant)
    verdict = verdict or find_variant(store.publish([(key, proposal)])[0], proposal.variant)
    assert verdict is not None
    return load_record(store, verdict.result, bool)
