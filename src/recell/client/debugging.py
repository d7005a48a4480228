"""Repeats a failed call in this process under pdb, in a sandbox that discards its changes to files."""

import bdb
import contextlib
import functools
import os
import pdb
import sys
import traceback
from collections.abc import Callable, Iterator, Sequence
from types import TracebackType
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from recell.client.call_handover import CapturedCall
from recell.client.failed_calls import FailedCall
from recell.client.failure_context import FailureContext
from recell.client.programs import create_debug_source
from recell.client.session import Session, start_session
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.process_store import set_process_store_factory
from recell.execution.child.batch_inputs import BatchInputs
from recell.execution.child.channel import LocalContent, RunBatch, TransientCopy, TransientValue
from recell.execution.child.worker_store import WorkerStore
from recell.execution.messages import TaskGroup
from recell.fingerprint.snapshot import load_function
from recell.formats.arguments import Argument, list_stored_contents
from recell.formats.content import Content, ContentStore, Payload
from recell.formats.digest import Buffer, Digest
from recell.formats.errors import ContentMissingError, InvalidInputError
from recell.formats.trace import Sandbox
from recell.tracing.options.error_modes import call_with_error_modes
from recell.tracing.options.tasks import TaskOptions
from recell.tracing.sandbox.tasks import prepare_task
from recell.tracing.tracer import start_tracer
from recell.tracing.view import apply_environment

_HIDDEN_PATH_PREFIXES = (os.path.dirname(os.path.dirname(__file__)) + "/", bdb.__file__)


class _LocalWorkerStore:
    """Stands in for a WorkerStore. Transient values stay in memory, and other content is the cluster's."""

    def __init__(self, store: BlockingStore) -> None:
        self._store = store
        self._transients: dict[Digest, Content] = {}
        self._payloads: dict[Content, Payload] = {}
        self._expects_transients = False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def load_frames(self, content: Content, local: LocalContent) -> list[Buffer]:
        return self.get([content])[0]

    def put(self, payloads: Sequence[Payload]) -> list[Content]:
        if not self._expects_transients:
            return self._store.put(payloads)
        self._expects_transients = False
        contents = [os.urandom(16) for _ in payloads]
        self._payloads |= {
            content: Payload(list(map(bytes, payload.frames)))
            for content, payload in zip(contents, payloads, strict=True)
        }
        return contents

    def put_result_parts(self, payloads: Sequence[Payload]) -> list[Content]:
        return self._store.put(payloads)

    def get(self, contents: Sequence[Content]) -> list[list[Buffer]]:
        """Return frames that a task may modify."""
        stored = iter(self._store.get([item for item in contents if item not in self._payloads]))
        frame_lists = (
            self._payloads[item].frames if item in self._payloads else next(stored) for item in contents
        )
        return [[frames[0], *map(bytearray, frames[1:])] for frames in frame_lists]

    def create_transient_file(self, size: int) -> str:
        """Without a file, the caller passes its values to `put`."""
        self._expects_transients = True
        return ""

    def add_transients(self, values: list[TransientValue]) -> bool:
        self._transients |= {value.digest: value.content for value in values}
        return False

    def get_transients(self, digests: list[Digest]) -> list[TransientCopy | None]:
        return [
            TransientCopy(content=item) if (item := self._transients.get(digest)) else None
            for digest in digests
        ]


def debug_call(call: CapturedCall, failure: FailedCall, stops_at_start: bool) -> bool:
    """Return whether the call succeeded. Otherwise pdb has inspected its exception, or the user has quit."""
    with _enter_sandbox(call) as (session, store):
        FailureContext.repeated_call = failure
        session.submitter.source = create_debug_source(failure.source)
        session.submitter.describe_program = lambda source: failure.program
        try:
            run_call = _prepare_call(call, store)
        except ContentMissingError as error:
            raise ContentMissingError(
                f"An input of {failure.description} is no longer stored: {error}"
            ) from None
        except Exception as error:
            _inspect_exception(error)
            return False
        try:
            if stops_at_start:
                return _StartDebugger().run_call(run_call)
            run_call()
        except (Exception, SystemExit, KeyboardInterrupt) as error:
            _inspect_exception(error)
            return False
    return True


def run_piped_call() -> None:
    """Execute the call on standard input, so that it submits the nested call that is to be debugged."""
    call = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=CapturedCall)
    with _enter_sandbox(call) as (_, store):
        _prepare_call(call, store)()


@contextlib.contextmanager
def _enter_sandbox(call: CapturedCall) -> Iterator[tuple[Session, _LocalWorkerStore]]:
    view = replace(call.view, sandbox=call.view.sandbox or Sandbox(), abandoned_files=())
    tracer = start_tracer()
    try:
        os.chdir(view.working_directory)
    except OSError as error:
        raise InvalidInputError(
            f"Cannot enter the task's directory {view.working_directory}: {error.strerror}"
        ) from None
    session = start_session(view.directory)
    apply_environment(view)
    TaskOptions().adopt_options(view)
    sys.path.insert(0, view.directory)
    store = _LocalWorkerStore(session.store)
    set_process_store_factory(lambda: cast(ContentStore, store))
    with tracer.observe(view, stage_writes=True):
        prepare_task(view, session.store, session.store)
        yield session, store


def _prepare_call(call: CapturedCall, store: _LocalWorkerStore) -> Callable[[], object]:
    """Compute the transient inputs of `call`, and load its function and arguments."""
    for group_index, arguments in call.calls[:-1]:
        _load_call(call.groups[group_index], arguments, store)()
    return _load_call(call.groups[call.calls[-1][0]], call.calls[-1][1], store)


class _StartDebugger(pdb.Pdb):
    """Stops at the first line outside recell."""

    def __init__(self) -> None:
        super().__init__(skip=["recell.*"])

    def run_call(self, function: Callable[[], object]) -> bool:
        """Return False if the user quits."""
        results: list[object] = []
        self.runcall(lambda: results.append(function()))
        return bool(results)


def _load_call(
    group: TaskGroup, arguments: Sequence[Argument], store: _LocalWorkerStore
) -> Callable[[], object]:
    contents = list_stored_contents([group.function, *group.shared_keywords.values(), *arguments])
    batch = RunBatch(b"group", [arguments], dict.fromkeys(contents, LocalContent([])), [0], [])
    inputs = BatchInputs(group, batch, cast(WorkerStore, store))
    function = load_function(inputs.get_function_frames(), group.library_settings).prepare_call()
    if group.view.error_modes:
        function = functools.partial(call_with_error_modes, group.view.error_modes, function)
    values, keywords = inputs.load_arguments(arguments)
    return functools.partial(function, *values, **keywords)


def _inspect_exception(error: BaseException) -> None:
    entry: TracebackType | None = error.__traceback__
    while entry and entry.tb_next and entry.tb_frame.f_code.co_filename.startswith(_HIDDEN_PATH_PREFIXES):
        entry = entry.tb_next
    traceback.print_exception(type(error), error, entry)
    pdb.post_mortem(entry)
