"""A restored cell loses `dask.config.set(scheduler=...)`, so an edited later cell gives another answer.

Promises: BRIEF-3, BRIEF-11.
Trigger: a cell selects Dask's synchronous or threaded scheduler, and a later cell is edited.
Effect: that cell's graph runs on the workers, without a notice. Beside a `Client`, its changes to notebook variables
  are lost, and so is a seed. With --without-client, it lacks the kernel's standard library settings.
  Editing the scheduler's name executes no later cell either.
Cause: libraries/option_stores.py has `scheduler` in the `ignored_pattern` of dask.config. That keeps it from tasks,
  but also from the cell's record, and nothing replays the cell.
--control runs only the edited notebook.
"""

import sys

from harness import IS_CONTROL, get_last_line, run_scenario, write_notebook

CELLS = [
    "import dask\nfrom dask.distributed import Client\nclient = Client()",
    "dask.config.set(scheduler='synchronous');",
    "years = []\ndef process_year(year):\n    years.append(year)\n"
    "dask.compute(*map(dask.delayed(process_year), [1990, 1991]))\nprint(sorted(years))",
]
EXPECTED = "[1990, 1991]"
if "--without-client" in sys.argv:
    CELLS = [
        "import calendar, dask\ndask.config.set(scheduler='threads');",
        "calendar.setfirstweekday(6)\nprint(dask.delayed(lambda: calendar.monthcalendar(2020, 1)[0])().compute())",
    ]
    EXPECTED = "[0, 0, 0, 1, 2, 3, 4]"


def check_edit(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    path = cluster.notebook_directory / "analysis.ipynb"
    if not IS_CONTROL:
        write_notebook(path, CELLS)
        cluster.require_command("run", path)
    write_notebook(path, [*CELLS[:-1], f"{CELLS[-1]}\nis_edited = True"])
    return EXPECTED, get_last_line(cluster.require_command("run", path))


run_scenario(check_edit)
