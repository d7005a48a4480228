"""A partner gets the directories and inputs that an edit needs, and no excluded file."""

import contextlib
import json
import os
import sqlite3

import pytest

from recell.tracing.hooks.writers import MIN_PARALLEL_REMOVAL_COUNT
from tests.bundle.test_assumed_inputs import ABSENT_INPUT, share_notebook
from tests.bundle.test_secrets import read_bundle


@pytest.mark.parametrize(
    "statement",
    [
        "Path('logs/run/a.txt').write_text('a')",
        "with open('logs/run/a.txt', 'a') as file:\n    file.write('a')",
        "logging.basicConfig(filename='logs/run/a.txt', force=True)\nlogging.warning('a')",
        "logging.basicConfig(filename='logs/run/a.txt', force=True)",
        "recell.task(lambda n: Path('logs/run/a.txt').write_text(str(n))).submit(offset).result()",
        "assert not os.listdir('logs/run')",
    ],
    ids=["write", "append", "logging", "handler", "task", "listing"],
)
def test_import_creates_the_directories_that_the_run_found(author, partner, statement):
    def build_cells(offset):
        return [
            "import logging, os, recell\nfrom pathlib import Path",
            f"offset = {offset}\n{statement}",
            "logging.warning('b')",
            "print(offset)",
        ]

    (author.directory / "logs/run").mkdir(parents=True)
    for offset in (0, 1):
        author.run(build_cells(offset))
    share_notebook(author, partner)
    assert partner.run(build_cells(2)).texts[-1] == "2\n"


def test_import_creates_no_directory_that_the_run_created_or_that_has_inputs(author, partner):
    source = (
        "import os\nfrom pathlib import Path\nos.mkdir('new')\nPath('new/a.txt').write_text('a')\n"
        "Path('data/copy.bin').write_bytes(Path('data/1.bin').read_bytes())"
    )
    author.run([source])
    share_notebook(author, partner)
    assert not {"new", "data"}.intersection(os.listdir(partner.directory))


@pytest.mark.parametrize(
    ("pattern", "alias"),
    [
        ("private/a.txt", "latest.txt"),
        ("private/a.txt", "hard.txt"),
        ("private", "current/b.txt"),
        ("latest.txt", "latest.txt"),
        ("current", "current/b.txt"),
    ],
)
def test_exclusion_covers_the_other_names_of_an_input(author, partner, pattern, alias):
    os.link(author.write_file("private/a.txt", "secret a"), author.directory / "hard.txt")
    author.write_file("private/b.txt", "secret b")
    author.write_file("public.txt", "public")
    (author.directory / "latest.txt").symlink_to("private/a.txt")
    (author.directory / "current").symlink_to("private")
    author.run([f"sizes = [len(open(path).read()) for path in ('private/a.txt', {alias!r}, 'public.txt')]"])
    share_notebook(author, partner, "--with-inputs", "--exclude-file", pattern)
    assert [path.name for path in partner.directory.rglob("*.txt")] == ["public.txt"]


def test_editable_bundle_has_the_inputs_of_replayed_cells(author, partner):
    for name in "abc":
        author.write_file(f"{name}.txt", "12")
    cells = [
        "size = len(open('a.txt').read())",
        "token = open('b.txt').read()",
        "digits = (int(item) for item in open('c.txt').read())",
    ]
    author.run([*cells, "print(size + sum(digits), len(token))"])
    share_notebook(author, partner, "--editable-from=4", "--exclude-variable=token")
    assert [path.name for path in partner.directory.glob("*.txt")] == ["c.txt"]
    assert partner.run([*cells, "print(size * sum(digits))"]).texts[-1] == "6\n"


