"""Repeated runs, between which the user changes files, leave what plain Python would."""

import os
import subprocess
import sys
import textwrap

import pytest

from tests.support.notebooks import Project

IMPORTS = "import itertools, os, shutil, subprocess\nfrom pathlib import Path\n"
WRITE_PARTITION = (
    "import pandas\n"
    "pandas.DataFrame({'year': [1], 't': [PARAMETER]}).to_parquet('out', partition_cols=['year'], "
    "basename_template='PARAMETER-{i}.parquet', existing_data_behavior='delete_matching')"
)
# A function's body, and the steps: a number runs it with that PARAMETER, and a string is a shell command.
SCENARIOS = {
    "first free name": (
        "for index in itertools.count():\n"
        "    try: os.mkdir(f'run{index}'); break\n"
        "    except FileExistsError: pass\n"
        "Path(f'run{index}/result').write_text('PARAMETER')",
        [1, 2, 1],
    ),
    "move aside": (
        "if os.path.exists('out'): os.rename('out', f'old{len(list(Path().glob(\"old*\")))}')\n"
        "os.mkdir('out'); Path('out/result').write_text('PARAMETER')",
        [1, "echo edited > out/result", 1, 2],
    ),
    "recursive copy": ("os.system('cp -r a b')", ["mkdir a; echo 1 > a/f", 1, "echo edited > b/f", 1]),
    "replaced partition": (WRITE_PARTITION, [1, 2, 1, 2]),
    "guarded removal": (
        "if os.path.exists('out'): shutil.rmtree('out')\n"
        "os.makedirs('out/a'); Path('out/a/PARAMETER').write_text('')",
        [1, 2, 1, "rm -r out", 2],
    ),
    "optional file becomes a directory": (
        "try: Path('out').unlink(missing_ok=True)\nexcept OSError: pass",
        [1, "mkdir out; echo kept > out/f", 1],
    ),
    "empty directory is filled": (
        "os.system('rm -d out')",
        ["mkdir out", 1, "mkdir out; echo kept > out/f", 1],
    ),
    "new directory is entered": (
        "if not os.path.exists('out'): os.mkdir('out')\n"
        "subprocess.run('echo PARAMETER > f', shell=True, cwd='out')",
        [1, 2, "rm -r out", 1],
    ),
    "scratch directory is entered and removed": (
        "os.mkdir('work'); subprocess.run('echo PARAMETER > f; cp f ../out', shell=True, cwd='work')\n"
        "shutil.rmtree('work')",
        [1, 2, 1],
    ),
    "header is appended once": (
        "with open('rows', 'a') as file: file.tell() or file.write('header')",
        [1, 1, "rm rows", 1],
    ),
    "read through procfs": (
        "Path('out').write_text(Path('/proc/self/cwd/in').read_text())",
        ["echo 1 > in", 1, "echo 2 > in", 1],
    ),
    "file becomes a link": (
        "try: t = os.readlink('in')\nexcept OSError: t = ''\nPath('out').write_text(t)",
        ["echo 1 > in", 1, "mv in t; ln -s t in", 1],
    ),
    "resolved directory becomes a link": (
        "Path('out').write_text(Path('in').resolve().name)",
        ["mkdir in", 1, "mv in t; ln -s t in", 1],
    ),
    "listed file becomes a link": (
        "Path('out').write_text(str([e.is_symlink() for e in os.scandir('d')]))",
        ["mkdir d; echo 1 > d/in", 1, "mv d/in t; ln -s ../t d/in", 1],
    ),
    "marker is touched after the output": (
        "if not os.path.exists('done'): Path('out').write_text('PARAMETER'); Path('done').touch()",
        [1, 2, "rm done", 2],
    ),
    "empty log is created after the output": (
        "if not os.path.exists('log'): Path('out').write_text('PARAMETER'); open('log', 'a').close()",
        [1, 2, "rm log", 2],
    ),
    "appended file is renamed": (
        "with open('part', 'a') as file: file.write('PARAMETER')\nos.replace('part', 'out')",
        [1, 1, "echo old > part", 2],
    ),
    "open file is moved and then written": (
        "with open('in', 'r+') as file: os.rename('in', 'out'); file.write('PARAMETER')",
        ["echo old > in", 1, "echo old > in", 1],
    ),
    "database is built and renamed": (
        "import sqlite3; c = sqlite3.connect('new'); c.execute('create table t (x)'); c.commit(); c.close()\n"
        "os.replace('new', 'db')",
        [1, 2, 1],
    ),
    "link to an input is appended to": (
        "os.link('in', 'linkPARAMETER')\nwith open('linkPARAMETER', 'a') as file: file.write('1')",
        ["echo old > in", 1, 2],
    ),
    "directory is replaced before a link is made": (
        "os.rename('out', 'oldPARAMETER'); os.mkdir('out'); os.symlink('../oldPARAMETER/f', 'out/f')",
        ["mkdir out; echo 1 > out/f", 1, 2],
    ),
    "tree with a link is copied into a new directory": (
        "os.system('mkdir -p outPARAMETER; cp -a in outPARAMETER/; cp in/f in/z outPARAMETER')",
        ["mkdir in; echo 1 > in/f; ln -s f in/link; echo 2 > in/z", 1, 2],
    ),
    "destination with a slash is absent": (
        "os.system('mv a archive/; mv b archive/; rm c/')",
        ["echo 1 > a; echo 2 > b; echo 3 > c", 1, "mkdir archive", 1],
    ),
    "new content is read through a link": (
        "Path('in').write_text('PARAMETER'); Path('out').write_text(Path('link').read_text())",
        ["echo 0 > in; echo 7 > other; ln -s in link", 1, 2, "ln -sf other link", 1],
    ),
    "input is reached from a new directory": (
        "os.makedirs('new', exist_ok=True); directory = os.open('new', os.O_RDONLY)\n"
        "text = open(os.open('../in', os.O_RDONLY, dir_fd=directory)).read()\n"
        "os.makedirs('next', exist_ok=True); Path('out').write_text(text + Path('next/../in').read_text())",
        ["echo 1 > in", 1, "rmdir next", 1],
    ),
    "listing continues after an append": (
        "Path('d/new').write_text('')\nfor entry in os.scandir('d'):\n"
        "    with open('index', 'a') as file: file.write('1')",
        ["mkdir d; touch d/a d/b", 1],
    ),
    "input is touched and rewritten": (
        "text = Path('in').read_text(); Path('in').touch(); Path('in').write_text(text + 'PARAMETER')",
        ["echo 0 > in", 1, 1],
    ),
    "written file is replaced and becomes a link": (
        "Path('out').write_text('first'); Path('new').write_text('second'); os.replace('new', 'out')",
        [1, "echo 0 > target; ln -sf target out", 1],
    ),
    "touch then write": ("Path('out').touch(); Path('out').write_text('PARAMETER')", [1, 2, 1, "rm out", 1]),
}


