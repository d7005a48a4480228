"""In a kernel, each threshold edit executes the upstream Dask tasks that run a program, although it affects none.

`recell run` reuses those tasks after the same edit.
Trigger: delayed calls run a subprocess, and the edited cell computes them. The control restarts the kernel first.
Cause: client/dask/sample_counts.py counted the superseded execution of the same cell as an earlier graph.
"""

import re

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import dask, subprocess",
    "@dask.delayed\ndef convert(index):\n    return int(subprocess.check_output(['echo', str(index)]))",
    "parts = [convert(index) for index in range(3)]",
    "print(sum(dask.compute(*[part > 0 for part in parts])))",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES)
    if IS_CONTROL:
        kernel.stop_kernel()
        kernel = site.start_kernel()
        kernel.execute_cells(SOURCES[:-1])
    reply = kernel.execute_cell(SOURCES[-1].replace("> 0", "> 1"), "cell-4")
    print(reply.status_line)
    return ("1", ["0"]), (reply.output, re.findall(r"dask:convert: (\d+) executed", reply.status_line))


run_in(JupyterSite, get_results)
