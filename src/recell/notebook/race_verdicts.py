"""Decides between executions of one cell that read different variables, and so have different keys.

The earlier read set has precedence. But an execution under a later one may be in use before its rival
arrives, so the first verdict that anyone publishes about it says whether it has won.
"""

import msgspec

from recell.client.session import Session
from recell.formats.checkpoint import IndexedEntry
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record, load_record


def build_verdict(session: Session, cell: IndexedEntry, has_won: bool) -> tuple[Key, Entry]:
    fingerprint = hash_parts(b"verdict", cell.fingerprint, msgspec.msgpack.encode(cell.entry))
    key = make_key(EntryKind.CELL, fingerprint, session.namespace)
    return key, Entry(b"", build_tree(encode_record(has_won)).content)


def propose_verdict(session: Session, cell: IndexedEntry, has_won: bool, is_new: bool = False) -> bool:
    """Propose whether `cell` has won its race, and return the first proposal that any kernel made.

    Unless `cell` `is_new`, it probably has a verdict, and reading that needs no write.
    """
    store = session.store
    key, proposal = build_verdict(session, cell, has_won)
    entries = ([] if is_new else store.lookup([key])[0]) or store.publish([(key, proposal)])[0]
    return load_record(store, entries[0].result, bool)
