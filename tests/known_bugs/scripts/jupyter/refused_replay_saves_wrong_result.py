"""A kernel that omitted a replay saves its results as if the replay had happened, and others restore them.

Promise: BRIEF-3: no stale answer is served.
Trigger: a kernel restores a cell that inserts a file's value into DuckDB. The file gets a typo, and the cell
fails. The user corrects the file and queries the table. `recell run` then restores the sum of an empty table.
Cause: `Replayer.skip_replay`, and `_replay_cell` after a refusal, add the execution to the process's library
versions. Nothing keeps later cells from being saved under a lineage that contains it.

`--colleague`: the file gets another valid value, and no cell fails. A second kernel, which executed the first
insert itself, runs the cell again and restores a sum without its first row.

Control: the kernel executes the insert itself, under another source, instead of restoring it.
"""

import sys

from harness import IS_CONTROL, SetupError, run_scenario, wait_until

SOURCES = [
    "import duckdb",
    "duckdb.execute('create table levels(level int)');",
    "level = int(open('level.txt').read())\nduckdb.execute(f'insert into levels values ({level})');",
    "print(duckdb.sql('select sum(level) from levels').fetchall()[0][0])",
]


def get_results(site):
    site.write_file("level.txt", "5")
    site.write_notebook(SOURCES)
    first_kernel = site.start_kernel()
    first_kernel.execute_cells(SOURCES[:3])
    wait_until(lambda: site.evaluate_in_checkpoint("checkpoint['level']") == "5")
    kernel = site.start_kernel()
    insert = SOURCES[2] + "\nis_control = True" * IS_CONTROL
    if ("restored" in kernel.execute_cells([*SOURCES[:2], insert]).status_line) == IS_CONTROL:
        raise SetupError("cell 3 has an unexpected status")
    has_colleague = "--colleague" in sys.argv
    site.write_file("level.txt", "7" if has_colleague else "5,5")
    kernel.execute_cell(insert, "cell-3")
    if not has_colleague:
        site.write_file("level.txt", "5")
    kernel.execute_cell(SOURCES[3], "cell-4")
    kernel.stop_kernel()
    if has_colleague:
        return "12", first_kernel.execute_cells(SOURCES[2:], first_index=3).output
    return "5", site.run_notebook()[0]


run_scenario(get_results)
