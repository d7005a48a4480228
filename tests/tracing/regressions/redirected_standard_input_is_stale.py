"""A cell that reads redirected standard input through a program or native code is restored for other input.

Symptom: `recell run analysis.ipynb < february.csv` prints the results of `january.csv`, with exit status 0.

Trigger: standard input is a regular file, and the reader leaves the offset of descriptor 0 as it was: it opens
`/dev/stdin` outside Python, as `tail /dev/stdin` and polars do. --control pipes the same input.

Cause: a redirected file was detected by a moved offset, but opening `/dev/stdin` makes a new file description.
"""

# requires: polars

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

CELLS = {
    "program": 'import subprocess\nsubprocess.run(["tail", "-n", "1", "/dev/stdin"]);',
    "native": 'import polars as pl\nprint(pl.read_csv("/dev/stdin")["rain"].sum())',
}
COMMAND = (
    "cat {month}.csv | recell run {name}.ipynb" if IS_CONTROL else "recell run {name}.ipynb < {month}.csv"
)


def run_with_inputs(site):
    site.write_file("january.csv", "rain\n31\n")
    site.write_file("february.csv", "rain\n28\n")
    actual = {}
    for name, source in CELLS.items():
        site.write_notebook(f"{name}.ipynb", [source])
        commands = (COMMAND.format(name=name, month=month) for month in ("january", "february"))
        actual[name] = [site.get_output("bash", "-c", command) for command in commands]
    return {name: ["31", "28"] for name in CELLS}, actual


run_in(Workspace, run_with_inputs)
