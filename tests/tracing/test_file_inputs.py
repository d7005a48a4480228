import os
import shutil
import time
import types

import msgspec
import pytest

from recell.formats.trace import ObservationKind
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.states import get_directory_signature, guard_racy_read
from recell.tracing.files.status import StatusReader
from recell.tracing.files.timestamps import is_settled
from recell.tracing.observations.resolution import resolve_trace
from tests.support.cluster import wait_until
from tests.support.traced_process import TracedProcess


def relocate_view(execution, directory):
    return msgspec.structs.replace(execution.view, directory=str(directory), working_directory=str(directory))


def test_work_that_touches_nothing_has_no_log(any_process):
    assert any_process.execute("result = 1 + 1").log is None


@pytest.mark.parametrize(
    "source",
    [
        "open('input.txt').read()",
        "subprocess.run(['cat', 'input.txt'])",
        "os.system('cat < input.txt')",
        "import ctypes; ctypes.CDLL(None).fopen(b'input.txt', b'r')",
        "os.open('input.txt', os.O_RDONLY, dir_fd=os.open('.', os.O_RDONLY))",
        "import threading; t = threading.Thread(target=open, args=['input.txt']); t.start(); t.join()",
        "os.waitpid(os.fork() or os._exit(not open('input.txt')), 0)",
        "open('../project/./input.txt', 'r+').close()",
    ],
)
def test_every_way_to_open_a_file_is_observed(process, directory, source):
    (directory / "input.txt").write_text("1")
    execution = process.execute(source)
    os.utime(directory / "input.txt", (0, 0))
    assert execution.describe_changes() == []
    (directory / "input.txt").write_text("2")
    assert execution.describe_changes() == ["input.txt content"]


@pytest.mark.parametrize("opener", ["netCDF4.Dataset", "h5py.File", "xarray.open_dataset"])
def test_native_readers_are_observed(any_process, opener):
    write = "import h5py, netCDF4, xarray; xarray.Dataset({{'t': {}}}).to_netcdf('t.nc')"
    assert any_process.execute(write.format(1)).describe_changes() == []
    execution = any_process.execute(f"{opener}('t.nc').close()")
    assert any_process.execute(write.format(2)).describe_changes() == []
    assert execution.describe_changes() == ["t.nc content"]


def test_xarray_file_cache_does_not_hide_a_read(process, directory):
    process.execute("import xarray; xarray.Dataset({'t': ('x', [1, 2])}).to_netcdf('t.nc')")
    process.execute("dataset = xarray.open_dataset('t.nc', cache=False)")
    assert process.execute("dataset.t.values").get_subjects(ObservationKind.FILE) == ["./t.nc"]
    os.replace(shutil.copy(directory / "t.nc", directory / "new.nc"), directory / "t.nc")
    assert "opened before the file changed" in process.execute("dataset.t.values").list_reasons()[0]


@pytest.mark.parametrize("source", ["glob.glob('*.nc')", "list(Path().glob('*.nc'))"])
def test_glob_depends_on_matching_names_only(any_process, directory, source):
    (directory / "1990.nc").touch()
    execution = any_process.execute(source)
    (directory / "plot.png").touch()
    assert execution.describe_changes() == []
    (directory / "1991.nc").touch()
    assert execution.describe_changes() == ["*.nc listing"]


def test_absent_path_is_an_input(any_process, directory):
    execution = any_process.execute("os.path.exists('override.json')")
    (directory / "override.json").touch()
    assert execution.describe_changes() == ["override.json created"]


def test_library_imports_depend_only_on_modules_that_would_shadow_them(any_process, directory):
    execution = any_process.execute("import xarray, matplotlib.pyplot; xarray.backends.list_engines()")
    paths = [item for item in execution.trace.observations if item.kind != ObservationKind.IDENTITY]
    assert all(item.subject.startswith("./") and not item.state for item in paths)
    (directory / "xarray.py").touch()
    assert execution.describe_changes() == ["xarray.py created"]


def test_module_imported_by_a_task_is_an_input(process, directory):
    (directory / "helpers.py").write_text("LIMIT = 1")
    execution = process.execute("__import__('help' + 'ers')", stage_writes=True)
    (directory / "helpers.py").write_text("LIMIT = 2")
    assert execution.describe_changes() == ["helpers.py content"]


def test_input_that_changes_during_the_work_makes_it_volatile(process, directory):
    (directory / "input.txt").write_text("1")
    process.execute("from recell.tracing.scope import suspend_tracing")
    execution = process.execute(
        "open('input.txt')\nwith suspend_tracing(): Path('input.txt').write_text('22')"
    )
    assert execution.list_reasons() == ["read input.txt, which then changed or became unreadable"]


def test_rewrite_within_one_timestamp_tick_makes_the_work_volatile(process):
    process.execute("from recell.tracing.scope import suspend_tracing")
    write = "with suspend_tracing(): Path('input.txt').write_text('{}')"
    for _ in range(5):
        source = f"{write.format(1)}\nopen('input.txt')\n{write.format(2)}"
        assert process.execute(source).list_reasons()


def test_file_with_a_recent_whole_second_timestamp_is_hashed_when_opened(tmp_path):
    digests = set()
    for text in "12":
        (tmp_path / "input").write_text(text)
        status = types.SimpleNamespace(
            st_dev=0, st_ino=1, st_size=1, st_ctime_ns=int(time.time() + 60) * 10**9
        )
        digests.add(guard_racy_read(str(tmp_path / "input"), status))
    assert len(digests) == 2


