"""The checkpoints of a cluster, and the files that their cells read and wrote."""

import contextlib
import functools
from collections.abc import Iterator

from recell.client.session import Session
from recell.cluster.concurrency import run_concurrently
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import Content, get_digest
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_available_records, load_record
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint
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
        self.load_writes = functools.lru_cache(_CACHED_RECORD_COUNT)(self._load_writes)

    @contextlib.contextmanager
    def tolerate_loss(self, checkpoint: StoredCheckpoint) -> Iterator[None]:
        try:
            yield
        except ContentMissingError:
            self.lost_revisions.add(checkpoint.revision)

    def load_reads(self, observations: Content) -> dict[str, bytes]:
        """Return the digest of each file that a cell or its tasks read, by subject."""
        return {
            item.subject: item.state
            for item in self.load_observations(observations)
            if item.kind is ObservationKind.FILE and item.state != ABSENT
        }

    def _load_observations(self, content: Content) -> list[Observation]:
        return load_record(self.store, content, list[Observation])

    def _load_writes(self, effects: Content) -> dict[str, bytes]:
        """Return the digest of each file that a cell or its tasks wrote, by subject."""
        files = load_record(self.store, effects, Effects).files
        return {item.path: get_digest(item.content) for item in files if item.kind is EffectKind.WRITE}