@pytest.mark.parametrize(
    "expression",
    [
        "catch_error(read_size, offset)",
        "catch_error(count_files, offset)",
        "recell.task(catch_error).submit(read_size, offset).result()",
        "recell.task(catch_error).submit(count_files, offset).result()",
        "catch_error(recell.task(lambda n: read_size.submit(n).result()), offset)",
    ],
    ids=["read", "listing", "parent-catches-read", "parent-catches-listing", "parent-raises"],
)
def test_cell_fails_if_the_error_of_an_absent_input_is_caught(author, partner, expression):
    definitions = (
        "import glob, recell\n"
        "@recell.task\ndef read_size(n): return n + len(open('data/1.bin', 'rb').read())\n"
        "@recell.task\ndef count_files(n): return n + len(glob.glob('data/*.bin'))\n"
        "def catch_error(task, n):\n    try:\n        return task.submit(n).result()\n"
        "    except Exception:\n        return 0"
    )
    author.run([definitions, f"offset = 1\nprint({expression})"])
    share_notebook(author, partner)
    result = partner.run([definitions, f"offset = 2\nprint({expression})"], exit_code=1)
    assert ABSENT_INPUT in result.process.stderr
    unrelated_failure = "print(catch_error(recell.task(lambda n: open('other.txt')), 1))"
    assert partner.run([definitions, unrelated_failure]).texts[-1] == "0\n"


@pytest.mark.parametrize(
    "expression",
    [
        "count_rows(True)",
        "count_rows(False)",
        "recell.task(count_rows).submit(offset).result()",
        "count_keys()",
    ],
    ids=["cell", "raising-cell", "task", "dbm"],
)
def test_absent_database_is_not_replaced_by_an_empty_one(author, partner, expression):
    author.run_python(
        "-c",
        "import dbm.dumb, sqlite3\nwith dbm.dumb.open('store') as store: store['a'] = 'b'\n"
        "sqlite3.connect('store.sqlite').executescript('create table t(a); insert into t values (1)')",
    )
    definitions = (
        "import contextlib, dbm.dumb, recell, sqlite3\n"
        "def count_keys():\n    with dbm.dumb.open('store') as store: return len(store)\n"
        "def count_rows(creates_table):\n"
        "    with contextlib.closing(sqlite3.connect('store.sqlite')) as database:\n"
        "        if creates_table: database.execute('create table if not exists t(a)')\n"
        "        return len(database.execute('select * from t').fetchall())"
    )
    cells = [definitions, f"offset = 1\nprint(offset + {expression})"]
    author.run(cells)
    share_notebook(author, partner)
    for _ in range(2):
        partner.run([definitions, f"offset = 2\nprint(offset + {expression})"], exit_code=1)
    assert partner.run(cells).texts[-1] == "2\n"


def test_partner_creates_a_lock_file_and_the_database_that_the_notebook_fills(author, partner):
    author.write_file("lock", "")
    cells = [
        "import os, sqlite3\n"
        "sqlite3.connect('store.sqlite').executescript('create table t(a); insert into t values (1)');",
        "os.close(os.open('lock', os.O_RDWR | os.O_CREAT))\n"
        "print(sqlite3.connect('store.sqlite').execute('select a from t').fetchall())",
    ]
    author.run(cells)
    share_notebook(author, partner)
    assert partner.run([cells[0], cells[1].replace("select a", "select a + 1")]).texts[-1] == "[(2,)]\n"


def test_partner_never_uses_matplotlib_without_the_authors_configuration(author, partner):
    author.write_file("matplotlibrc", "font.size: 20\n")
    author.run(["import matplotlib", "print(matplotlib.rcParams['font.size'])"])
    share_notebook(author, partner)
    assert partner.run().executed == []
    cells = ["import matplotlib", "print(matplotlib.rcParams['font.size'] + 1)"]
    assert partner.run(cells).texts[-1] == "21.0\n"
    (partner.directory / "matplotlibrc").unlink()
    assert ABSENT_INPUT in partner.run(cells, exit_code=1).process.stderr
    partner.run([cells[0], "print(1)"])


