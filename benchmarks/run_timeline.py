"""Runs the `recell` command, then prints the main thread's wall time in each stage as one line of JSON.

python -P benchmarks/run_timeline.py run NOTEBOOK

A stage's time excludes the stages nested in it. The interpreter's start and exit are not included.
`overlapping` has times that lie within the stages: the I/O thread's CPU time, and idle time.
"""

import collections
import functools
import json
import threading
import time

from recell.__main__ import main
from recell.libraries.import_hooks import call_after_import

STAGES = {
    "notebook.checkpoints:start_notebook_session": "connect",
    "notebook.runner:NotebookRunner.__init__": "connect",
    "notebook.runner:NotebookRunner.run_cells": "cell_lookup",
    "notebook.runner:NotebookRunner._shell.func": "shell_start",
    "notebook.pipeline:CellPipeline.recorder.func": "shell_start",
    "notebook.cell_sequence:CellSequence.restore_cell": "cell_lookup",
    "notebook.cell_sequence:CellSequence.explain_miss": "cell_lookup",
    "notebook.cell_index:CellIndex.prefetch_read_sets": "cell_lookup",
    "notebook.cell_index:CellIndex.find_changed_inputs": "input_validation",
    "notebook.cell_recorder:CellRecorder.begin_cell": "load_variables",
    "notebook.variables.live_variables:LiveVariables.load_variables": "load_variables",
    "notebook.libraries.deferred_imports:DeferredImports._import_module": "library_imports",
    "notebook.libraries.deferred_imports:DeferredImports._execute_module": "library_imports",
    "notebook.runner:NotebookRunner._run_source": "cell_code",
    "client.task:Task.map": "fingerprint_tasks",
    "notebook.cell_recorder:CellRecorder.stop_cell": "wait_for_tasks",
    "client.refs:RefList.result": "fetch_results",
    "notebook.cell_execution:CellExecution.capture_cell": "capture_state",
    "notebook.cell_recorder:CellRecorder.capture_cell": "save_cells",
    "notebook.cell_recorder:CellRecorder.build_cell": "save_cells",
    "notebook.cell_sequence:CellSequence.store_cell": "save_cells",
    "notebook.cell_recorder:CellRecorder.append_cell": "save_cells",
    "notebook.runner:NotebookRunner._commit_checkpoint": "commit",
}

seconds_by_stage: collections.Counter[str] = collections.Counter()
_stack = ["start_up"]
_start_time = _switch_time = time.perf_counter()
_initial_cpu_seconds = time.thread_time()


def _charge_current_stage() -> None:
    global _switch_time
    previous_time, _switch_time = _switch_time, time.perf_counter()
    seconds_by_stage[_stack[-1]] += _switch_time - previous_time


def _instrument_function(qualified_name: str, stage: str, module: object) -> None:
    *owner_names, name = qualified_name.split(".")
    owner = functools.reduce(getattr, owner_names, module)
    original = getattr(owner, name)

    def call_function(*arguments, **keywords):
        if threading.current_thread() is not threading.main_thread():
            return original(*arguments, **keywords)
        _charge_current_stage()
        _stack.append(stage)
        try:
            return original(*arguments, **keywords)
        finally:
            _charge_current_stage()
            _stack.pop()

    # recell tells its own frames from those of user code by their file.
    call_function.__code__ = call_function.__code__.replace(co_filename=module.__file__)
    setattr(owner, name, call_function)


def take_durations() -> dict[str, float]:
    """Return the seconds in each stage since the last call."""
    _charge_current_stage()
    return {stage: seconds_by_stage.pop(stage) for stage in list(seconds_by_stage)}


def instrument_stages(stages: dict[str, str]) -> None:
    for target, stage in stages.items():
        module_name, _, qualified_name = target.partition(":")
        call_after_import(
            f"recell.{module_name}", functools.partial(_instrument_function, qualified_name, stage)
        )


def _print_timeline() -> None:
    """Called before the session closes, while the threads still exist."""
    cpu_seconds = {
        thread.name: time.clock_gettime(time.pthread_getcpuclockid(thread.ident))
        for thread in threading.enumerate()
    }
    idle_seconds = time.perf_counter() - _start_time - sum(cpu_seconds.values()) + _initial_cpu_seconds
    overlapping = {"io_thread": cpu_seconds["recell-loop"], "idle": idle_seconds}
    print(json.dumps({"stages": seconds_by_stage, "overlapping": overlapping}))


def _restart_clock(module: object) -> None:
    """A fork of a preload server has not waited for the server's imports."""
    reset_module_state = module.reset_module_state

    def reset_state() -> None:
        global _start_time, _switch_time, _initial_cpu_seconds
        reset_module_state()
        seconds_by_stage.clear()
        _start_time, _switch_time, _initial_cpu_seconds = time.perf_counter(), time.perf_counter(), 0.0

    module.reset_module_state = reset_state


def _report_after_run(module: object) -> None:
    run_cells = module.NotebookRunner.run_cells
    module.NotebookRunner.run_cells = lambda runner: (run_cells(runner), _print_timeline())[0]


if __name__ == "__main__":
    instrument_stages(STAGES)
    call_after_import("recell.notebook.runner", _report_after_run)
    call_after_import("recell.notebook.preloading.inheritance", _restart_clock)
    main()
