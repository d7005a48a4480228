"""Captures a task's function and options at submit time."""

from collections.abc import Callable
from typing import Any, Protocol

import msgspec

from recell.client.batch import TaskDefinition
from recell.client.capture import Capture, record_locators
from recell.client.file_view import FileView
from recell.cluster.catalog_client import CatalogClient
from recell.execution.messages import TaskGroup
from recell.fingerprint.edited_packages import hash_environment_edits
from recell.fingerprint.environment import get_environment, get_worker_environment, join_distribution_names
from recell.fingerprint.private_frames import split_function_payload
from recell.fingerprint.snapshot import FunctionSnapshot, snapshot_function
from recell.formats.digest import hash_parts
from recell.formats.errors import SerializationError
from recell.formats.merkle import ContentTree
from recell.formats.resources import Resources
from recell.tracing.environment.variables import is_session_variable
from recell.tracing.locations.path_literals import source_paths
from recell.tracing.scope import suspend_tracing
from recell.tracing.view import hash_settings


class TaskSpecification(Protocol):
    """The attributes of a Task that its definition depends on."""

    function: Callable[..., Any]
    name: str
    retries: int
    timeout: float | None
    version: str
    cache: bool
    resources: Resources | None


class CapturedDefinition(msgspec.Struct, frozen=True):
    """`trees` are the blobs of the function that may not be uploaded yet.

    `definition` holds for as long as the function has this `snapshot` and the `settings` are equal.
    """

    definition: TaskDefinition
    trees: list[ContentTree]
    snapshot: FunctionSnapshot
    settings: tuple[object, ...]

    def include_whole_globals(self) -> TaskDefinition:
        """Return `definition` with an identity that also covers the entries that the function omits."""
        identity = hash_parts(self.definition.identity, self.snapshot.digest)
        group = msgspec.structs.replace(self.definition.group, globals_digest=b"")
        return msgspec.structs.replace(self.definition, identity=identity, group=group)


class DefinitionCache:
    """The last definition of each task name."""

    def __init__(
        self, file_view: FileView, catalog: CatalogClient, before_capture: Callable[[], None]
    ) -> None:
        self._before_capture = before_capture
        self._file_view, self._catalog = file_view, catalog
        self._definitions: dict[str, CapturedDefinition] = {}

    def clear(self) -> None:
        self._definitions.clear()

    def capture_definition(self, task: TaskSpecification) -> CapturedDefinition:
        """Return the same object as the last call for `task.name` if nothing has changed.

        A loop of submits then shares one group, and copies and uploads the function's globals once. They are
        still hashed on every call.
        """
        self._before_capture()
        view = self._file_view.get_task_view()
        previous = self._definitions.get(task.name)
        try:
            with suspend_tracing():
                snapshot = snapshot_function(
                    task.function,
                    previous.snapshot if previous else None,
                    source_paths.get_portable_roots(view),
                )
        except SerializationError as error:
            raise SerializationError(f"A value that {task.name} uses: {error}") from None
        record_locators(snapshot.locators)
        if previous is None or previous.snapshot is not snapshot:
            view = (
                self._file_view.get_task_view()
            )  # Loading the globals may have imported a library that has options.
        # An upload is protected from GC only for the registration that made it.
        settings: tuple[object, ...] = (view, task.version, task.retries, task.timeout, task.cache)
        requirements = get_environment(snapshot.modules)
        settings += (task.resources, self._catalog.session, requirements, join_distribution_names())
        if previous and previous.snapshot is snapshot and previous.settings == settings:
            return previous
        capture = Capture(self._file_view.store)
        private_part, payload = split_function_payload(snapshot.payload)
        group = TaskGroup(
            task.name,
            capture.capture_payloads([payload])[0],
            view,
            snapshot.environment,
            snapshot.modules,
            retries=task.retries,
            timeout=task.timeout,
            resources=task.resources,
            cache=task.cache and not view.sandbox,
            library_edits=hash_environment_edits(tuple(requirements)),
            installed_distributions=join_distribution_names(),
            private_function_part=private_part,
            library_settings=snapshot.settings,
            needs_fresh_imports=not all(map(is_session_variable, snapshot.assigned_variables)),
            globals_digest=snapshot.digest if snapshot.partial_globals else b"",
        )
        options = (task.version.encode(), hash_settings(view))
        identity, legacy_identity = hash_parts(snapshot.identity, *options), b""
        with suspend_tracing():
            worker_versions = get_worker_environment(snapshot.modules)
            if self._file_view.assumptions and group.cache:
                legacy_identity = hash_parts(snapshot.compute_legacy_identity(), *options)
        definition = TaskDefinition(identity, group, snapshot.components, worker_versions, legacy_identity)
        captured = CapturedDefinition(definition, capture.trees, snapshot, settings)
        self._definitions[task.name] = captured
        return captured
