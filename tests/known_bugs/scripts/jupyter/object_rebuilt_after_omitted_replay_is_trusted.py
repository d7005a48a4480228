"""An object that is rebuilt after an omitted replay has other data, and its reader is saved for all runs.

Promise: BRIEF-3: no stale answer is served.
Trigger: a kernel restores a cell that inserts a file's value into DuckDB, and one that makes a generator of the
rows. The file gets a typo, so the reader of the generator is refused. The user corrects the file and runs the
reader again. `recell run` then restores the sum of no rows.
Cause: `Replayer.list_volatile_reasons` checks only the settings that the executed cell reads. The replay of the
generator's cell follows the omitted one, and the reader does not use DuckDB itself.
Control: the file does not change.
"""

# requires: duckdb

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import duckdb",
    "duckdb.execute('create table levels(level int)');",
    "level = int(open('level.txt').read())\nduckdb.execute(f'insert into levels values ({level})');",
    "levels = (row[0] for row in duckdb.execute('select level from levels').fetchall())",
    "print(sum(levels))",
]


def get_results(site):
    site.write_file("level.txt", "5")
    site.write_notebook(SOURCES[:4])
    site.run_notebook()
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    if "restored" not in (status_line := kernel.execute_cells(SOURCES[:4]).status_line):
        raise SetupError(f"cell 4 has status_line={status_line!r}")
    if not IS_CONTROL:
        site.write_file("level.txt", "5,5")
        print(kernel.execute_cell(SOURCES[4], "cell-5").status_line)
        site.write_file("level.txt", "5")
    print(kernel.execute_cell(SOURCES[4], "cell-5").status_line)
    kernel.stop_kernel()
    return "5", site.run_notebook()[0]


run_in(JupyterSite, get_results)
