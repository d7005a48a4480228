"""After a race on a cell, each user's files, output and checkpoint are those of one execution."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import recell
from tests.support.cluster import wait_until
from tests.support.notebooks import Project
from tests.support.scenarios.reference import TASK_STUB, read_files

IMPORTS = "import json, logging, os, random, shutil, time\nfrom pathlib import Path"
# The first caller gets 2, and returns only once the other has saved its execution.
DRAW = """import recell
def draw():
    try:
        os.mkdir('{gate}/started')
    except FileExistsError:
        return 1
    while not os.path.exists('{gate}/finished'):
        time.sleep(0.02)
    return 2
run_task = lambda function: recell.task(function).submit().result()"""
OLD_FILE = "Path('f').write_text('old')"
WRITE = "Path('f').write_text(str(x))"
# The set-up, the raced cell after `x = draw()`, an expression to print, and whether the loser adopts.
CASES = {
    "printed value": ("", "print('drew', x)", "0", True),
    "mutation": ("a = [0]; b = [0]", "(a if x == 1 else b).append(5)", "a, b", True),
    "random state": ("", "random.seed(x)", "random.random()", True),
    "environment": ("", "if x == 2:\n    os.environ['RACED'] = 'a'", "os.environ.get('RACED')", True),
    "file": ("", WRITE, "0", True),
    "renamed file": ("", "Path(f'{x}.tmp').write_text(str(x)); os.replace(f'{x}.tmp', 'f')", "0", True),
    "file name": ("os.mkdir('d')", "Path(f'd/{x}').write_text('')", "os.listdir('d')", True),
    "new tree": ("", "os.makedirs(f'd/{x}'); Path(f'd/{x}/f').write_text('')", "os.listdir('d')", True),
    "cleared tree": ("os.mkdir('d')", "shutil.rmtree('d'); os.makedirs(f'd/{x}')", "os.listdir('d')", True),
    "file type": ("", "os.mkdir('f') if x == 2 else Path('f').write_text('a')", "0", True),
    "directory type": ("", "os.mkdir('f') if x == 1 else open('f', 'x').close()", "0", True),
    "append": (OLD_FILE, "with open('f', 'a') as file:\n    file.write(str(x))", "0", True),
    "log": ("logging.basicConfig(filename='log', filemode='w')", "logging.error(x)", "0", True),
    "task file": ("", f"run_task(lambda: {WRITE})", "0", True),
    "task in new tree": ("", "os.mkdir('d'); run_task(lambda: Path(f'd/{x}').write_text(''))", "0", True),
    "task file name": ("", "run_task(lambda: Path(f'f{x}').write_text(''))", "0", False),
    "link": ("", "Path(f'f{x}').write_text(''); os.symlink(f'f{x}', 'latest')", "0", False),
    "removal": (OLD_FILE, "if x == 2:\n    os.remove('f')", "os.path.exists('f')", False),
    "replacement": (OLD_FILE, f"if x == 2:\n    {WRITE}", "0", False),
    "removed tree": (
        "os.makedirs('d/e')",
        "x == 2 and shutil.rmtree('d'); os.makedirs('d', exist_ok=True)",
        "0",
        False,
    ),
    "hard link": (f"{OLD_FILE}; os.link('f', 'g')", WRITE, "0", False),
    "entered directory": ("", "os.mkdir(f'd{x}'); os.chdir(f'd{x}')", "os.getcwd()[-2:]", False),
    "own patch": ("", "x == 2 and setattr(json, 'marker', 1)", "hasattr(json, 'marker')", False),
    "other patch": ("", "x == 1 and setattr(json, 'marker', 1)", "hasattr(json, 'marker')", False),
    "held reader": (f"{OLD_FILE}; file = open('f')", WRITE, "file.read()", False),
}


def run_plain(directory, sources, value):
    directory.mkdir()
    stub = f"{TASK_STUB}\ndraw = lambda: {value}\nrun_task = lambda function: function()"
    command = [sys.executable, "-c", "\n".join([IMPORTS, stub, *sources])]
    return subprocess.check_output(command, cwd=directory, text=True), read_files(directory)


def race_users(project, sources):
    """Return the result of `project`, which loses the race on the last but one of `sources`."""
    gate, winner = project.log_directory, project.copy_for_colleague()
    cells = [f"{IMPORTS}\n{DRAW.format(gate=gate)}", *(f"{source}\npass" for source in sources)]
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(project.run, cells)
        try:
            wait_until(lambda: (gate / "started").exists() or future.done())
            winner.run(cells[:-1])
        finally:
            (gate / "finished").touch()
        return future.result()


@pytest.mark.parametrize("name", CASES)
def test_loser_has_the_files_output_and_checkpoint_of_one_execution(cluster, tmp_path, name):
    setup, raced, expression, is_adopted = CASES[name]
    sources = [setup, f"x = draw()\n{raced}", f"print(x, {expression}); y = x"]
    result = race_users(project := Project(tmp_path), sources)
    value = 1 if is_adopted else 2
    text, files = run_plain(tmp_path / "reference", sources, value)
    assert ("".join(result.texts), read_files(project.directory)) == (text, files)
    assert result.process.stdout.endswith(text)
    assert "Another run saved a different result of cell 3 first" in result.process.stderr
    assert ("keeps its own" in result.process.stderr) != is_adopted
    checkpoint = recell.load_checkpoint(project.name)
    assert (checkpoint["x"], checkpoint["y"]) == (value, value)


@pytest.mark.parametrize(
    ("setup", "raced", "expression"),
    [
        ("", "items = (x for _ in 'a')", "list(items)"),
        ("items = iter(item for item in range(9))", "[next(items) for _ in range(x)]", "next(items)"),
        (
            "import mimetypes; mimetypes.init()",
            "mimetypes.add_type('a/b', f'.z{x}')",
            "mimetypes.guess_type('.a.z2')",
        ),
    ],
    ids=["unsaved object", "mutated unsaved object", "library state"],
)
def test_loser_with_state_that_cannot_be_saved_has_one_execution(cluster, tmp_path, setup, raced, expression):
    sources = [setup, f"x = draw()\n{raced}", f"print(x, {expression})"]
    result = race_users(Project(tmp_path), sources)
    assert result.texts[-1] in [run_plain(tmp_path / f"reference{item}", sources, item)[0] for item in (1, 2)]