@pytest.mark.parametrize("path", ["'latest'", "os.readlink('latest')"])
def test_retargeted_symlink_is_a_change(process, directory, path):
    (directory / "v1").write_text("1")
    (directory / "v2").write_text("2")
    (directory / "latest").symlink_to("v1")
    execution = process.execute(f"open({path}).read()")
    (directory / "latest").unlink()
    (directory / "latest").symlink_to("v2")
    assert execution.describe_changes()


def test_data_root_can_be_mounted_elsewhere(directory, tmp_path):
    (tmp_path / "era5").mkdir()
    (tmp_path / "era5/1990.nc").write_text("1")
    with TracedProcess(directory, RECELL_DATA_ROOTS=f"era5={tmp_path}/era5/") as process:
        execution = process.execute(f"open('{tmp_path}/era5/1990.nc'); os.listdir('{tmp_path}/era5')")
    assert execution.get_subjects(ObservationKind.FILE) == ["era5/1990.nc"]
    roots = {"era5": str(shutil.move(tmp_path / "era5", tmp_path / "mounted"))}
    assert execution.describe_changes(msgspec.structs.replace(execution.view, roots=roots)) == []
    assert "era5/1990.nc missing" in execution.describe_changes(
        msgspec.structs.replace(execution.view, roots={})
    )


@pytest.mark.parametrize(("path", "subject"), [("../t.nc", "./../t.nc"), ("~/t.nc", "~/t.nc")])
def test_path_that_a_library_makes_absolute_stays_relative(directory, tmp_path, path, subject):
    with TracedProcess(directory, HOME=str(tmp_path)) as process:
        writes = process.execute(f"import xarray; xarray.Dataset().to_netcdf('{path}')").trace.writes
        execution = process.execute(f"xarray.load_dataset('{path}')")
    assert [write.path for write in writes] == execution.get_subjects(ObservationKind.FILE) == [subject]


@pytest.mark.parametrize(
    "source",
    ["os.getcwd()", "Path.cwd()", "os.path.abspath('x')", "Path('x').resolve()", "Path('x').absolute()"],
)
def test_absolute_paths_in_user_code_depend_on_the_location(process, tmp_path, source):
    execution = process.execute(source)
    assert execution.describe_changes() == []
    assert execution.describe_changes(relocate_view(execution, tmp_path)) == [
        "absolute path of the notebook directory"
    ]


def test_absolute_path_that_is_not_in_the_result_does_not_depend_on_the_location(process, directory):
    execution = process.execute("os.path.abspath('x')")
    assert not resolve_trace(execution.log, execution.view, FileDigests(), [b"42"]).observations
    assert resolve_trace(execution.log, execution.view, FileDigests(), [bytes(directory / "x")]).observations


def test_ignored_paths_and_ignored_reads_are_not_inputs(directory):
    (directory / "logs").mkdir()
    (directory / "block").touch()
    with TracedProcess(directory, RECELL_IGNORE_PATHS="logs") as process:
        assert process.execute("open('logs/run.log', 'a').write('x'); os.listdir('logs')").log is None
        process.execute("from recell.tracing.scope import ignore_reads")
        execution = process.execute("with ignore_reads(): open('block')")
    assert not execution.trace.observations
    assert execution.log.touched_files


def test_unusual_file_names(process, directory):
    name = "données " + "x" * 200 + "/" + "y" * 200
    (directory / name).parent.mkdir()
    (directory / name).touch()
    assert process.execute(f"open({name!r})").get_subjects(ObservationKind.FILE) == [f"./{name}"]
    assert "not valid UTF-8" in process.execute(r"os.path.exists(b'\xff')").list_reasons()[0]


def test_literal_absolute_path_is_not_relative_to_the_notebook(process, directory):
    (directory / "mask").touch()
    (directory / "helpers.py").write_text("def load(): open(__file__.replace('helpers.py', 'mask'))")
    assert process.execute(f"open('{directory}/mask')").get_subjects(ObservationKind.FILE) == [
        f"{directory}/mask"
    ]
    process.execute("import helpers")
    assert process.execute("helpers.load()").get_subjects(ObservationKind.FILE) == [
        "./mask",
        f"{directory}/mask",
    ]


@pytest.mark.parametrize(
    ("expression", "field"),
    [
        ("fsspec.filesystem('file').modified('a.txt')", "mtime"),
        ("fsspec.filesystem('file').info('a.txt')", "mtime"),
        ("fsspec.filesystem('file').ls('.', detail=True)", "mtime"),
        ("fsspec.filesystem('file').size('a.txt')", None),
        ("os.access('a.txt', os.X_OK)", "mode"),
    ],
)
def test_metadata_that_a_library_returns_is_an_input(process, directory, expression, field):
    (directory / "a.txt").write_text("1")
    execution = process.execute(f"import fsspec; {expression}")
    os.utime(directory / "a.txt", (1, 1))
    (directory / "a.txt").chmod(0o700)
    assert execution.describe_changes()[:1] == ([f"a.txt {field}"] if field else [])


def test_unchanged_directory_is_not_listed_again(process, directory, monkeypatch):
    wait_until(lambda: is_settled(str(directory), directory.stat()))
    if not get_directory_signature(str(directory), StatusReader()):
        pytest.skip("the times of a directory are not trusted on this file system")
    execution = process.execute("glob.glob('*.nc')")
    with monkeypatch.context() as patch:
        patch.delattr(os, "scandir")
        assert execution.describe_changes() == []
    (directory / "new.nc").touch()
    assert execution.describe_changes() == ["*.nc listing"]
