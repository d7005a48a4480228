"""The main loop of a task process."""

import functools
import os
import socket
import sys
import time
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from recell.cluster.process_store import set_process_store_factory
from recell.execution.child import channel
from recell.execution.child.channel import TaskDetails, TaskRecord
from recell.execution.child.failures import describe_failure
from recell.execution.child.file_references import observe_file_references
from recell.execution.child.file_retention import OpenFiles, release_files
from recell.execution.child.libraries import switch_library_view
from recell.execution.child.output import OutputCapture
from recell.execution.child.patching_imports import list_foreign_patches
from recell.execution.child.process_state import (
    ProcessState,
)
from recell.execution.child.random_use import RandomUseDetector
from recell.execution.child.worker_store import WorkerStore, load_frames
from recell.execution.messages import TaskGroup
from recell.execution.task_context import TaskContext, set_task_context
from recell.fingerprint.files import set_file_resolver
from recell.fingerprint.locators import restored_roots
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.snapshot import LoadedFunction, load_function
from recell.fingerprint.values import deserialize, deserialize_inline, serialize_many
from recell.formats.arguments import Argument, Composite, fill_template
from recell.formats.blob import encode_blob
from recell.formats.content import NO_CONTENT, Content, Payload, is_stored
from recell.formats.digest import Buffer
from recell.formats.entry import NONDETERMINISTIC
from recell.formats.errors import ContentMissingError, RecellError
from recell.formats.merkle import build_tree
from recell.tracing.access_log import AccessLog
from recell.tracing.error_modes import call_with_error_modes
from recell.tracing.file_digests import FileDigests
from recell.tracing.file_resolver import ViewFileResolver
from recell.tracing.seccomp.launcher import Supervisor
from recell.tracing.tracer import start_tracer
from recell.tracing.update_gate import UpdateGate
from recell.tracing.view import apply_view

# The worker hashes smaller results, many at a time, while the slot runs the next task.
MIN_HASHED_RESULT_SIZE = 32 * 1024

_BATCH_DECODER = msgspec.msgpack.Decoder(channel.RunBatch)
_GROUP_DECODER = msgspec.msgpack.Decoder(TaskGroup)


