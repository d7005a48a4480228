"""Runs a Jupyter kernel whose replies have `seconds_by_stage`, the main thread's wall time in each stage.

python -P benchmarks/kernel_timeline.py MODULE -f CONNECTION_FILE

`kernel_overhead --timeline` starts it. A stage's time excludes the stages nested in it.
"""

import functools
import importlib
import runpy
import sys
from pathlib import Path

KERNEL_CLASSES = {
    "ipykernel_launcher": ("ipykernel.ipkernel", "IPythonKernel"),
    "recell.notebook.jupyter": ("recell.notebook.jupyter.kernel", "RecellKernel"),
}
STAGES = {
    "notebook.jupyter.kernel:RecellKernel.get_interactive_engine": "engine_start",
    "notebook.jupyter.interactive_engine:InteractiveEngine.begin_request": "lookup",
    "notebook.cell_recorder:CellRecorder.begin_cell": "begin",
    "notebook.jupyter.interactive_engine:InteractiveEngine.enter_idle_state": "idle_state",
    "notebook.jupyter.interactive_engine:InteractiveEngine.finish_request": "capture",
    "notebook.cell_recorder:CellRecorder.stop_cell": "stop",
    "tracing.library_state.watch:LibraryWatch.add_packages": "library_state",
    "tracing.library_state.watch:LibraryWatch.find_changes": "library_state",
    "notebook.libraries.cell_libraries:CellLibraries._find_library_usage": "library_versions",
    "notebook.libraries.cell_libraries:CellLibraries.add_observations": "library_versions",
    "fingerprint.variables:serialize_variables": "serialize",
    "formats.merkle:build_tree": "hash_values",
    "fingerprint.adapters.xarray_cache:CachedData.__init__": "lazy_arrays",
    "tracing.files.digests:FileDigests.get_versions": "hash_files",
    "tracing.outputs.effects:save_effects": "save_files",
    "notebook.cell_sequence:CellSequence.store_cell": "save_cell",
}


def main():
    timeline = runpy.run_path(str(Path(__file__).with_name("run_timeline.py")))
    timeline["instrument_stages"](STAGES)
    kernel_module = sys.argv.pop(1)
    module_name, class_name = KERNEL_CLASSES[kernel_module]
    kernel_class = getattr(importlib.import_module(module_name), class_name)
    original = kernel_class.do_execute

    @functools.wraps(original)
    async def execute_cell(*arguments, **options):
        timeline["take_durations"]()
        reply = await original(*arguments, **options)
        durations = timeline["take_durations"]()
        return reply | {"seconds_by_stage": {"cell_code": durations.pop("start_up"), **durations}}

    kernel_class.do_execute = execute_cell
    runpy.run_module(kernel_module, run_name="__main__")


if __name__ == "__main__":
    main()
