"""An interrupted replay counts as complete, so a later cell uses half-built library state and is saved for everyone.

Trigger: after a kernel restart, a quick query seems to hang because the kernel silently replays the cell that filled
the table. The user interrupts it once and runs it again. It counts 3 of 6 rows, and `recell run` restores that answer.
Cause: notebook/replay/replayer.py, `Replayer._replay_cell`, calls `_add_attempt(record)` before the replay, and handles
only ReplayError, not KeyboardInterrupt (or ClusterError).
Extra package: duckdb.
"""

import time

from harness import IS_CONTROL, run_scenario

SOURCES = [
    "import time, duckdb",
    """duckdb.sql('create or replace table years(year int)')
for year in range(6):
    duckdb.sql(f'insert into years values ({year})')
    time.sleep(1.5)""",
    "print(duckdb.sql('select count(*) from years').fetchall()[0][0], 'rows')",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:2])
    kernel.stop_kernel()
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:2])
    request_id = kernel.send_cell(SOURCES[2], "cell-3")
    if not IS_CONTROL:
        time.sleep(4)
        kernel.send_interrupt()
    kernel.receive_reply(request_id)
    reply = kernel.execute_cell(SOURCES[2], "cell-3")
    print("kernel:", reply.output, reply.error, reply.status_line)
    kernel.stop_kernel()
    return "6 rows", site.run_notebook()[0]


run_scenario(get_results)
