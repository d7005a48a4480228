"""`gc` deletes the result of a task that a widget callback submitted, although a variable holds its Ref.

Promise: docs/storage.md (GC keeps the "live Refs" of an idle kernel).
Trigger: within 30 s of the last cell, a callback submits a task that finishes after those 30 s. Then another user runs
`gc --keep-unused 0s`, and the next cell reads the Ref.
Cause: a callback does not stop the idle timer. `KernelCheckpoints._release_session` pins only finished results, and
closes the session while tasks are pending, so nothing protects their results.
Control: the task finishes at once.
"""

import time

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import run_in

SOURCES = [
    """import os, time, ipywidgets, recell
@recell.task
def draw_sample(index):
    while not os.path.exists("ignored/released"):  # Stands for a long computation.
        time.sleep(0.1)
    sample = os.urandom(8).hex()
    with open("ignored/samples", "a") as file:
        file.write(sample)
    return sample * 1000""",
    """refs, slider = [], ipywidgets.IntSlider()
slider.observe(lambda change: refs.append(draw_sample.submit(change["new"])), "value")""",
]


def get_results(site):
    directory = site.directory / "ignored"
    directory.mkdir()
    site.write_notebook(SOURCES)
    kernel = site.start_kernel(RECELL_IGNORE_PATHS=str(directory))
    kernel.move_slider(kernel.execute_cells(SOURCES), 1)
    if IS_CONTROL:
        (directory / "released").touch()
    time.sleep(35)
    (directory / "released").touch()
    require_within((directory / "samples").exists, site.timeout)
    time.sleep(3)
    expected = (directory / "samples").read_text()
    print(site.run_process("recell", "gc", "--keep-unused", "0s").stdout)
    reply = kernel.execute_cell("print(refs[0].result()[:16])")
    return expected, reply.error or reply.output


run_in(JupyterSite, get_results)
