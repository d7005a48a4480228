"""Reused work leaves the directories, modes and links that its calls would."""

import os
import shutil
import subprocess
import sys

import pytest

from tests.support.notebooks import Project

IMPORTS = "import contextlib, os, shutil\nfrom pathlib import Path\n"
RENAME = "Path('partial').write_text('1'); os.replace('partial', 'out')"
NEW_SOURCE_MODE = "rm out; chmod 600 in"
# A statement, and the shell command between its two runs.
CASES = {
    "temporary link": (RENAME, "rm out; ln -s in partial"),
    "rename over an equal file": (RENAME, "chmod 750 out"),
    "rename over another file": (RENAME, "echo other > out; chmod 750 out"),
    "edited copy": ("shutil.copy('in', 'out'); Path('out').write_text('1')", NEW_SOURCE_MODE),
    "copy by a program": ("os.system('cp in out')", NEW_SOURCE_MODE),
    "copy with attributes": ("os.system('cp -p in out')", NEW_SOURCE_MODE),
    "compressed copy": ("os.system('gzip -kn in; mv in.gz out')", NEW_SOURCE_MODE),
    "link between outputs": ("Path('out').write_text('1'); os.link('out', 'link')", "rm out link"),
    "link to an input": ("os.link('in', 'link')", "rm link"),
}


def read_attributes(directory):
    return {
        str(path.relative_to(directory)): (
            oct(path.lstat().st_mode),
            path.is_file() and (path.stat().st_nlink, path.read_bytes()),
        )
        for path in directory.rglob("*")
        if path.suffix != ".ipynb"
    }


@pytest.fixture(autouse=True)
def default_umask():
    previous_umask = os.umask(0o022)
    yield
    os.umask(previous_umask)


@pytest.mark.parametrize("call", ["write()", "recell.task(write).submit().result()"], ids=["cell", "task"])
@pytest.mark.parametrize("case", CASES)
def test_second_run_equals_plain_python(cluster, tmp_path, case, call):
    statement, change = CASES[case]
    definition = f"{IMPORTS}def write():\n    with contextlib.suppress(FileNotFoundError): {statement}"
    project, plain_directory = Project(tmp_path), tmp_path / "plain"
    plain_directory.mkdir()
    for command in ("mkdir results; echo input > in", change):
        for directory in (project.directory, plain_directory):
            subprocess.run(command, shell=True, check=True, cwd=directory)
        subprocess.run([sys.executable, "-c", f"{definition}\nwrite()"], check=True, cwd=plain_directory)
        project.run([definition, f"import recell\n{call}"])
        assert read_attributes(project.directory) == read_attributes(plain_directory)


@pytest.mark.parametrize("call", ["write()", "recell.task(write).submit().result()"], ids=["cell", "task"])
def test_renamed_file_keeps_the_mode_of_a_temporary_umask(cluster, tmp_path, call):
    project = Project(tmp_path)
    cells = [f"{IMPORTS}import recell\ndef write(): {RENAME}", f"os.umask(0o027)\n{call}\nos.umask(0o022)"]
    project.run(cells)
    assert project.run(cells).executed == []
    assert (project.directory / "out").stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize("call", ["write()", "recell.task(write).submit().result()"], ids=["cell", "task"])
def test_reused_write_creates_a_missing_parent(cluster, tmp_path, call):
    project = Project(tmp_path)
    (project.directory / "results").mkdir()
    definition = "def write(): COUNT('write'); Path('results/out').write_text('1')"
    project.run([f"{IMPORTS}import recell\n{definition}", call])
    shutil.rmtree(project.directory / "results")
    assert not project.run().counts
    assert (project.directory / "results/out").read_text() == "1"
