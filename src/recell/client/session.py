"""This process's connection to a cluster."""

import os
import sys
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future

from recell.client.exit_callback import register_exit_callback
from recell.client.file_view import FileView
from recell.client.registration import Registration
from recell.client.result_source import current
from recell.client.submitter import Submitter
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import Run
from recell.cluster.config import ClusterConfig
from recell.cluster.embedded import resolve_cluster
from recell.execution.subprocess_tasks import find_parent_work
from recell.execution.task_context import get_task_context
from recell.fingerprint.input_binding import set_process_binding
from recell.formats.assumptions import FileLayout
from recell.formats.content import Content
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError, InvalidInputError
from recell.formats.merkle import ContentTree
from recell.formats.trace import Observation
from recell.tracing.observations.assumptions import Assumptions
from recell.tracing.scope import mark_volatile, suspend_tracing


class Session:
    """Owns the connection and its registration, which protects content from GC.

    `file_view` says what files are, relative to `directory`. `submitter` runs and records tasks.
    If it `is_deferred`, the caller may `store.start` requests, and then has to call `wait_until_open`.
    """

    def __init__(self, config: ClusterConfig, directory: str, *, is_deferred: bool = False) -> None:
        self.config = config
        self.user = config.credential.user
        self.directory = os.path.realpath(directory)
        self.on_notice: Callable[[str], None] = lambda text: print(f"recell: {text}", file=sys.stderr)
        self.store = BlockingStore(config, is_deferred=True)
        self.store.client.is_for_tasks = get_task_context() is not None
        self.catalog = CatalogClient(self.store.client)
        self._registration = Registration(self.store, self.catalog)
        self._opening: Future[None] | None = self.store.start(self._registration.register())
        self.confirmer = self._registration.confirmer
        self.file_view = FileView(self.store, self.directory, self.notify)
        self.submitter = Submitter(self.file_view, self.catalog, self.resume)
        set_process_binding(None)
        if not is_deferred:
            self.wait_until_open()

    def wait_until_open(self) -> None:
        """Wait for the connection and the registration."""
        if opening := self._opening:
            try:
                self.store.wait_until_connected()
            except BaseException:
                _set_session(None if _session is self else _session)
                raise
            self._opening = None
            opening.result()
            self._join_task()

    @property
    def namespace(self) -> str:
        """That of the import in use, if any."""
        return self.file_view.namespace

    def use_namespace(self, namespace: str) -> None:
        """Consult the entries and assumed inputs of an import before the shared index."""
        self.file_view.namespace = namespace
        self.store.run(self._registration.use_import(namespace))
        self.file_view.load_import(self.catalog)
        self._bind_assumed_inputs()

    def assume_inputs(self, observations: list[Observation], layout: FileLayout) -> None:
        """Take `observations` as unchanged where their inputs are absent, without an import."""
        self.file_view.assume_inputs(observations, Assumptions(observations, layout, is_import=False))
        self._bind_assumed_inputs()

    def _bind_assumed_inputs(self) -> None:
        from recell.client.recorded_inputs import AssumedInputs

        set_process_binding(AssumedInputs(self.file_view.get_last_view(), self.file_view.assumed_inputs))

    def confirm_cell(self, cell: Entry) -> bool:
        """Return whether every blob and task result that `cell` references is saved, and protect them."""
        return self.confirmer.is_prepared(cell) or self.store.run(
            self.confirmer.confirm_cell(cell, self.namespace)
        )

    def require_contents(self, cell: Entry) -> None:
        """Recompute the missing results that the executed `cell` links, or raise ContentMissingError."""
        if digests := self.store.run(self.confirmer.find_incomplete_blobs([cell])):
            error = ContentMissingError("The store lacks a result that the cell references", tuple(digests))
            self.confirm_cell(cell)  # Flags the tasks that produced them.
            self.store.run(self.submitter.evaluator.lineage.recover_results(error, requires_all=False))
            if self.store.run(self.confirmer.find_incomplete_blobs([cell])):
                raise error

    def protect_checkpoint(self, run: Run) -> None:
        """Keep the checkpoint of `run` readable until `release`, even if it is pruned."""
        self.resume()
        self.store.run(self.confirmer.protect_checkpoint(run.checkpoint, run.namespace))

    async def commit(
        self,
        name: str,
        checkpoint: Content,
        run_id: str,
        cell_outcomes: tuple[tuple[str, str], ...] = (),
        remarks: tuple[str, ...] = (),
        trees: Sequence[ContentTree] = (),
        releases: bool = False,
        root_ids: tuple[bytes, ...] = (),
    ) -> None:
        """Store `trees` and commit. If that `releases`, it includes `release`."""
        await self._registration.commit_checkpoint(
            name, checkpoint, run_id, self.namespace, cell_outcomes, remarks, trees, releases, root_ids
        )

    def resume(self) -> None:
        """Protect what this client writes or looks up from GC, until `release`."""
        if self.catalog.session is None:
            self.store.run(self._registration.register())
            self._join_task()

    def _join_task(self) -> None:
        if context := get_task_context():
            context.cleanups.append(self.release)
            if context.view.namespace != self.namespace:
                self.use_namespace(context.view.namespace)

    def release(self) -> None:
        """Stop holding back GC. The caller has pinned the checkpoint that it will build on."""
        self.store.run(self.catalog.close_session())

    def notify(self, text: str) -> None:
        self.on_notice(text)

    def close(self, should_wait: bool = False) -> None:
        """Disconnect. Unless `should_wait` is set, unfinished tasks are cancelled."""
        try:
            self.submitter.finish_tasks(should_wait)
        finally:
            self.release()
            self.store.close()


