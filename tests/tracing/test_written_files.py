import os
import signal
from pathlib import Path

import psutil
import pytest

from recell.tracing.files.digests import FileDigests
from recell.tracing.observations.resolution import resolve_trace
from recell.tracing.outputs.effects import install_effects, save_effects
from tests.support.cluster import wait_until
from tests.support.traced_process import MemoryFileStore, TracedProcess, read_tree

DATASET = "import xarray; data = xarray.Dataset({'t': ('x', [1.0, 2.0])}); "
WRITERS = {
    "netcdf": (DATASET + "data.to_netcdf('out/t.nc')", "float(xarray.load_dataset('out/t.nc').t.sum())"),
    "zarr": (
        DATASET + "data.to_zarr('out/t', mode='w')",
        "float(xarray.open_zarr('out/t', chunks=None).t.sum())",
    ),
    "parquet": (
        DATASET + "import pandas; data.to_pandas().to_parquet('out/t')",
        "pandas.read_parquet('out/t').t.sum()",
    ),
    "memmap": (
        "import numpy; numpy.memmap('out/t', mode='w+', shape=3)[:] = 1",
        "numpy.fromfile('out/t', 'u1').sum()",
    ),
    "shell": (
        "os.system('echo 3 > out/a && cp -p out/a out/b && mv out/b out/t && rm out/a')",
        "int(Path('out/t').read_text())",
    ),
    "temporary directory": (
        "with tempfile.TemporaryDirectory() as d: "
        "Path(d, 't').write_text('3'); shutil.move(d + '/t', 'out/t')",
        "int(Path('out/t').read_text())",
    ),
}


@pytest.mark.parametrize("writer", WRITERS)
def test_staged_files_are_visible_to_the_task_alone_until_installed(process, directory, writer):
    write, read = WRITERS[writer]
    execution = process.execute(
        f"os.makedirs('out', exist_ok=True)\n{write}\nresult = {read}", stage_writes=True
    )
    assert execution.result == 3
    assert read_tree(directory) == {}
    assert execution.describe_changes() == []
    assert all(write.path.startswith("./out") for write in execution.trace.writes)
    store = MemoryFileStore()
    effects = save_effects(execution.trace.writes, store)
    install_effects(effects, execution.view, store, FileDigests())
    assert process.execute(f"result = {read}").result == 3
    assert writer == "shell" or execution.describe_changes() == []


def test_killed_attempt_leaves_no_files(directory, tmp_path):
    (tmp_path / "scratch").mkdir()
    with TracedProcess(directory, TMPDIR=str(tmp_path / "scratch")) as process, pytest.raises(EOFError):
        process.execute(
            "os.mkdir('out'); Path('out/t').write_text('1'); os.kill(os.getpid(), 9)", stage_writes=True
        )
    wait_until(lambda: not os.listdir(tmp_path / "scratch"))
    assert read_tree(directory) == {}


def test_replay_restores_modes_and_links_and_backs_up_unknown_content(any_process, directory):
    source = "Path('run.sh').write_text('1'); os.chmod('run.sh', 0o755); os.symlink('run.sh', 'latest')"
    execution, store = any_process.execute(source), MemoryFileStore()
    effects = save_effects(execution.trace.writes, store)
    status = (directory / "run.sh").stat()
    assert install_effects(effects, execution.view, store, FileDigests()) == []
    assert (directory / "run.sh").stat().st_ctime_ns == status.st_ctime_ns
    (directory / "run.sh").write_text("2")
    (directory / "latest").unlink()
    (backup_path,) = install_effects(effects, execution.view, store, FileDigests())
    assert Path(backup_path).read_text() == "2"
    assert read_tree(directory) == {"run.sh": b"1", "latest": b"1"}
    assert os.access(directory / "run.sh", os.X_OK)


def test_saved_plot_does_not_depend_on_its_earlier_version(process):
    execution = process.execute("import matplotlib.figure; matplotlib.figure.Figure().savefig('plot.png')")
    assert execution.describe_changes() == []


def test_user_test_for_an_existing_output_is_an_input(process):
    execution = process.execute("if not os.path.exists('cache'): Path('cache').write_text('1')")
    assert execution.describe_changes() == ["cache created"]


def test_conditionally_created_directory_is_an_input(process):
    source = "if not os.path.exists('out'): os.mkdir('out')\nPath('out/t').write_text('1')"
    assert process.execute(source).describe_changes() == ["out created"]
    assert process.execute(source).describe_changes() == []


@pytest.mark.parametrize("stage_writes", [True, False])
@pytest.mark.parametrize("mode", ["a", "r+"])
def test_in_place_modification_is_volatile(process, directory, mode, stage_writes):
    (directory / "series").write_text("1")
    execution = process.execute(f"with open('series', '{mode}') as f: f.write('22')", stage_writes)
    assert execution.list_reasons() == ["modified series in place"]
    assert (directory / "series").read_text() == {"a": "122", "r+": "22"}[mode]


def test_append_to_own_file_is_an_ordinary_write(process):
    source = "Path('t').write_text('1')\nwith open('t', 'a') as f: f.write('2')"
    execution = process.execute(source, stage_writes=True)
    assert execution.describe_changes() == []
    assert Path(execution.trace.writes[0].source).read_text() == "12"


def test_sqlite_query_is_a_read_and_an_update_is_volatile(process, directory):
    connect = "import sqlite3; c = sqlite3.connect('db'); c.execute({!r}); c.commit(); c.close()"
    assert process.execute(connect.format("create table t (x)"), stage_writes=True).list_reasons()
    assert os.listdir(directory) == ["db"]
    execution = process.execute(connect.format("select * from t"), stage_writes=True)
    assert execution.describe_changes() == []
    assert process.execute(connect.format("insert into t values (1)")).list_reasons()
    assert execution.describe_changes() == ["db content"]


def test_file_left_open_makes_each_writer_volatile(any_process):
    assert "open for writing" in any_process.execute("log = open('log', 'w')").list_reasons()[0]
    assert any_process.execute("pass").log is None
    assert any_process.execute("log.write('1'); log.close()").list_reasons() == ["modified log in place"]
    assert any_process.execute("pass").log is None


def test_task_can_execute_a_script_that_it_wrote(process):
    source = "Path('t').write_text('#!/bin/sh\\necho 3'); os.chmod('t', 0o755); "
    source += "result = subprocess.check_output('./t')"
    execution = process.execute(source, stage_writes=True)
    assert execution.result == b"3\n"
    assert "which it had written" in execution.list_reasons()[0]


def test_supervisor_exit_is_an_error_even_if_the_work_suppresses_it(process):
    process.execute("pass")
    (supervisor,) = psutil.Process(process.process.pid).children()
    source = (
        f"os.kill({supervisor.pid}, {signal.SIGKILL}); os.waitpid({supervisor.pid}, 0); os.path.exists('x')"
    )
    with pytest.raises(RuntimeError, match="SupervisorExitedError"):
        process.execute(source)


def test_output_that_is_removed_before_it_is_saved_is_volatile(process, directory):
    execution = process.execute("Path('out').write_text('1')")
    (directory / "out").unlink()
    trace = resolve_trace(execution.log, execution.view, FileDigests())
    assert trace.volatile_reasons and not trace.writes
