"""Runs the `recell` command, and writes the spans of its cell process to spans.json in RECELL_HOME.

python -P benchmarks/run_spans.py run NOTEBOOK

A span is a call of one of FUNCTIONS, a request, a handshake or a garbage collection: its Unix start and
end times, its name, and the CPU seconds of its thread. The last one has those of the process.
"""

import functools
import gc
import json
import os
import posix
import time

from recell.__main__ import main
from recell.libraries.import_hooks import call_after_import

FUNCTIONS = (
    "notebook.runner:NotebookRunner.__init__",
    "notebook.runner:NotebookRunner._run_next_cell",
    "notebook.runner:NotebookRunner._import_for_new_cells",
    "notebook.runner:NotebookRunner._shell.func",
    "notebook.runner:NotebookRunner._run_source",
    "notebook.runner:NotebookRunner._commit_checkpoint",
    "notebook.cell_sequence:CellSequence.restore_cell",
    "notebook.cell_sequence:CellSequence.store_cell",
    "notebook.cell_index:CellIndex._find_changes",
    "notebook.cell_recorder:CellRecorder.begin_cell",
    "notebook.cell_recorder:CellRecorder.stop_cell",
    "notebook.cell_recorder:CellRecorder.capture_cell",
    "notebook.cell_recorder:CellRecorder.build_cell",
    "notebook.variables.live_variables:LiveVariables.load_variables",
    "client.task:Task.map",
    "client.refs:RefList.result",
    "tracing.files.snapshot:FileSnapshot._check_shared_record",
    "tracing.files.snapshot:FileSnapshot._check_paths",
)
COROUTINES = ("rpc.connection:Connection.call", "rpc.pool:ConnectionPool._open_connection")

_spans: list[tuple[float, float, str, float]] = []


def _instrument_function(target: str, module: object) -> None:
    *owner_names, name = target.partition(":")[2].split(".")
    owner = functools.reduce(getattr, owner_names, module)
    original, label = getattr(owner, name), target.partition(":")[2]

    def call_function(*arguments, **keywords):
        start_time, cpu_seconds = time.time(), time.thread_time()
        try:
            return original(*arguments, **keywords)
        finally:
            _spans.append((start_time, time.time(), label, time.thread_time() - cpu_seconds))

    async def call_coroutine(instance, *arguments, **keywords):
        start_time, method_name = time.time(), getattr(arguments[0], "name", "handshake")
        if method_name == "store.forward_request":
            method_name = arguments[1][1]
        try:
            return await original(instance, *arguments, **keywords)
        finally:
            _spans.append((start_time, time.time(), f"> {method_name}", 0.0))

    replacement = call_coroutine if target in COROUTINES else call_function
    # recell tells its own frames from those of user code by their file.
    replacement.__code__ = replacement.__code__.replace(co_filename=module.__file__)
    setattr(owner, name, replacement)


def _record_collection(phase: str, details: dict[str, int], start_times: list[float] = []) -> None:  # noqa: B006
    if phase == "start":
        start_times[:] = time.time(), time.thread_time()
    elif (cpu_seconds := time.thread_time() - start_times[1]) > 0.002:
        _spans.append((start_times[0], time.time(), f"collection {details['generation']}", cpu_seconds))


def _write_spans_at_end(module: object) -> None:
    end_run = module.ControllerConnection.end_run

    def write_spans(connection: object, event: object) -> None:
        _spans.append((time.time(), time.time(), "end", time.process_time()))
        descriptor = posix.open(f"{os.environ['RECELL_HOME']}/spans.json", os.O_WRONLY | os.O_CREAT)
        posix.write(descriptor, json.dumps(_spans).encode())
        posix.close(descriptor)
        end_run(connection, event)

    module.ControllerConnection.end_run = write_spans


if __name__ == "__main__":
    for item in (*FUNCTIONS, *COROUTINES):
        call_after_import(f"recell.{item.partition(':')[0]}", functools.partial(_instrument_function, item))
    call_after_import("recell.notebook.cell_process", _write_spans_at_end)
    gc.callbacks.append(_record_collection)
    main()
