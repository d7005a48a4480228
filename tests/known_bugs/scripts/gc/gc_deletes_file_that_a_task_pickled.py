"""`gc` deletes a `recell.File` or `put` value that a task of a committed checkpoint received and pickled.

Symptom: a cell passes a `recell.File` to a task, which pickles it into its output file. After `gc`, a new cell that loads the
  pickle and opens the File fails with ContentMissingError. Running the notebook again does not help: the task is restored
  with its dangling pickle. With --compressed, the task returns a compressed pickle. With --global, it pickles a global
  dictionary that holds a `put` value. (A Ref from `load_checkpoint` that a cell pickles is lost in the same way, once the other
  notebook is deleted.)
Trigger: plain use. The value was created in the cell and pickled in the task, and no variable keeps it. The script passes
  `--keep-unused 0s` instead of waiting 14 days.
Cause (verified: the script passes without these two conditions): client/file.py, `File.__reduce__`, retains only a File that has a `_source_path`, assuming that "a
  restored File stays with the work that created it". client/refs.py, `_retain_put_values`, likewise retains only a column
  named PUT_NAME. In the task both are restored objects, and the cell retains nothing, because recell's own serializer
  pickled them and GC does not keep a task's arguments or globals.
--control creates the value inside the task.
"""

# cases: default --compressed --global

import os
import sys

from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

IS_GLOBAL, IS_COMPRESSED = "--global" in sys.argv, "--compressed" in sys.argv
CREATE_VALUE = 'recell.put(pathlib.Path("mask.bin").read_bytes())' if IS_GLOBAL else 'recell.File("mask.bin")'
SAVE_MODEL = "return zlib.compress(data)" if IS_COMPRESSED else 'pathlib.Path("model.pkl").write_bytes(data)'
LOAD_MODEL = "zlib.decompress(packed)" if IS_COMPRESSED else 'pathlib.Path("model.pkl").read_bytes()'
CELLS = [
    "import pathlib, pickle, zlib, recell",
    f"""
def run_fit():
    settings = {{"mask": {CREATE_VALUE}}}

    @recell.task
    def fit_model({"" if IS_GLOBAL else "settings"}):
        data = pickle.dumps({{"mask": {CREATE_VALUE if IS_CONTROL else 'settings["mask"]'}, "slope": 0.5}})
        {SAVE_MODEL}

    return fit_model.submit({"" if IS_GLOBAL else "settings"}).result()
""",
    "packed = run_fit()",
]
READ_CELL = f"""
mask = pickle.loads({LOAD_MODEL})["mask"]
print(len({"mask.result()" if IS_GLOBAL else "pathlib.Path(mask).read_bytes()"}))
"""


def check_collection(workspace):
    (workspace.directory / "mask.bin").write_bytes(os.urandom(50_000))
    write_notebook(workspace.directory / "fit.ipynb", CELLS)
    workspace.require_command("run", "fit.ipynb")
    workspace.require_command("gc", "--keep-unused", "0s")
    write_notebook(workspace.directory / "fit.ipynb", [*CELLS, READ_CELL])
    results = [workspace.run_command("run", "fit.ipynb") for _ in range(2)]
    require_condition(
        not results[0].returncode or "ContentMissingError" in results[0].stderr, "another error"
    )
    return ["50000"] * 2, [
        "ContentMissingError" if item.returncode else item.get_summary() for item in results
    ]


run_in(Workspace, check_collection)
