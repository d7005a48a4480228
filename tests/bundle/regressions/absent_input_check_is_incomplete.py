"""A partner's run that lacks an input gives a wrong answer, and exits with 0.

The partner edits the last cell, and repeats a failed run once. The control's bundle has the inputs.
--guard: the cell writes an intermediate unless it exists. The first run fails, and the second reads its file.
  Cause: a cell that fails with AbsentInputError keeps the files that it computed from no inputs.
--caught: tasks raise FileNotFoundError, and the cell skips those that failed.
  Cause: the absent inputs of a failed task do not fail the cell that catches its exception.
--database: the cell opens an SQLite file, and creates its table if that is absent. `shelve.open` has the same effect.
  Cause: the open creates an empty database, so the input exists when `find_probed_input` tests for it.
--updated-database: the cell also writes to that database.
  Cause: a file that work modifies in place is no input, so the bundle does not say that it existed before the run.
--matplotlibrc: the notebook's directory has a `matplotlibrc`, and the cell uses matplotlib's defaults instead.
  Cause: a restored cell's deferred import is not checked for absent inputs.
--task-database: as --updated-database, in a task. --with-inputs omits the file too, so the control copies it.
  Cause: only a cell records the existing files that it opens for update.
--task-guard: as --guard, but a task writes the intermediate.
  Cause: only the files that the failed cell itself created are removed.
--appended-input: the cell appends to an input, and then reads it. The control copies that file too.
  Cause: a file that is opened for appending counts as an output, like a log.
"""

# cases: --guard

import contextlib
import sqlite3
import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

# The setup cell, and the source that assigns `total`.
CASES = {
    "--guard": (
        "from pathlib import Path",
        "path = Path(f'total-{factor}.txt')\nif not path.exists():\n"
        "    path.write_text(str(sum(int(item.read_text()) for item in Path('data').glob('*.txt'))))\n"
        "total = int(path.read_text())",
    ),
    "--caught": (
        "import recell\n@recell.task\ndef read_value(index, factor):\n    return int(open(f'data/{index}.txt').read())",
        "total = 0\nfor ref in read_value.map(range(1, 5), factor=factor):\n"
        "    try:\n        total += ref.result()\n    except FileNotFoundError:\n        pass",
    ),
    "--database": (
        "import sqlite3",
        "database = sqlite3.connect('data.db')\ndatabase.execute('create table if not exists days(value)')\n"
        "total = sum(row[0] for row in database.execute('select * from days'))\ndatabase.close()\ndel database",
    ),
    "--updated-database": (
        "import sqlite3",
        "database = sqlite3.connect('data.db')\n"
        "database.executescript('create table if not exists days(value); insert into days values (0)')\n"
        "total = sum(row[0] for row in database.execute('select * from days'))\ndatabase.close()\ndel database",
    ),
    "--task-database": (
        "import contextlib, recell, sqlite3\n@recell.task\ndef update_total():\n"
        "    with contextlib.closing(sqlite3.connect('data.db')) as database:\n"
        "        database.executescript('create table if not exists days(value); insert into days values (0)')\n"
        "        return sum(row[0] for row in database.execute('select * from days'))",
        "total = update_total.submit().result()",
    ),
    "--task-guard": (
        "import recell\nfrom pathlib import Path\n"
        "@recell.task\ndef write_total(path, total):\n    path.write_text(str(total))",
        "path = Path(f'total-{factor}.txt')\nif not path.exists():\n"
        "    write_total.submit(path, sum(int(item.read_text()) for item in Path('data').glob('*.txt'))).result()\n"
        "total = int(path.read_text())",
    ),
    "--appended-input": (
        "from pathlib import Path",
        "with open('rows.txt', 'a') as file:\n    file.write(' 0')\ndel file\n"
        "total = sum(map(int, Path('rows.txt').read_text().split()))",
    ),
    "--matplotlibrc": ("import matplotlib.pyplot as plt", "total = int(plt.rcParams['font.size']) // 2"),
}


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    setup_source, source = next(CASES[argument] for argument in sys.argv if argument in CASES)
    for value in range(1, 5):
        write_file(author.directory / "data" / f"{value}.txt", str(value))
    write_file(author.directory / "matplotlibrc", "font.size: 20\n")
    write_file(author.directory / "rows.txt", "10")
    with contextlib.closing(sqlite3.connect(author.directory / "data.db")) as database:
        database.executescript("create table days(value); insert into days values (10);")
    sources = [setup_source, f"factor = 1\n{source}\nprint(factor * total)"]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command(
        "export", "lab/heat", workspace.root / "bundle", *(["--with-inputs"] if is_control else [])
    )
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    if is_control and {"--task-database", "--appended-input"} & set(sys.argv):
        for name in ("data.db", "rows.txt"):
            write_file(partner.directory / name, (author.directory / name).read_bytes())
    replace_text(partner.directory / "heat.ipynb", "factor = 1", "factor = 2")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    if process.returncode:
        process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "20, or a failed run", actual, actual in ("20", "a failed run")


run_in(Sites, run_scenario, IS_CONTROL)