class TaskLoop:
    """Runs batches until a task leaves something behind that could affect a later one."""

    _group: TaskGroup
    _state: ProcessState

    def __init__(self, descriptors: channel.Descriptors, supervisor: Supervisor | None) -> None:
        self._descriptors = descriptors
        self._connection = socket.socket(fileno=descriptors.connection)
        self._store = WorkerStore(self._connection)
        self._output = OutputCapture(descriptors.stdout, descriptors.stderr)
        self._tracer = start_tracer(supervisor, UpdateGate(descriptors.updates, os.getpid()))
        self._library_path = list(sys.path)
        self._initial_directory = os.getcwd()
        self._preloaded_module_count = len(sys.modules)
        self._function: LoadedFunction | None = None
        self._contents: dict[Content, channel.LocalContent] = {}
        self._initial_files = OpenFiles()
        self._is_reusable = True
        self._outdated_variables: list[str] = []
        self._foreign_patches: list[str] = []
        self._random_use = RandomUseDetector()
        set_process_store_factory(lambda: self._store)

    def serve_batches(self) -> None:
        self._store.send_message(channel.Started(os.getpid(), frozenset(sys.modules)))
        while self._is_reusable:
            batch = _BATCH_DECODER.decode(channel.receive_message(self._connection))
            self._contents = batch.contents
            start_time = self._setup_end_time = time.perf_counter()
            if batch.group_data:
                self._adopt_group(_GROUP_DECODER.decode(batch.group_data))
            for arguments in batch.argument_lists:
                if not self._is_reusable or not self._take_token():
                    break
                self._write_record(self._run_task(arguments))
            setup_duration = self._setup_end_time - start_time if self._is_reusable else 0.0
            self._store.send_message(
                channel.BatchFinished(
                    not self._is_reusable,
                    self._list_new_libraries(),
                    self._outdated_variables,
                    self._foreign_patches,
                    setup_duration,
                )
            )

    def _adopt_group(self, group: TaskGroup) -> None:
        previous: TaskGroup | None = getattr(self, "_group", None)
        self._group, self._function = group, None
        if previous is None or previous.view != group.view:
            self._outdated_variables = switch_library_view(group.view)
            self._is_reusable = not self._outdated_variables
            os.chdir(self._initial_directory)
            apply_view(group.view)
            sys.path[:] = [group.view.directory, *self._library_path]
            set_file_resolver(ViewFileResolver(group.view, FileDigests(self._store)))
        self._foreign_patches = list_foreign_patches(group.preload_modules)
        self._is_reusable &= not self._foreign_patches
        self._state = ProcessState(group)

    def _run_task(self, arguments: Sequence[Argument]) -> TaskRecord:
        group, tracer = self._group, self._tracer
        record = TaskRecord(NO_CONTENT, [], 0.0, 0, None)
        details = TaskDetails()
        context = TaskContext(
            group.view, self._set_blocked, [], details.observations, details.effects, details.volatile_reasons
        )
        set_task_context(context)
        values: list[Any] = []
        keywords: dict[str, Any] = {}
        serialized: Content | Payload = NO_CONTENT
        is_first_task = self._function is None
        try:
            with tracer.observe(group.view, stage_writes=True):
                if self._function is None:
                    self._function = load_function(self._get_frames(group.function))
                function = self._function.prepare_call()
                if group.view.error_modes:
                    function = functools.partial(call_with_error_modes, group.view.error_modes, function)
                values = list(map(self._load_argument, arguments))
                for name, argument in group.shared_keywords.items():
                    keywords[name] = self._load_argument(argument)
                if names := group.call_keywords:
                    keywords.update(zip(names, values[-len(names) :], strict=True))
                    del values[-len(names) :]
                self._state.begin_call()
                start_time = time.perf_counter()
                value = function(*values, **keywords)
                record.duration = time.perf_counter() - start_time
            if is_first_task:
                self._setup_end_time = start_time
            details.observations += self._state.libraries.observe_task()
            serialized = serialize_many((value,))[0]
            self._save_result(serialized, record)
            for finalize in context.finalizers:
                finalize()
        except BaseException as error:
            self._is_reusable = not isinstance(error, RecellError | MemoryError)
            details.missing_digests = _find_missing_digests(error)
            if not details.missing_digests:
                details.failure = describe_failure(error, values, keywords, self._store)
        details.log = tracer.log
        details.stdout, details.stderr = self._output.take_output()
        if details.log or restored_roots:
            pickles = self._iterate_pickles([group.function, *arguments, *group.shared_keywords.values()])
            observe_file_references(
                details,
                group.view,
                pickles,
                serialized if isinstance(serialized, bytes) else serialized.frames[0],
            )
        if details != _NO_DETAILS:
            record.details = details
        if self._random_use.detect_use():
            record.flags |= NONDETERMINISTIC
        self._state.restore_warning_filters()
        if context.finalizers or self._state.has_changed():
            self._is_reusable = False
        elif details.log and details.log.touched_files:
            value, values, keywords, serialized = None, [], {}, b""  # These may hold open files.
            self._is_reusable = not details.failure and self._release_files(details.log)
        return record

    def _release_files(self, log: AccessLog) -> bool:
        try:
            return release_files(log, self._state.libraries.modules, self._initial_files)
        except Exception:  # A handle failed to close, or a library changed its private interface.
            return False

    def _load_argument(self, argument: Argument) -> Any:
        if isinstance(argument, Composite):
            inputs = list(map(self._load_argument, argument.inputs))
            return fill_template(self._load_argument(argument.template), inputs)
        if is_stored(argument):
            return deserialize(load_frames(self._contents[argument]))
        return deserialize_inline((argument,))[0]

    def _iterate_pickles(self, arguments: Sequence[Argument]) -> Iterator[Buffer]:
        for argument in arguments:
            contents = (
                [argument.template, *argument.inputs] if isinstance(argument, Composite) else [argument]
            )
            yield from (self._get_frames(content)[0] for content in contents)

    def _get_frames(self, content: Content) -> list[Buffer]:
        return load_frames(self._contents[content]) if is_stored(content) else [content[1:]]

    def _save_result(self, serialized: Content | Payload, record: TaskRecord) -> None:
        if isinstance(serialized, bytes):
            record.result = serialized
            return
        size = sum([memoryview(frame).nbytes for frame in serialized.frames])
        if not serialized.links and size < MIN_HASHED_RESULT_SIZE:
            record.frames = list(map(bytes, serialized.frames))
            return
        tree = build_tree(serialized)
        record.result = tree.content
        if len(tree.nodes) > 1:
            self._store.upload_nodes(tree.nodes, wait_until_durable=False)
        else:
            record.blobs = [encode_blob(node) for node in tree.nodes]

    def _take_token(self) -> bool:
        try:
            return bool(os.read(self._descriptors.tokens, 1))
        except BlockingIOError:
            return False

    def _write_record(self, record: TaskRecord) -> None:
        data = channel.encode_message(record)
        while data:
            data = data[os.write(self._descriptors.spool, data) :]

    def _set_blocked(self, is_blocked: bool) -> None:
        self._store.send_message(channel.SetBlocked(is_blocked))

    def _list_new_libraries(self) -> list[str]:
        if self._is_reusable or len(sys.modules) == self._preloaded_module_count:
            return []
        return [
            name for name in list(sys.modules)[self._preloaded_module_count :] if not is_user_module(name)
        ]


_NO_DETAILS = TaskDetails()


def _find_missing_digests(error: BaseException) -> list[bytes]:
    for candidate in (error, error.__cause__):
        if isinstance(candidate, ContentMissingError):
            return list(candidate.digests)
    return []
