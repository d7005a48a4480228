"""The main loop of a task process: it receives batches, and records each task for the worker."""

import os
import socket
import sys
import time

import msgspec

from recell.cluster.process_store import set_process_store_factory
from recell.execution.child import channel
from recell.execution.child.batch_inputs import BatchInputs
from recell.execution.child.task_runner import TaskRunner
from recell.execution.child.termination import TerminationCheck
from recell.execution.child.thread_pools import threaded_packages
from recell.execution.child.usage_meter import UsageMeter
from recell.execution.child.worker_store import WorkerStore
from recell.execution.messages import TaskGroup
from recell.execution.task_context import set_running_call, set_task_depth
from recell.fingerprint.modules import is_user_module
from recell.formats.content import Content, missing_content_finders
from recell.formats.errors import CorruptDataError
from recell.tracing.hooks.import_files import list_outdated_preloads, list_reconfigured_packages
from recell.tracing.scope import suspend_tracing
from recell.tracing.seccomp.launcher import Supervisor

_BATCH_DECODER = msgspec.msgpack.Decoder(channel.RunBatch)
_CONTENTS_DECODER = msgspec.msgpack.Decoder(dict[Content, channel.LocalContent])
_GROUP_DECODER = msgspec.msgpack.Decoder(TaskGroup)


def serve_batches(
    descriptors: channel.Descriptors, supervisor: Supervisor | None, loaded_modules: str
) -> None:
    """Run batches until the process is not reusable."""
    connection = socket.socket(fileno=descriptors.connection)
    store = WorkerStore(connection)
    set_process_store_factory(lambda: store)
    missing_content_finders.append(store.find_missing)
    meter = UsageMeter()
    runner = TaskRunner(descriptors, supervisor, store)
    module_count = len(sys.modules)
    store.send_message(channel.Started(os.getpid(), loaded_modules))
    while runner.is_reusable:
        batch = _BATCH_DECODER.decode(channel.receive_message(connection))
        for _ in range(batch.content_part_count):
            batch.contents |= _CONTENTS_DECODER.decode(channel.receive_message(connection))
        start_time = time.perf_counter()
        meter.start_batch()
        if batch.devices is not None:
            with suspend_tracing():
                os.environ[channel.DEVICES_VARIABLE] = batch.devices
        if batch.group_data:
            runner.adopt_group(_GROUP_DECODER.decode(batch.group_data))
            runner.is_reusable &= not threaded_packages
        else:
            runner.enter_directory()
        if list_reconfigured_packages():
            packages = list_outdated_preloads() - threaded_packages
            runner.foreign_patches, runner.is_reusable = [*runner.foreign_patches, *sorted(packages)], False
        set_task_depth(batch.depth, batch.source)
        inputs = BatchInputs(runner.group, batch, store)
        last_index = len(batch.argument_lists) - 1
        for index, arguments in enumerate(batch.argument_lists):
            if not runner.is_reusable or not _take_token(descriptors.tokens):
                break
            ancestors = batch.ancestor_lists[index] if batch.depth else ()
            set_running_call(batch.call_ids[index], ancestors, batch.charged_user)
            termination = TerminationCheck()
            record = runner.run_task(inputs, arguments)
            termination.exit_if_affected(has_failed=bool(record.details and record.details.failure))
            runner.is_reusable &= not runner.group.needs_fresh_imports
            record.usage = meter.finish_task(index == last_index or not runner.is_reusable)
            data = channel.encode_message(record)
            if store.detect_modified_input():
                # The process ends without a record, so the task runs again as after any crash.
                raise CorruptDataError("A file in the worker's cache was modified while the task read it")
            while data:
                data = data[os.write(descriptors.spool, data) :]
        new_modules = list(sys.modules)[module_count:] if len(sys.modules) > module_count else []
        module_count = len(sys.modules)
        store.send_message(
            channel.BatchFinished(
                not runner.is_reusable,
                [name for name in new_modules if not is_user_module(name)],
                runner.outdated_variables,
                runner.foreign_patches,
                sorted(threaded_packages),
                max(runner.setup_end_time - start_time, 0.0) if runner.is_reusable else 0.0,
            )
        )


def _take_token(descriptor: int) -> bool:
    try:
        return bool(os.read(descriptor, 1))
    except BlockingIOError:
        return False
