"""What work learns about a path stays an input, although it then writes or deletes that path."""

import contextlib
import shutil
import sqlite3
import subprocess
import sys

import pytest

from recell.tracing.files.digests import FileDigests
from recell.tracing.outputs.effects import install_effects, save_effects
from tests.support.traced_process import MemoryFileStore

pytestmark = pytest.mark.parametrize("stage_writes", [False, True], ids=["cell", "task"])

# The shell command before the work, the work, and a command after which it would act differently.
DEPENDENT_CASES = [
    ("", "if not os.path.isdir('out'): os.makedirs('out', exist_ok=True)", ""),
    ("", "os.mkdir('out')", ""),
    ("", "os.makedirs('out/a')", ""),
    ("", "Path('out/a').mkdir(parents=True)", ""),
    ("", "os.system('mkdir out')", ""),
    ("mkdir out", "os.system('mkdir out')", "rmdir out"),
    ("mkdir out", "if os.path.isdir('out'): Path('out/a').write_text('1')", "rm -r out"),
    ("mkdir in", "shutil.copytree('in', 'out')", ""),
    ("mkdir in", "os.system('cp -r in out')", ""),
    ("touch in", "os.system('cp -n in out')", ""),
    ("touch in", "os.system('cp in out')", "rm out; mkdir out"),
    ("touch in", "shutil.copy('in', 'out')", "rm out; mkdir out"),
    ("", "os.system('cp out old; echo 1 > out')", ""),
    ("touch out", "os.remove('out')", ""),
    ("touch out", "os.system('rm out')", ""),
    ("ln -s absent out", "os.remove('out')", ""),
    ("", "Path('out').unlink(missing_ok=True)", "mkdir out"),
    ("", "os.system('rm -f out')", "mkdir out"),
    ("mkdir out", "os.system('rm -d out')", "mkdir out; touch out/a"),
    ("mkdir out", "os.rmdir('out')", "touch out"),
    ("mkdir out", "shutil.rmtree('out')", ""),
    ("mkdir out", "shutil.rmtree('out', ignore_errors=True)", "touch out"),
    ("mkdir out in", "shutil.rmtree('out', ignore_errors=True)", "ln -s in out"),
]
INDEPENDENT_SOURCES = [
    "os.makedirs('out/a', exist_ok=True)",
    "Path('out/a').mkdir(parents=True, exist_ok=True)",
    "Path('out').unlink(missing_ok=True); Path('out').write_text('1')",
    "shutil.rmtree('out', ignore_errors=True); os.makedirs('out/a')",
    "shutil.copy('in/a', 'out')",
    "shutil.copytree('in', 'out', dirs_exist_ok=True)",
    "tempfile.mkdtemp(dir='.')",
    "os.system('mkdir -p out/a')",
    "os.system('cp in/a out')",
    "os.system('cp in/a partial; mv partial out')",
    "os.system('rm -f out; echo 1 > out')",
    "os.system('rm -rf out; mkdir out out/a')",
    "os.system('mkdir -p out; tar xf in.tar -C out')",
]


def run_shell(directory, command):
    subprocess.run(command, shell=True, check=True, cwd=directory)


def execute_and_publish(process, source, stage_writes):
    execution, store = process.execute(source, stage_writes), MemoryFileStore()
    effects = save_effects(execution.trace.writes, store)
    install_effects(effects, execution.view, store, FileDigests())
    return execution


@pytest.mark.parametrize(("setup", "source", "change"), DEPENDENT_CASES)
def test_earlier_state_of_an_output_is_an_input(process, directory, stage_writes, setup, source, change):
    run_shell(directory, setup)
    execution = execute_and_publish(process, source, stage_writes)
    run_shell(directory, change)
    assert execution.describe_changes()


@pytest.mark.parametrize("source", INDEPENDENT_SOURCES)
def test_call_that_accepts_either_state_does_not_depend_on_it(process, directory, stage_writes, source):
    run_shell(directory, "mkdir in; echo 1 > in/a; tar cf in.tar in")
    executions = [execute_and_publish(process, source, stage_writes) for _ in range(2)]
    assert [execution.describe_changes() for execution in executions] == [[], []]
    run_shell(directory, "rm -rf out")
    assert [execution.describe_changes() for execution in executions] == [[], []]


