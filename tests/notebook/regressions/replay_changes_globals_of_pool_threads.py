"""After an edit, the threads of a ThreadPoolExecutor see an earlier cell's variables: NameError, or a wrong sum.

Promise: a run gives the result of a fresh run (docs/reruns.md).
Trigger: the edited cell defines the pool's function, which uses a `threading.Lock` of a restored cell. The other
threads raise NameError. With `--thread-start`, in a kernel, nothing uses the lock, but the cell starts a Thread while
the pool works. The threads then use a `scale` that a later cell had overridden. The control has no lock.
Cause: the first read of the lock, or `Thread.start`, replays its cell in the middle of the running one. The replay
swaps the contents of the shared namespace while the pool's other threads keep reading it.
"""

# cases: default --thread-start

import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

STARTS_THREAD = "--thread-start" in sys.argv
SOURCES = [
    "import contextlib, threading, time\nfrom concurrent.futures import ThreadPoolExecutor",
    f"scale = 1\nlock = {'contextlib.nullcontext()' if IS_CONTROL else 'threading.Lock()'}\ntime.sleep(0.4)",
    "scale = 2",
    f"""def convert_value(index):
    time.sleep(0.05)
    if index == {-1 if STARTS_THREAD else 5}:
        with lock:
            pass
    return scale
with ThreadPoolExecutor(4) as pool:
    values = pool.map(convert_value, range(100))
    {"threading.Thread(target=int).start()" if STARTS_THREAD else ""}
    total = sum(values)
del pool, values
print(total + OFFSET)""",
]


def get_results(site):
    original, edited = ([source.replace("OFFSET", offset) for source in SOURCES] for offset in "10")
    expected = site.start_kernel("python3").execute_cells(edited).output
    site.write_notebook(original)
    if site.run_notebook()[0] != "201":
        raise SetupError("the first run failed")
    site.write_notebook(edited)
    if STARTS_THREAD:
        kernel = site.start_kernel()
        kernel.execute_cells(edited[:-1])
        reply = kernel.execute_cell(edited[-1], "cell-4")
        return expected, reply.output + reply.error
    return expected, site.run_notebook()[0]


run_in(JupyterSite, get_results)
