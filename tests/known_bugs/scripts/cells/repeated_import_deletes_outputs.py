"""The repeated import of a restored cell's local module changes the real files after later cells were restored.

A module that empties the output directory or starts a table when it is imported does so again just before the
first edited cell executes. The files of the restored cells in between are then gone, without a notice or a
backup, and the run exits with 0. The edited cell computes from the damaged files.

Trigger: edit the last cell.
Cause: notebook/runtime.py `Runtime.synchronize_process` repeats the imports of restored cells through
libraries/deferred_imports.py `DeferredImports._import_module`, outside replay/files.py `isolate_files`.
Control: the module's statements are in the first cell.
"""

import sys

from harness import Run, check_scenarios

CLEAR_DIRECTORY = "import os, shutil\nshutil.rmtree('output', ignore_errors=True)\nos.makedirs('output')"
START_TABLE = "import pathlib\npathlib.Path('output/table.csv').write_text('mean\\n');"


def build_steps(module_source: str, second_cell: str, result: str) -> list[str | Run]:
    first_cell = module_source if "--control" in sys.argv else "import os, workspace"
    return [
        f"mkdir output; cat > workspace.py <<'END'\n{module_source}\nEND",
        Run([first_cell, second_cell, f"print({result})"]),
        Run([first_cell, second_cell, f"print('result', {result})"]),
    ]


write_row = "with open('output/table.csv', {!r}) as file:\n    print(14.2, file=file)".format
check_scenarios(
    {
        "directory": build_steps(CLEAR_DIRECTORY, write_row("w"), "os.listdir('output')"),
        "table": build_steps(START_TABLE, write_row("a"), "open('output/table.csv').read().split()"),
    }
)