@pytest.mark.parametrize(
    "statement", ["DATA = Path.cwd().parent / 'data'", "from paths import DATA"], ids=["cwd", "module"]
)
def test_derived_path_above_the_notebook_is_an_absent_input(author, partner, statement):
    author, partner = author.copy_for_colleague("lab/notebooks"), partner.copy_for_colleague("site/notebooks")
    author.write_file("paths.py", "from pathlib import Path\nDATA = Path(__file__).parent.parent / 'data'")
    author.write_file("../data/a.txt", "abc")
    cells = [
        f"from pathlib import Path\n{statement}",
        "print(sum(len(path.read_text()) for path in DATA.glob('*.txt')))",
    ]
    author.run(cells)
    cells[1] = cells[1].replace("sum", "2 * sum")
    share_notebook(author, partner, "--notebook-directory", author.root)
    assert ABSENT_INPUT in partner.run(cells, exit_code=1).process.stderr
    partner.write_file("../data/a.txt", "abc")
    assert partner.run().texts[-1] == "6\n"


@pytest.mark.parametrize("directory", ["years", "archive", "."])
def test_wider_pattern_needs_the_files_that_the_author_did_not_use(author, partner, directory):
    def build_cells(pattern):
        return [
            "import glob",
            f"print(sum(int(open(path).read()) for path in glob.glob('{directory}/{pattern}')))",
        ]

    for project in (author, partner) if directory == "archive" else ():
        (root := project.directory / "archive").mkdir()
        project.environment["RECELL_DATA_ROOTS"] = f"archive={root}"
    for name, value in (("1990.txt", "1"), ("1991.txt", "2"), ("2000.txt", "4"), ("notes.md", "")):
        author.write_file(f"{directory}/{name}", value)
    author.run(build_cells("199*.txt"))
    share_notebook(author, partner, "--with-inputs")
    assert partner.run().executed == []
    for pattern, expected in (("199[1-5].txt", "2\n"), ("*.tmp", "0\n")):
        assert partner.run(build_cells(pattern)).texts[-1] == expected
    assert "did not use" in partner.run(build_cells("*.txt"), exit_code=1).process.stderr
    partner.write_file(f"{directory}/2000.txt", "4")
    assert partner.run().texts[-1] == "7\n"


def test_editable_bundle_omits_what_an_earlier_module_read_at_import(author, partner):
    author.write_file("scale.txt", "3")
    author.write_file("raw.txt", "5")
    author.write_file("helpers.py", "SCALE = int(open('scale.txt').read())")
    setup = "import helpers\ntotal = int(open('raw.txt').read())"
    author.run([setup, "print(total * helpers.SCALE)"])
    share_notebook(author, partner, "--editable-from", "2")
    assert not (partner.directory / "raw.txt").exists()
    assert not (partner.directory / "scale.txt").exists()
    process = author.run_command("export", author.name, author.directory / "second", "--editable-from", "2")
    assert "scale.txt" in process.stdout + process.stderr
    partner.write_file("scale.txt", "3")
    assert partner.run([setup, "print(2 * total * helpers.SCALE)"]).texts[-1] == "30\n"


@pytest.mark.parametrize("is_input", [True, False])
def test_partner_needs_an_updated_database_unless_the_notebook_created_it(author, partner, is_input):
    script = "create table if not exists t(a); insert into t values (1)"
    cells = [
        "import contextlib, sqlite3\nwith open('run.log', 'a') as log: log.write('a')\ndel log",
        "with contextlib.closing(sqlite3.connect('a.db')) as database:\n"
        f"    print(len(database.executescript({script!r}).execute('select a from t').fetchall()))\n"
        "del database",
    ]
    author.write_file("run.log", "earlier")
    if is_input:
        author.run_python("-c", "\n".join(cells))
    for _ in range(2):
        author.run(cells)
    share_notebook(author, partner)
    if is_input:
        for _ in range(2):
            assert "a.db, " + ABSENT_INPUT in partner.run(exit_code=1).process.stderr
        partner.write_file("a.db", (author.directory / "a.db").read_bytes())
    assert partner.run().texts[-1] == ("4\n" if is_input else "1\n")