def read_entries(directory):
    return {
        str(path.relative_to(directory)): os.readlink(path)
        if path.is_symlink()
        else path.is_file() and path.read_bytes()
        for path in directory.rglob("*")
        if path.suffix != ".ipynb"
    }


@pytest.mark.parametrize("is_task", [False, True], ids=["cell", "task"])
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_files_equal_those_of_plain_python(cluster, tmp_path, scenario, is_task):
    body, steps = SCENARIOS[scenario]
    project, plain_directory = Project(tmp_path), tmp_path / "plain"
    plain_directory.mkdir()
    for step in steps:
        if isinstance(step, str):
            for directory in (project.directory, plain_directory):
                subprocess.run(step, shell=True, check=True, cwd=directory)
            continue
        definition = f"{IMPORTS}def run_step():\n" + textwrap.indent(
            body.replace("PARAMETER", str(step)), "    "
        )
        # The threads of pyarrow can abort the interpreter's shutdown.
        subprocess.run(
            [sys.executable, "-c", f"{definition}\nrun_step()\nos._exit(0)"], check=True, cwd=plain_directory
        )
        project.run(
            [
                definition,
                "import recell; recell.task(run_step).submit().result()" if is_task else "run_step()",
            ]
        )
        assert read_entries(project.directory) == read_entries(plain_directory)
