"""`to_bag` of a dataframe from `load_checkpoint` gives the values of a CSV that changed after the load.

Promise: a lazy value gives its recorded values or raises an error that names the input (docs/dask.md); BRIEF-11.
Trigger: the reader calls `to_bag` before the CSV changes. The control computes the dataframe.
Cause: `loaded_graphs._install_hook` does not patch `to_bag`, so the bag inherits no check.
With `--array`, the reader computes a loaded array before and after the change, and only its first computation checks
the inputs. That control omits the first computation.
"""

import sys

from harness import IS_CONTROL, SetupError, run_scenario

SOURCE = "values = checkpoint['table'].n" + ".to_bag()" * (not IS_CONTROL)
if "--array" in sys.argv:
    SOURCE = "values = checkpoint['array']" + "\nvalues.sum().compute(scheduler='sync')" * (not IS_CONTROL)
READER = f"""import pathlib, recell
from recell.formats.errors import InputChangedError
checkpoint = recell.load_checkpoint('batch')
{SOURCE}
pathlib.Path('counts.csv').write_text('7\\n8\\n')
try:
    print(values.sum().compute(scheduler='sync') == 3)
except InputChangedError:
    print(True)"""


def get_results(site):
    site.write_file("counts.csv", "1\n2\n")
    source = "import dask.dataframe as dd\ntable = dd.read_csv('counts.csv', names=['n'])"
    site.write_notebook([source, "array = table.n.to_dask_array(lengths=True)"])
    site.run_notebook()
    if (result := site.run_command(sys.executable, "-c", READER)).returncode:
        raise SetupError(result.stderr)
    return "True", result.stdout.strip()


run_scenario(get_results)
