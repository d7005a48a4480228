"""The race verdicts that earlier releases saved under another key still stand, also after GC."""

import contextlib
import os

import msgspec

from recell.client.session import Session
from recell.formats.checkpoint import Checkpoint, IndexedEntry, encode_checkpoint
from recell.formats.content import INLINE_TAG
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.records import encode_record
from recell.notebook.race_verdicts import propose_verdict


def test_earlier_verdict_on_a_committed_cell_outlives_gc(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=0)
    cell = IndexedEntry(EntryKind.CELL, os.urandom(32), Entry(b"", INLINE_TAG))
    fingerprint = hash_parts(b"verdict", cell.fingerprint, msgspec.msgpack.encode(cell.entry))
    with contextlib.closing(Session(cluster.config, str(tmp_path))) as session:
        has_won, checkpoint = session.store.put(
            [encode_record(True), encode_checkpoint(Checkpoint([], [cell]))]
        )
        session.store.publish([(make_key(EntryKind.CELL, fingerprint), Entry(b"", has_won))])
        session.store.run(session.commit("notebook", checkpoint, "run", releases=True))
        cluster.run_recell("gc", "--keep-unused", "0s")
        session.resume()
        assert propose_verdict(session, cell, has_won=False)