@pytest.mark.parametrize("removal", ["shutil.rmtree('out', ignore_errors=True)", "os.system('rm -rf out')"])
def test_removal_of_an_absent_tree_is_repeated(process, directory, stage_writes, removal):
    execution, store = process.execute(f"{removal}; os.makedirs('out/a')", stage_writes), MemoryFileStore()
    effects = save_effects(execution.trace.writes, store)
    run_shell(directory, "mkdir -p out/a; touch out/a/other")
    install_effects(effects, execution.view, store, FileDigests())
    assert list((directory / "out/a").iterdir()) == []


def test_new_directory_that_is_entered_and_removed_leaves_the_work_reusable(process, stage_writes):
    source = "os.makedirs('work/a'); subprocess.run('true', cwd='work/a'); shutil.rmtree('work/a')"
    assert process.execute(source, stage_writes).describe_changes() == []


@pytest.mark.skipif(not shutil.which("cdo"), reason="cdo is not installed")
@pytest.mark.parametrize(("operator", "changes"), [("cat", ["out.nc created"]), ("copy", [])])
def test_output_of_cdo_is_an_input_if_it_would_append(process, directory, stage_writes, operator, changes):
    run_shell(directory, "cdo -s -f nc4 const,1,r2x2 in.nc")
    execution = execute_and_publish(process, f"os.system('cdo -s {operator} in.nc out.nc')", stage_writes)
    assert execution.describe_changes() == changes


@pytest.mark.parametrize("read", ["h5py.File('state.h5').close()", "os.system('cat state.h5 > /dev/null')"])
def test_hdf5_file_that_is_read_and_then_overwritten_is_an_input(process, stage_writes, read):
    pytest.importorskip("h5py")
    process.execute("import contextlib, h5py, netCDF4")
    for value in (1, 2):
        source = f"with contextlib.suppress(FileNotFoundError): {read}\n"
        source += f"with h5py.File('state.h5', 'w') as file: file['value'] = {value}"
        execution = execute_and_publish(process, source, stage_writes)
        assert "state.h5" in (execution.list_reasons() or execution.describe_changes() or [""])[0]


def test_file_that_is_read_through_linecache_is_an_input(process, directory, stage_writes):
    (directory / "grid.asc").write_text("1\n")
    source = "import linecache; result = linecache.getline('grid.asc', 1)"
    executions = [process.execute(source, stage_writes) for _ in range(2)]
    (directory / "grid.asc").write_text("2\n")
    assert [execution.describe_changes() for execution in executions] == [["grid.asc content"]] * 2
    assert process.execute(source, stage_writes).result == "2\n"


@pytest.mark.parametrize("options", [[], ["-Xpycache_prefix=cache"]])
def test_source_of_bytecode_that_a_subprocess_reads_is_an_input(process, directory, stage_writes, options):
    (directory / "settings.py").write_text("THRESHOLD = 30")
    command = [sys.executable, "-ES", *options, "-c", "import settings"]
    subprocess.run(command, check=True, cwd=directory)
    execution = process.execute(f"subprocess.run({command}, check=True)", stage_writes)
    (directory / "settings.py").write_text("THRESHOLD = 35")
    assert set(execution.describe_changes()) >= {"settings.py content"}


def test_absence_of_a_write_ahead_log_is_an_input(process, directory, stage_writes):
    with contextlib.closing(sqlite3.connect(directory / "db")) as connection:
        connection.executescript("pragma journal_mode=wal; create table t (x)")
    source = "import sqlite3; c = sqlite3.connect('db'); c.execute('select * from t'); c.close()"
    execution = process.execute(source, stage_writes)
    assert execution.describe_changes() == []
    with contextlib.closing(sqlite3.connect(directory / "db")) as connection:
        connection.executescript("insert into t values (1)")
        assert "db-wal created" in execution.describe_changes()


def test_file_that_is_created_by_appending_and_deleted_is_an_input(process, directory, stage_writes):
    execution = process.execute("open('rows', 'a').close(); os.remove('rows')", stage_writes)
    (directory / "rows").write_text("1")
    assert execution.describe_changes() == ["rows created"]


def test_size_of_a_file_that_is_opened_for_appending_is_an_input(process, directory, stage_writes):
    (directory / "rows").write_text("header")
    execution = process.execute("with open('rows', 'a') as f: f.tell() or f.write('header')", stage_writes)
    assert execution.describe_changes() == []
    (directory / "rows").unlink()
    assert execution.describe_changes() == ["rows missing"]
