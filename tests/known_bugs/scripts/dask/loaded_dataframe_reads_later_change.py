"""A dataframe from `load_checkpoint` silently reads a file that changes between the load and `compute()`.

Trigger: a script loads the dataframe, the CSV file is rewritten, and the script then computes. The control rewrites
the file before the load, which raises an error that names it. With --pickled the script keeps only a pickle.

Cause: the readers hold only a path. `client/dask/loaded_graphs.py` recognizes a loaded expression by identity, which
an unpickled copy lacks.
"""

import sys

from harness import SetupError, run_case

REWRITE = "open('data.csv', 'w').write('t\\n7\\n')"
READER = """
import gc, pickle, recell
{before}
try:
    table = recell.load_checkpoint('analysis')['table']{conversion}
    {after}
    print('RESULT', {restored}.t.sum().compute())
except Exception as error:
    print('RESULT', 1 if 'data.csv' in str(error) else repr(error))
"""


def run_scenario(project, is_control):
    project.write_inputs("open('data.csv', 'w').write('t\\n1\\n')")
    cell = "import dask.dataframe as dd\ntable = dd.read_csv('data.csv')\nprint('RESULT', table.t.sum().compute())"
    if (recorded := project.run_notebook([cell])) != ["1"]:
        raise SetupError(recorded)
    is_pickled = "--pickled" in sys.argv
    reader = READER.format(
        before=REWRITE * is_control,
        after=REWRITE * (not is_control),
        conversion="; table = pickle.dumps(table.optimize()); gc.collect()" * is_pickled,
        restored="pickle.loads(table)" if is_pickled else "table",
    )
    return ["1"], project.run_plain([reader], project.recell_directory)


if __name__ == "__main__":
    run_case(run_scenario)