_session: Session | None = None
_session_lock = threading.RLock()


def find_session() -> Session | None:
    return _session


def get_session() -> Session:
    """Return this process's session, connecting to the default cluster on first use."""
    with _session_lock:
        try:
            if _session and get_task_context():
                _session.resume()  # An earlier task of this process may have released it.
            return _session or _join_parent_work(start_session())
        except Exception:
            mark_volatile("could not connect to the cluster")
            raise


def start_session(
    directory: str | None = None,
    config: ClusterConfig | None = None,
    *,
    is_deferred: bool = False,
    start_requests: Callable[[Session], object] = lambda session: None,
) -> Session:
    """Replace this process's session. `directory` defaults to the working directory.

    The requests that `start_requests` starts share the round trip of the registration.
    """
    with _session_lock, suspend_tracing():
        close_session()
        session = Session(config or resolve_cluster(), directory or os.getcwd(), is_deferred=True)
        start_requests(session)
        if not is_deferred:
            session.wait_until_open()
        _set_session(session)
        return session


def close_session() -> None:
    """Wait for unfinished tasks, unless an exception is ending the program, and disconnect."""
    if _session:
        try:
            _session.close(should_wait=not hasattr(sys, "last_value"))
        finally:
            _set_session(None)


def connect(cluster_file: str | os.PathLike[str]) -> None:
    """Run this process's tasks on the cluster that `cluster_file` describes."""
    with suspend_tracing():
        config = resolve_cluster(cluster_file)
    if _session and _session.config == config:
        return
    if _session and _session.submitter.is_recording():
        raise InvalidInputError(
            f"A notebook cannot switch to the cluster in {cluster_file}; use --cluster or RECELL_CLUSTER"
        )
    _join_parent_work(start_session(config=config))


def _join_parent_work(session: Session) -> Session:
    """In a process that a cell or task has started, use that work's import and report the tasks to it."""
    if work := find_parent_work(session.config.cluster_id):
        session.submitter.report_to_parent(work)
        session.store.client.is_for_tasks |= not work.cluster_id
        if work.namespace != session.namespace:
            with suspend_tracing():
                session.use_namespace(work.namespace)
    return session


def _set_session(session: Session | None) -> None:
    global _session
    _session, current.source = session, session.submitter if session else None


def _forget_session() -> None:
    global _session_lock
    _session_lock = threading.RLock()
    _set_session(None)


os.register_at_fork(after_in_child=_forget_session)
register_exit_callback(close_session)