def test_new_pattern_fails_only_if_it_may_select_an_unused_entry(author, partner):
    def build_cells(pattern):
        return [
            "import glob\nprint([open(path).read() for path in glob.glob('years/1990/*.txt')])",
            f"open('years/1990/map_a.svg', 'w').close()\nprint(len(glob.glob('years/{pattern}')))",
        ]

    for name in ("1990/input.txt", "1990/mask-of-patient.csv", "1991/input.txt"):
        author.write_file(f"years/{name}", "1")
    author.run(build_cells("1990/*.txt"))
    share_notebook(author, partner, "--with-inputs")
    assert b"sk-of" not in read_bundle(author.root / "bundle")
    assert partner.run(build_cells("1990/map_*")).texts[-1] == "1\n"
    for pattern in ("1990/*.csv", "1990/ma*", "1990/*", "*/*.txt"):
        assert "did not use" in partner.run(build_cells(pattern), exit_code=1).process.stderr


def test_wider_pattern_needs_the_unused_directories_beside_the_notebook(author, partner):
    def build_cells(pattern):
        return ["import glob, helpers", f"print(len([open(path).read() for path in glob.glob({pattern!r})]))"]

    for name in ("1990/input.txt", "2000/input.txt", "docs/index.md", "helpers.py"):
        author.write_file(name, "1")
    author.run(build_cells("1990/input.txt"))
    share_notebook(author, partner, "--with-inputs")
    (partner.directory / "__pycache__").mkdir(exist_ok=True)
    assert partner.run(build_cells("*_old*")).texts[-1] == "0\n"
    assert "did not use" in partner.run(build_cells("[0-9]*/input.txt"), exit_code=1).process.stderr
    partner.write_file("2000/input.txt", "1")
    assert partner.run().texts[-1] == "2\n"


@pytest.mark.parametrize("pattern", ["*", "years/*.csv", "years/*mask*", "years/*.*", "years/2000/*.txt"])
def test_new_listing_needs_the_unused_files_or_acceptance(author, partner, pattern):
    for name in (
        "1990.txt",
        "1991.txt",
        "years/1990.txt",
        "years/1991.csv",
        "years/mask.nc",
        "years/2000/a.txt",
    ):
        author.write_file(name, "1")
    cells = ["open('years/total.csv', 'w').write(open('1990.txt').read() + open('years/1990.txt').read())"]
    author.run(cells)
    share_notebook(author, partner, "--with-inputs")
    cells.append(f"import glob\nprint(glob.glob({pattern!r}))")
    assert "did not use" in partner.run(cells, exit_code=1).process.stderr
    partner.environment["RECELL_ACCEPTED_INPUTS"] = "other:." if pattern == "*" else "years"
    assert [partner.run().executed for _ in range(2)] == [[2], []]
    del partner.environment["RECELL_ACCEPTED_INPUTS"]
    partner.run(exit_code=1)


def test_outputs_of_earlier_runs_do_not_fail_a_pattern(author, partner):
    def build_cells(threshold):
        return [
            "import glob\ntext = open('input.csv').read()",
            f"open('map_{threshold}.svg', 'w').write(text)\nprint(glob.glob('*_{threshold}.svg'))",
        ]

    author.write_file("input.csv", "1")
    for threshold in (10, 20):
        author.run(build_cells(threshold))
    share_notebook(author, partner, "--with-inputs")
    assert partner.run(build_cells(30)).texts[-1] == "['map_30.svg']\n"


@pytest.mark.parametrize("writer", ["write_count", "recell.task(write_count).submit"])
def test_failed_cell_restores_a_large_file_that_it_replaced(author, partner, writer):
    setup = "import glob, recell\ndef write_count(count):\n    open('count.txt', 'w').write(str(count))"
    source = f"_ = {writer}(len(glob.glob('data/*.bin')))"
    author.run([setup, source])
    share_notebook(author, partner)
    partner.environment["RECELL_HOME"] = str(home := partner.root / "partner-home")
    content = bytes(2**24 + 1)
    path, updated_path = (partner.write_file(name, content) for name in ("count.txt", "rows.txt"))
    result = partner.run([setup, f"{source}\nopen('rows.txt', 'a').write('a')"], exit_code=1)
    assert "Moved the files" in result.process.stderr
    assert path.read_bytes() == content and updated_path.read_bytes() == content + b"a"
    partner.run([setup, f"_ = {writer}(7)"])
    assert path.read_text() == "7" and not list(home.glob("backups/*/previous-*"))


