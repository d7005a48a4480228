"""How this process sees files and its environment, and what it assumes of them under an import."""

import contextlib
import os
import sys
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError

from msgspec.structs import replace

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.imports import load_import_details
from recell.execution.files.client import ClusterFileWorkers
from recell.execution.task_context import get_task_context
from recell.fingerprint.files import set_file_resolver
from recell.fingerprint.preimport_variables import read_entries
from recell.formats.acceptance import EnvironmentAcceptance
from recell.formats.content import Content, get_size
from recell.formats.entry import SHARED_NAMESPACE
from recell.formats.errors import RecellError
from recell.formats.trace import FileEffect, Observation, View
from recell.tracing.environment.job_variables import apply_job_assignments
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.record_checks import MIN_DELEGATED_RECORD_SIZE, preload_record
from recell.tracing.files.resolver import ViewFileResolver
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.locations.paths import PathMapper
from recell.tracing.observations.assumptions import Assumptions
from recell.tracing.observations.validation import Validator
from recell.tracing.options.configuration import latest_configuration
from recell.tracing.options.error_modes import capture_error_modes
from recell.tracing.options.tasks import capture_options
from recell.tracing.outputs.accounts import capture_account
from recell.tracing.outputs.input_backups import InputBackups
from recell.tracing.scope import state, suspend_tracing
from recell.tracing.view import capture_view


class FileView:
    """Tasks resolve relative paths in `directory`. `namespace` is that of the import in use, if any.

    `uses_legacy_plans` says that the notebook has a cell of 0.3.0 from an import with assumed inputs.
    """

    def __init__(self, store: BlockingStore, directory: str, notify: Callable[[str], None]) -> None:
        self.store, self.directory, self.notify = store, directory, notify
        self.namespace = SHARED_NAMESPACE
        self.assumed_inputs: list[Observation] = []
        self.assumptions = Assumptions()
        self.uses_legacy_plans = False
        self.acceptance: EnvironmentAcceptance | None = None
        self.site_inputs: list[Observation] = []
        # One attribute, because any thread may replace the view and what it was computed from.
        self._cached_view: tuple[View, tuple[object, ...]] = (capture_view(directory), ())
        self.digests = FileDigests(store, ClusterFileWorkers(store))
        self.files = FileSnapshot(self.digests)
        self._install_file_resolver()

    def get_view(self) -> View:
        """Return the present view. It is the same object for as long as nothing changes."""
        with suspend_tracing():
            context = get_task_context()
            options, modes = capture_options(context.view if context else None), capture_error_modes()
            sources = (
                os.getcwd(),
                capture_account(),
                sys.argv[1:],
                dict(vars(os.environ)["_data"]),
                context,
                self.namespace,
                state.abandoned_files,
                self.acceptance,
                options,
                modes,
                dict(latest_configuration),
                state.url_context,
                backups := InputBackups.current,
            )
        cached_view, cached_sources = self._cached_view
        if sources == cached_sources:
            return cached_view
        view = replace(
            capture_view(self.directory), options=options, error_modes=modes, namespace=self.namespace
        )
        if backups:
            view = replace(view, kept_files_directory=backups.shared_directory)
        if self.acceptance:
            view = replace(view, accepted_changes=self.acceptance.changes)
        if context:
            view = replace(
                context.view,
                working_directory=view.working_directory,
                environ=view.environ,
                options=options,
                error_modes=modes,
            )
        view = cached_view if view == cached_view else view
        self._cached_view = (view, sources)
        return view

    def get_last_view(self) -> View:
        """Unlike `get_view`, this does not look for changes."""
        return self._cached_view[0]

    def get_task_view(self) -> View:
        """Return the view of the tasks that are submitted now. Nested ones inherit their variables."""
        view = self.get_view() if get_task_context() else apply_job_assignments(self.get_view())
        return replace(view, environ=view.environ | read_entries) if read_entries else view

    def create_validator(self, view: View | None = None) -> Validator:
        return Validator(view or self.get_view(), self.files, self.assumptions)

    def start_record_preload(self, record: Content) -> None:
        """Call `preload_record` on a thread, if workers will check `record`. A failure only costs time."""

        def preload() -> None:
            with contextlib.suppress(
                OSError, RecellError, CancelledError, RuntimeError
            ):  # The store may close.
                preload_record(ClusterFileWorkers(self.store), record, PathMapper(self.get_last_view()))

        if record and get_size(record) >= MIN_DELEGATED_RECORD_SIZE:
            with suspend_tracing():
                threading.Thread(target=preload, name="recell-record-preload", daemon=True).start()

    def install_effects(
        self, effects: Sequence[FileEffect], view: View | None = None, submission_time: float = 0.0
    ) -> None:
        """Publish the files of work that was reused, or that has just executed after `submission_time`."""
        from recell.client.private_worker import authorize_nested_publication
        from recell.client.replaced_inputs import guard_replaced_inputs
        from recell.tracing.outputs.effects import install_effects

        view = view or self.get_view()
        if get_task_context():
            authorize_nested_publication(view, effects[0].path)
        try:
            with guard_replaced_inputs(effects, view, self.digests):
                backup_paths = install_effects(
                    effects, view, self.store, self.digests, submission_time, self.files
                )
        finally:
            self.files.invalidate(
                filter(None, map(PathMapper(view).to_path, (item.path for item in effects)))
            )
        for path in backup_paths:
            self.notify(f"replaced or deleted {os.path.basename(path)}; its previous content is in {path}")

    def load_import(self, catalog: CatalogClient) -> None:
        """Take on the assumed inputs of the import in use."""
        details = self.store.run(load_import_details(catalog, self.store.contents, self.namespace))
        self.site_inputs = details.site_inputs
        included_subjects = [item.path for item in details.input_files]
        assumptions = Assumptions(details.assumed_inputs, details.layout, included_subjects)
        self.assume_inputs(details.assumed_inputs, assumptions)

    def assume_inputs(self, observations: list[Observation], assumptions: Assumptions) -> None:
        """`observations` are those of `assumptions`."""
        self.assumed_inputs, self.assumptions = observations, assumptions
        state.assumed_entries = self.assumptions.find_assumed_entries(PathMapper(self.get_last_view()))
        self._install_file_resolver()

    def _install_file_resolver(self) -> None:
        if get_task_context() is None:
            set_file_resolver(ViewFileResolver(self.get_last_view(), self.files, self.assumed_inputs))
