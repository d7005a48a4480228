"""After the upgrade, an imported notebook without its inputs fails unedited if a cell uses an unsaved object.

Symptom: a partner has imported a bundle of 0.3.0, which lacks the input files. Under 0.3.0 the notebook runs, also with an
  edited threshold. After the upgrade, every plain run exits with 1, also without any edit: "ReplayError: Cell 2 cannot
  be replayed, because data/stations.csv is absent". `--from-cell` still works, but the error does not mention it.
Trigger: plain use. Cell 2 reads an input and also creates an object that cannot be saved, here a database connection. A lock,
  a generator or a variable that `--exclude-variable` left out does the same. Cell 3 uses that object and reads no input itself.
Cause (read from the code): notebook/cell_sequence.py accepts an imported cell of 0.3.0 only if that cell itself used an
  absent input. Cell 3 did not, so it executes, which needs a replay of cell 2.
--control makes the bundle with the present release.
"""

# requires: history

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.upgrades import UpgradedDeployment
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

CELLS = [
    "import csv, sqlite3",
    "database = sqlite3.connect(':memory:')\n"
    "database.execute('create table stations (name, days integer)')\n"
    "with open('data/stations.csv') as file:\n"
    "    database.executemany('insert into stations values (?, ?)', csv.reader(file))",
    "(total,) = database.execute('select sum(days) from stations').fetchone()",
    "threshold = 5\nprint(total, total > threshold)",
]


def check_partner_run(cluster):
    if IS_CONTROL:
        cluster.install_release()
    write_file(cluster.notebook_directory / "data" / "stations.csv", "a,3\nb,4\n")
    write_notebook(cluster.notebook_directory / "analysis.ipynb", CELLS)
    expected = cluster.hand_over_notebook()
    arguments = ["run", "analysis.ipynb", "--name", "imported"]
    require_equal(
        cluster.run_command(*arguments).get_summary(), expected, "the partner's output before the upgrade"
    )
    cluster.upgrade_cluster()
    result = cluster.run_command(*arguments)
    errors = [line for line in result.stderr.splitlines() if line.startswith("ReplayError")]
    return expected, errors[0] if result.returncode and errors else result.get_summary()


run_in(UpgradedDeployment, check_partner_run)