def run_failing_change(author, partner, change):
    """Run `change` at the partner, in a cell that then fails for an absent input."""
    setup, source = "import glob, sqlite3", "count = len(glob.glob('data/*.bin'))"
    author.run([setup, source])
    share_notebook(author, partner)
    partner.run([setup, f"{source}\n{change}"], exit_code=1)


@pytest.mark.parametrize("mode", ["a", "r+"])
def test_failed_cell_undoes_its_update_of_a_file(author, partner, mode):
    path = partner.root / "rows.txt"
    path.write_text("old")
    run_failing_change(author, partner, f"with open({str(path)!r}, {mode!r}) as file:\n    file.write('0')")
    assert path.read_text() == "old"


def test_failed_cell_undoes_its_update_of_a_database(author, partner, request):
    with contextlib.closing(sqlite3.connect(path := partner.root / "rows.db")) as connection:
        connection.execute("create table rows as select 1")
        change = (
            f"sqlite3.connect({str(path)!r}).executescript('insert into rows values (0)').connection.close()"
        )
        run_failing_change(author, partner, change)
        request.applymarker(pytest.mark.xfail(strict=True, reason="a database is never rolled back"))
        assert connection.execute("select * from rows").fetchall() == [(1,)]


def test_failed_cell_restores_a_large_file_that_the_home_directory_cannot_take(author, partner):
    partner.environment["RECELL_HOME"] = str(home := partner.root / "partner-home")
    home.mkdir()
    (home / "backups").touch()
    (path := partner.root / "count.txt").write_bytes(content := bytes(2**24 + 1))
    run_failing_change(author, partner, f"open({str(path)!r}, 'w').write('0')")
    assert path.read_bytes() == content and not list(partner.directory.glob(".recell-partial-*"))


def test_failed_cell_restores_a_large_tree_that_it_removed(author, partner):
    setup, source = "import glob, os, shutil", "count = len(glob.glob('data/*.bin'))"
    author.run([setup, source])
    share_notebook(author, partner)
    contents = {f"tree/{index % 3}/{index}": str(index) for index in range(MIN_PARALLEL_REMOVAL_COUNT)}
    for name, content in contents.items():
        partner.write_file(name, content)
    (link := partner.directory / "tree/link").symlink_to("0/0")
    rewrite = "shutil.rmtree('tree')\nos.makedirs('tree/0')\n_ = open('tree/0/0', 'w').write('new')"
    assert ABSENT_INPUT in partner.run([setup, f"{source}\n{rewrite}"], exit_code=1).process.stderr
    assert {name: (partner.directory / name).read_text() for name in contents} == contents
    assert os.readlink(link) == "0/0"


UPDATE_FUNCTIONS = """
import contextlib, recell, sqlite3
def append_row():
    with open('rows.txt', 'a') as file:
        file.write('a')
def count_rows():
    return len(open('rows.txt').read())
def insert_row():
    with contextlib.closing(sqlite3.connect('rows.db')) as database:
        database.executescript('create table if not exists t(a); insert into t values (1)')
        return len(database.execute('select a from t').fetchall())
"""
UPDATING_CELLS = {
    "task_database": ["print(recell.task(insert_row).submit().result())"],
    "append": ["print(append_row() or count_rows())"],
    "earlier_append": ["append_row()", "print(count_rows())"],
    "task_append": ["print(recell.task(append_row).submit().result() or count_rows())"],
}


