"""The steps by which a name reached its file are inputs: links, PATH and the names of directories."""

import os
import shutil
import subprocess

import msgspec
import pytest

from recell.tracing.files.digests import FileDigests
from recell.tracing.observations.resolution import resolve_trace
from tests.support.traced_process import TracedProcess

RUNS = "for n in 1 2; do mkdir -p run$n/out; echo $n > run$n/a; done; ln -s run1 latest; ln -s run1/out out"
PROGRAMS = "mkdir -p ../a ../b a b; for d in ../a ../b a b; do cp /bin/true $d/model; done"


def run_shell(directory, command):
    subprocess.run(command, shell=True, check=True, cwd=directory)


def describe_changes_in_copy(execution, directory):
    execution.trace = resolve_trace(execution.log, execution.view, FileDigests(), outputs=[])
    working_directory = os.path.relpath(execution.view.working_directory, execution.view.directory)
    view = msgspec.structs.replace(
        execution.view,
        directory=str(directory),
        working_directory=str((directory / working_directory).resolve()),
    )
    return execution.describe_changes(view)


@pytest.mark.parametrize("stage_writes", [False, True], ids=["cell", "task"])
@pytest.mark.parametrize(
    ("source", "change"),
    [
        ("open('out/../a')", "ln -sfn run2/out out"),
        ("open('latest/out/../a')", "ln -sfn run2 latest"),
        ("os.system('cat out/../a')", "mv run1 old; ln -s run2 run1"),
        ("open('run1/out/../a')", "rmdir run1/out; ln -s ../run2/out run1/out"),
        ("os.path.exists('out/../b')", "touch run2/b; ln -sfn run2/out out"),
        ("os.chdir('latest')", "ln -sfn run2 latest"),
        ("os.system('cd -P out; cat ../a')", "ln -sfn run2/out out"),
    ],
)
def test_link_that_normalization_removes_is_an_input(process, directory, stage_writes, source, change):
    run_shell(directory, RUNS)
    execution = process.execute(source, stage_writes)
    assert execution.describe_changes() == []
    run_shell(directory, change)
    assert any("link target" in item for item in execution.describe_changes())


def test_absolute_link_leads_to_the_same_file_in_a_copy(process, directory, tmp_path):
    run_shell(directory, f"{RUNS}; ln -sfn $PWD/run1/out out")
    execution = process.execute("open('out/../a')")
    copy = shutil.copytree(directory, tmp_path / "copy", symlinks=True)
    view = msgspec.structs.replace(execution.view, directory=str(copy), working_directory=str(copy))
    assert execution.describe_changes(view) == []
    (directory / "run1/a").write_text("3")
    assert execution.describe_changes(view)


@pytest.mark.parametrize(
    ("setup", "source"),
    [
        ("", "open('../project/a')"),
        ("", "os.listdir('../project')"),
        ("", "open('../../first/b')"),
        ("import xarray", "xarray.load_dataset('../project/a.nc')"),
        ("os.chdir('..')", "open('project/a')"),
    ],
)
def test_path_through_the_notebooks_ancestors_depends_on_their_names(tmp_path, setup, source):
    (directory := tmp_path / "first/project").mkdir(parents=True)
    run_shell(directory, "touch a ../b")
    with TracedProcess(directory) as process:
        process.execute(setup + "; xarray.Dataset().to_netcdf('a.nc')" * ("xarray" in setup))
        execution = process.execute(source)
    shutil.copytree(tmp_path / "first", tmp_path / "other/first")
    assert describe_changes_in_copy(execution, tmp_path / "other/first/project") == []
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    copy = shutil.copytree(directory, tmp_path / "second/experiment")
    assert any("name of the directory" in item for item in describe_changes_in_copy(execution, copy))


@pytest.mark.parametrize(
    ("source", "uses_location"),
    [
        ("Path('a').resolve().parent.name.upper()", True),
        ("len(os.path.abspath('a'))", True),
        ("[hash(os.path.realpath(name)) for name in 'a']", True),
        ("def f():\n path = Path('a').absolute()\n return path.parts[-2]\nf()", True),
        ("os.system('basename $PWD > label')", True),
        ("open(os.path.abspath('a')).read()", False),
        ("def f():\n path = Path('a').resolve()\n return path.read_text(), path.stem\nf()", False),
    ],
)
def test_use_of_a_part_of_an_absolute_path_depends_on_the_location(
    process, directory, tmp_path, source, uses_location
):
    (directory / "a").touch()
    execution = process.execute(source)
    changes = describe_changes_in_copy(execution, shutil.copytree(directory, tmp_path / "copy"))
    assert changes == ["absolute path of the notebook directory"] * uses_location


@pytest.mark.parametrize(
    "source", ["os.system('model')", "subprocess.run('model')", "subprocess.run(shutil.which('model'))"]
)
def test_search_for_a_program_under_a_root_is_an_input(directory, source):
    run_shell(directory, f"{PROGRAMS}; cp /bin/false b/model")
    with TracedProcess(directory, PATH=f"{directory}/a:/usr/bin:/bin") as process:
        execution = process.execute(source)
    assert execution.describe_changes() == []
    environ = execution.view.environ | {"PATH": f"{directory}/b:/usr/bin:/bin"}
    assert "program model" in execution.describe_changes(
        msgspec.structs.replace(execution.view, environ=environ)
    )


@pytest.mark.parametrize("source", ["subprocess.run('../b/model')", "os.system('PATH=../b model')"])
def test_program_behind_another_on_the_search_path_is_an_input(directory, tmp_path, source):
    run_shell(directory, PROGRAMS)
    with TracedProcess(directory, PATH=f"{tmp_path}/a:{tmp_path}/b:/usr/bin:/bin") as process:
        execution = process.execute(source)
    assert execution.describe_changes() == []
    run_shell(directory, "cp /bin/false ../b/model")
    assert "../b/model content" in execution.describe_changes()


@pytest.mark.parametrize(
    ("setup", "source", "change"),
    [
        ("touch a; chmod 755 a", "os.chmod('a', 0o755)", "chmod 644 a"),
        ("touch a b", "os.system('mv -n a b')", "rm a"),
        ("", "os.symlink('a', 'b'); os.unlink('b')", "ln -s absent b"),
    ],
)
def test_state_that_decides_the_outcome_of_a_change_is_an_input(process, directory, setup, source, change):
    run_shell(directory, setup)
    execution = process.execute(source)
    assert execution.describe_changes() == []
    run_shell(directory, change)
    assert execution.describe_changes()


def test_literal_in_a_catalogue_is_checked_beside_the_derived_path(process, directory, tmp_path):
    header = b"path\n"
    (directory / "catalogue").write_bytes(header + bytes(directory / "a.nc"))
    process.execute("import xarray; xarray.Dataset().to_netcdf('a.nc')")
    literal = f"open('catalogue').read()[{len(header)}:]"
    execution = process.execute(f"xarray.load_dataset('a.nc'), xarray.load_dataset({literal})")
    copy = shutil.copytree(directory, tmp_path / "copy")
    (directory / "a.nc").write_text("other")
    view = msgspec.structs.replace(execution.view, directory=str(copy), working_directory=str(copy))
    assert execution.describe_changes(view)
