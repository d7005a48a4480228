"""A function that the running cell defines reads an unsaved object, and the replay in mid-call damages the result.

Promise: a run gives the results and files of a fresh run (docs/reruns.md; ).
Trigger: the function opens a file for writing, and then queries a connection whose cell had read that file. A kernel
refuses the replay, and the file stays empty. With `--thread`, a pool thread reads that cell's lock: the connection is
rebuilt in that thread and raises ProgrammingError in the main one. With `--assignment`, the main thread assigns a
global during that replay, and the old value is saved. The control also names `connection` outside the function.
Cause: the reads of function bodies in the running cell are not predicted, so the replay starts at the first read, in
whichever thread makes it. It then puts back the namespace as it was when the replay began.
"""

# cases: default --assignment --thread

import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SETUP = """import pathlib, sqlite3, threading, time
from concurrent.futures import ThreadPoolExecutor
lock, connection = threading.Lock(), sqlite3.connect(':memory:')
connection.execute('create table stations as select ? as name', [pathlib.Path('stations.txt').read_text()])
time.sleep(0.6)"""
EXPORT = """def export_stations():
    with open('stations.txt', 'w') as file:
        file.write(connection.execute('select upper(name) from stations').fetchone()[0])
export_stations()"""
CELLS = {
    "--thread": """def double_value(value):
    with lock:
        return 2 * value
def count_rows():
    with ThreadPoolExecutor(1) as pool:
        pool.submit(double_value, 1).result()
    return connection.execute('select count(*) from stations').fetchone()
print(count_rows())""",
    "--assignment": """def test_lock():
    return lock.locked()
def set_threshold(sleep):
    global threshold
    with ThreadPoolExecutor(1) as pool:
        pool.submit(test_lock)
        sleep(0.4)
        threshold = 32
threshold = 30
set_threshold(time.sleep)
print(threshold)""",
}
CELL = next((source for option, source in CELLS.items() if option in sys.argv), EXPORT)
SOURCES = [SETUP, "connection\n" * IS_CONTROL + CELL]


def get_results(site):
    path = site.directory / "stations.txt"
    path.write_text("bern")
    expected = site.start_kernel("python3").execute_cells(SOURCES).output, path.read_text()
    path.write_text("bern")
    site.write_notebook(SOURCES[:1])
    if site.run_notebook()[1] != ["executed"]:
        raise SetupError("the first run failed")
    site.write_notebook(SOURCES)
    if CELL is EXPORT:
        kernel = site.start_kernel()
        kernel.execute_cells(SOURCES[:1])
        reply = kernel.execute_cell(SOURCES[1], "cell-2")
        return expected, (reply.output + reply.error, path.read_text())
    return expected, (site.run_notebook()[0][-300:], path.read_text())


run_in(JupyterSite, get_results)
