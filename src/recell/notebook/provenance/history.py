"""The checkpoints of a cluster, and the files that their cells read and wrote."""

import contextlib
import functools
from collections.abc import Iterator

from recell.client.session import Session
from recell.cluster.concurrency import run_concurrently
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import NO_CONTENT, Content
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_available_records, load_record
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind
from recell.notebook.checkpoint_records import list_modified_files
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint
from recell.notebook.records import CellRecord
from recell.tracing.files.states import ABSENT

_CACHED_RECORD_COUNT = 64


class History:
    """`checkpoints` are those of the notebook `name`, or of all, newest first.

    `lost_revisions` are those that could not be searched, because the store lacks one of their records.
    """

    def __init__(self, session: Session, name: str | None) -> None:
        self.store = store = session.store
        self.lost_revisions: set[str] = set()
        if name is None:
            names = [ref.head.name for ref in store.run(session.catalog.list_notebooks())]
        else:
            names = [find_checkpoint(session, name).run.name]
        runs = [
            run for log in store.run(run_concurrently(map(session.catalog.get_log, names))) for run in log
        ]
        manifests = load_available_records(store, [run.checkpoint for run in runs], Checkpoint)
        self.checkpoints: list[StoredCheckpoint] = []
        for run in sorted(runs, key=lambda run: -run.logical_time):
            checkpoint = StoredCheckpoint(store, run)
            if run.checkpoint in manifests:
                checkpoint.manifest = manifests[run.checkpoint]
                self.checkpoints.append(checkpoint)
            else:
                self.lost_revisions.add(checkpoint.revision)
        # The runs of one notebook share most of their records.
        self.load_observations = functools.lru_cache(_CACHED_RECORD_COUNT)(self._load_observations)
        self._load_effects = functools.lru_cache(_CACHED_RECORD_COUNT)(self._fetch_effects)
        self._load_cell = functools.lru_cache(_CACHED_RECORD_COUNT)(self._fetch_cell)

    @contextlib.contextmanager
    def tolerate_loss(self, checkpoint: StoredCheckpoint) -> Iterator[None]:
        try:
            yield
        except ContentMissingError:
            self.lost_revisions.add(checkpoint.revision)

    def load_reads(self, entry: Entry) -> dict[str, bytes]:
        """Return the digest of each file that a cell or its tasks read, by subject. It is b"" if unknown."""
        record = self._load_cell(entry.result)
        return dict.fromkeys(record.updatable_inputs, b"") | {
            item.subject: item.state
            for item in (*record.volatile_inputs, *self.load_observations(entry.observations))
            if item.kind is ObservationKind.FILE and item.state != ABSENT
        }

    def load_writes(self, checkpoint: StoredCheckpoint, entry: Entry) -> dict[str, Content]:
        """Return the content of each file that a cell or its tasks wrote, by subject.

        It is NO_CONTENT after an update in place whose result was not saved.
        """
        updates = dict.fromkeys(self.load_updates(checkpoint, entry), NO_CONTENT)
        return updates | self._load_effects(entry.effects)

    def load_updates(self, checkpoint: StoredCheckpoint, entry: Entry) -> set[str]:
        """Return the subjects of the files that a cell or its tasks changed in place, as by an append."""
        record = self._load_cell(entry.result)
        root_names = checkpoint.notebook.roots if record.volatile_reasons else ()
        return list_modified_files([record], root_names).union(record.updated_files, record.logged_texts)

    def _load_observations(self, content: Content) -> list[Observation]:
        return load_record(self.store, content, list[Observation])

    def _fetch_cell(self, content: Content) -> CellRecord:
        return load_record(self.store, content, CellRecord)

    def _fetch_effects(self, effects: Content) -> dict[str, Content]:
        files = load_record(self.store, effects, Effects).files
        return {item.path: item.content for item in files if item.kind is EffectKind.WRITE}
