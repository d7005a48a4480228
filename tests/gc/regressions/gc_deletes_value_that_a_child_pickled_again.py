"""`gc` deleted a value that a committed cell's forked child had copied from another notebook's pickle into its own.

--control does the same in the cell's own process.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

WRITE_SOURCE = """
import os, pathlib, pickle, recell
pathlib.Path("source.pkl").write_bytes(pickle.dumps(recell.put(os.urandom(5000))))
"""
DEFINITION = """
import multiprocessing, pathlib, pickle, recell
def write_catalog():
    ref = pickle.loads(pathlib.Path("source.pkl").read_bytes())
    pathlib.Path("catalog.pkl").write_bytes(pickle.dumps({"field": ref}))
def call_in_child(function):
    process = multiprocessing.get_context("fork").Process(target=function)
    process.start()
    process.join()
"""
READ_CATALOG = "import pickle; print(len(pickle.load(open('catalog.pkl', 'rb'))['field'].result()))"


def check_retention(workspace):
    workspace.write_notebook("source.ipynb", [WRITE_SOURCE])
    workspace.write_notebook(
        "catalog.ipynb", [DEFINITION, "write_catalog()" if IS_CONTROL else "call_in_child(write_catalog)"]
    )
    for name in ("source", "catalog"):
        workspace.require_command("run", f"{name}.ipynb", "--name", name)
    workspace.require_command("delete", "source")
    workspace.require_command("gc", "--keep-unused", "0s")
    status = workspace.run_with_report("catalog.ipynb", "--name", "catalog").cells[1]["status"]
    output = workspace.run_python("-c", READ_CATALOG).get_summary()
    return "5000, or a cell that is not restored", (status, output), output == "5000" or status != "restored"


run_in(Workspace, check_retention)
