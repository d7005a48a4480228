"""A dataframe from `load_checkpoint` silently reads a file that changes between the load and `compute()`.

Trigger: a script loads the dataframe, the CSV file is rewritten, and the script then computes. The control rewrites
the file before the load, which raises an error that names it. With --optimized the script calls `optimize()` first.

Cause: the readers hold only a path. `client/dask/loaded_graphs.py` recognizes a loaded expression by identity, which
an optimized copy lacks.
"""

import sys

from harness import SetupError, run_case

REWRITE = "open('data.csv', 'w').write('t\\n7\\n')"
READER = """
import recell
{before}
try:
    table = recell.load_checkpoint('analysis')['table']{conversion}
    {after}
    print('RESULT', table.t.sum().compute())
except Exception as error:
    print('RESULT', 1 if 'data.csv' in str(error) else repr(error))
"""


def run_scenario(project, is_control):
    project.write_inputs("open('data.csv', 'w').write('t\\n1\\n')")
    cell = "import dask.dataframe as dd\ntable = dd.read_csv('data.csv')\nprint('RESULT', table.t.sum().compute())"
    if (recorded := project.run_notebook([cell])) != ["1"]:
        raise SetupError(recorded)
    conversion = ".assign(u=1)[['t']].optimize()" * ("--optimized" in sys.argv)
    reader = READER.format(before=REWRITE * is_control, after=REWRITE * (not is_control), conversion=conversion)
    return ["1"], project.run_plain([reader], project.recell_directory)


if __name__ == "__main__":
    run_case(run_scenario)
