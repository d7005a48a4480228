"""A restored `tempfile.mkdtemp()` returns the directory of an earlier run, with that run's files.

Trigger: cell 1 is `scratch = tempfile.mkdtemp()`, cell 2 writes one file per year there, and cell 3 sums the
  directory's files. The user removes a year from cell 2 and runs again.
Effect: the sum still includes the removed year, without a notice. Every fresh run starts with an empty directory.
  With --colleague, another Unix account runs the edited copy. `recell run` then ends in an internal PermissionError
  or a failed cell, because the directory belongs to the author and has mode 0700.
Cause: notebook/temporary_directories.py claims and empties only the directory of a `TemporaryDirectory` object. The
  exclusive `mkdir` of `mkdtemp` is an ordinary effect, whose restore accepts any existing directory. Related to
  cells/restored_mkdir_overwrites_earlier_run.py.
--control uses `TemporaryDirectory`. --colleague needs root and setpriv.
"""

import sys

from harness import IS_CONTROL, Account, get_last_line, run_scenario, write_notebook


def build_cells(years):
    creation = "(directory := tempfile.TemporaryDirectory()).name" if IS_CONTROL else "tempfile.mkdtemp()"
    return [
        f"import pathlib, tempfile\nscratch = pathlib.Path({creation})",
        f"for year in {years}:\n    (scratch / f'{{year}}.txt').write_text('10')",
        "print(sum(int(path.read_text()) for path in scratch.glob('*.txt')))",
    ]


def check_scratch_directory(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 0)
    for name, user_id, years in [("alice", 61002, [2001, 2002, 2003]), ("bob", 61003, [2001, 2002])]:
        if "--colleague" in sys.argv:
            result = Account(cluster, name, user_id).run_cells("heat", build_cells(years))
        else:
            write_notebook(cluster.notebook_directory / "heat.ipynb", build_cells(years))
            result = cluster.require_command("run", "heat.ipynb")
            print(result.stderr)
    return "20", get_last_line(result)


run_scenario(check_scratch_directory)