@pytest.mark.parametrize("name", UPDATING_CELLS)
def test_updated_input_is_needed_and_not_included(author, partner, bundle_path, name):
    author.run_python("-c", f"{UPDATE_FUNCTIONS}\nappend_row(), insert_row()")
    assert author.run([UPDATE_FUNCTIONS, *UPDATING_CELLS[name]]).texts[-1] == "2\n"
    share_notebook(author, partner)
    for _ in range(2):
        assert ABSENT_INPUT in partner.run(exit_code=1).process.stderr
    name = "rows.db" if "database" in name else "rows.txt"
    assert name in author.run_command("export", author.name, bundle_path, "--with-inputs").stderr
    (partner.directory / "analysis.ipynb").unlink()
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    assert ABSENT_INPUT in partner.run(exit_code=1).process.stderr
    partner.run_python("-c", f"{UPDATE_FUNCTIONS}\nappend_row(), insert_row()")
    assert partner.run().texts[-1] == "2\n"


def test_export_names_a_database_that_a_later_cell_updated(author, partner, bundle_path):
    author.run_python("-c", f"{UPDATE_FUNCTIONS}\ninsert_row()")
    reader = "print(database.execute('select a from t').fetchall())"
    writer = "database.executescript('insert into t values (2)');"
    author.run([f"import sqlite3\ndatabase = sqlite3.connect('rows.db')\n{reader}", writer])
    result = author.run_command("export", author.name, bundle_path, "--with-inputs")
    assert "no bundle holds: rows.db" in result.stderr


def test_import_replaces_only_an_unedited_notebook_of_an_earlier_release(author, partner, bundle_path):
    author.run(["print(1 + 1)"])
    author.run_command("export", author.name, bundle_path)
    arguments = ("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    partner.run_command(*arguments)
    expected = partner.notebook_path.read_text()
    namespace = json.loads(expected)["metadata"]["recell"]["namespace"]
    legacy_text = expected.replace(namespace, namespace.partition("-")[0])
    partner.notebook_path.write_text(legacy_text.replace("1 + 1", "1 + 2"))
    assert "exists with other content" in partner.run_command(*arguments, exit_code=2).stderr
    partner.notebook_path.write_text(legacy_text)
    partner.run_command(*arguments)
    assert partner.notebook_path.read_text() == expected


@pytest.mark.parametrize("pattern", ["*_{0}.*", "{0}_*", "maps/*_{0}.*"])
def test_unused_documents_do_not_fail_a_pattern_of_outputs(author, partner, pattern):
    def build_cells(threshold):
        writer = f"for path in ('.', 'maps'): open(path + '/{threshold}_{threshold}.svg', 'w').close()"
        return [
            "import glob\nprint(open('input.csv').read(), open('maps/input.csv').read())",
            f"{writer}\nprint(len(glob.glob({pattern.format(threshold)!r})))",
        ]

    for name in ("input.csv", "README.md", "LICENSE", "maps/input.csv", "maps/README.md"):
        author.write_file(name, "1")
    author.run(build_cells(1))
    share_notebook(author, partner, "--with-inputs")
    assert partner.run(build_cells(2)).texts[-1] == "1\n"


def test_files_that_tasks_created_and_updated_are_no_inputs(author, partner):
    source = "for function in (append_row, insert_row) * 2:\n    recell.task(function).submit().result()"
    expected = author.run([UPDATE_FUNCTIONS, source + "\nprint(insert_row(), count_rows())"]).texts
    author.run()
    share_notebook(author, partner)
    assert partner.run().texts == expected


@pytest.mark.parametrize("option", ["--exclude-file=rows.txt", "--exclude-variable=records"])
def test_updated_input_is_not_included_beside_an_exclusion(author, bundle_path, option):
    author.write_file("rows.txt", "header")
    author.environment["RECORDS"] = marker = os.urandom(8).hex()
    source = "records = os.environ['RECORDS']\nprint(open('rows.txt', 'a').write(records), count_rows())"
    source += "\ndel records" * ("file" in option)
    author.run([UPDATE_FUNCTIONS, "import os", source])
    assert (
        "rows.txt"
        in author.run_command(
            "export", author.name, bundle_path, "--with-inputs", option, "--allow-env=RECORDS"
        ).stderr
    )
    assert marker.encode() not in read_bundle(bundle_path)
