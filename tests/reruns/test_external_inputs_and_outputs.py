"""Files, environment variables, programs and URLs, used by a cell and by a task."""

import os
import shutil

import pytest
import xarray

from tests.support.http_server import run_http_server
from tests.support.notebooks import Project

DEFINE_READ = "import recell\n@recell.task\ndef read(path):\n    COUNT(path)\n    return open(path).read()\n"


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.fixture(params=["cell", "task"])
def write_work(project, request):
    """A function that writes a notebook which prints the result of a function body."""

    def write_notebook(*lines):
        definition = "\n    ".join(["def work():", "COUNT('work')", "import glob, os, subprocess", *lines])
        call = "work()" if request.param == "cell" else "recell.task(work).submit().result()"
        project.write_notebook([f"import recell\n{definition}", f"print({call})"])

    return write_notebook


def check_executions(project, expected_count):
    result = project.check()
    assert result.counts["work"] == expected_count, result.get_reason(2)


def write_dataset(path, values):
    xarray.Dataset({"t": ("x", values)}).to_netcdf(path)


def test_environment_variable_and_time_zone(project, write_work):
    write_work("import time", "return os.environ.get('REGION'), time.localtime(0).tm_hour")
    check_executions(project, 1)
    for name, value, expected_count in [("UNRELATED", "1", 0), ("REGION", "arctic", 1), ("TZ", "XXX-5", 1)]:
        project.environment[name] = value
        check_executions(project, expected_count)


def test_replaced_program(project, write_work, tmp_path):
    project.write_file("../bin/regrid", "#!/bin/sh\necho 1").chmod(0o755)
    project.environment["PATH"] = f"{tmp_path}/bin:{os.environ['PATH']}"
    write_work("return subprocess.check_output('regrid')")
    check_executions(project, 1)
    check_executions(project, 0)
    project.write_file("../bin/regrid", "#!/bin/sh\necho 2")
    check_executions(project, 1)


def test_shell_escape(project):
    project.write_file("input.txt", "1\n")
    cells = ["lines = get_ipython().getoutput('cat input.txt')", "!cat input.txt", "print(lines)"]
    project.check(cells, executed=[1, 2, 3])
    project.copy_for_colleague().check(cells, executed=[])
    project.write_file("input.txt", "2\n")
    project.check(cells, executed=[1, 2, 3])


def test_rewritten_input_reruns_only_its_task(project):
    for name in "abc":
        project.write_file(name, "1")
    project.check([DEFINE_READ, "print(read.map('abc').result())"])
    project.write_file("b", "2")
    assert project.check().counts == {"b": 1}


def test_read_hidden_by_lru_cache_in_tasks(project):
    project.write_file(
        "helpers.py", "import functools\n@functools.cache\ndef load(): return open('mask').read()"
    )
    project.write_file("mask", "1")
    definition = (
        "import helpers, recell\n@recell.task\ndef work(i):\n    COUNT('work')\n    return helpers.load()"
    )
    project.check([definition, "print(work.map(range(8)).result())"])
    project.write_file("mask", "2")
    assert project.check().counts == {"work": 8}


@pytest.mark.parametrize("is_in_module", [True, False])
def test_read_hidden_by_lru_cache_in_cells(project, is_in_module):
    definition = "import functools\n@functools.cache\ndef load(): return open('mask').read()"
    project.write_file("helpers.py", definition)
    project.write_file("mask", "1")
    project.check(["from helpers import load" if is_in_module else definition, "load();", "print(load())"])
    project.write_file("mask", "2")
    project.check()


def test_read_through_a_handle_from_an_earlier_cell(project):
    write_dataset(project.directory / "t.nc", [1])
    project.check(["import netCDF4; dataset = netCDF4.Dataset('t.nc')", "print(dataset['t'][0])"])
    write_dataset(project.directory / "t.nc", [2])
    project.check()


def test_rewritten_or_removed_zarr_chunk(project, write_work):
    import zarr

    array = zarr.create_array(project.directory / "t.zarr", shape=(4,), chunks=(2,), dtype="i4")
    array[:] = 1
    write_work("import zarr", "return zarr.open_array('t.zarr', mode='r')[:2].sum()")
    check_executions(project, 1)
    for start, value, expected_count in [(2, 5, 0), (0, 5, 1), (0, 0, 1), (0, 7, 1)]:
        array[start : start + 2] = value
        check_executions(project, expected_count)


def test_file_opened_by_a_c_library(project, write_work):
    write_dataset(project.directory / "t.nc", [1])
    write_work("import netCDF4", "return int(netCDF4.Dataset('t.nc')['t'][0])")
    check_executions(project, 1)
    check_executions(project, 0)
    write_dataset(project.directory / "t.nc", [2])
    check_executions(project, 1)


def test_file_replaced_after_lazy_opening(project):
    write_dataset(project.directory / "t.nc", [1])
    cells = ["import xarray; dataset = xarray.open_dataset('t.nc')"]
    project.check(cells)
    for value in (2, 3):
        write_dataset(project.directory / "t.nc", [value])
        project.check([*cells, "print(dataset.t.values)"], executed=[1, 2])


def test_renamed_input(project, write_work):
    path = project.write_file("data/a.txt", "1")
    write_work("return {path: open(path).read() for path in glob.glob('data/*')}")
    check_executions(project, 1)
    path.rename(path.with_name("b.txt"))
    check_executions(project, 1)


def test_line_ending_changes_with_equal_size_and_mtime(project, write_work):
    path = project.write_file("input.txt", b"a\nb")
    status = path.stat()
    write_work("return open('input.txt', 'rb').read()")
    check_executions(project, 1)
    path.write_bytes(b"a\rb")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    check_executions(project, 1)


def test_new_glob_match_and_appearing_file(project, write_work):
    write_work("return sorted(glob.glob('*.nc')), os.path.exists('override')")
    check_executions(project, 1)
    for name, expected_count in [("notes.txt", 0), ("1990.nc", 1), ("override", 1)]:
        project.write_file(name, "")
        check_executions(project, expected_count)


def test_symlink_and_url_lead_to_other_data(project, write_work):
    project.write_file("v1/t", "1")
    project.write_file("v2/t", "2")
    (project.directory / "latest").symlink_to("v1")
    project.environment["no_proxy"] = "127.0.0.1"
    with run_http_server(bodies := {"/t": b"1"}) as url:
        write_work(
            "import fsspec", f"return open('latest/t').read(), fsspec.filesystem('http').cat('{url}/t')"
        )
        check_executions(project, 1)
        check_executions(project, 0)
        bodies["/t"] = b"2"
        check_executions(project, 1)
        (project.directory / "latest").unlink()
        (project.directory / "latest").symlink_to("v2")
        check_executions(project, 1)


def test_unversioned_download_reruns_with_early_cutoff(project):
    project.environment["no_proxy"] = "127.0.0.1"
    with run_http_server(bodies := {"/unversioned": b"1"}) as url:
        project.check([f"import urllib.request; x = urllib.request.urlopen('{url}/unversioned').read()", "x"])
        project.check(executed=[1])
        bodies["/unversioned"] = b"2"
        project.check(executed=[1, 2])


def test_output_is_restored_after_deletion_or_an_edit_in_place(project, write_work):
    write_work("os.makedirs('out', exist_ok=True)", "with open('out/t', 'w') as f: f.write('1' * 1000)")
    path = project.directory / "out/t"
    check_executions(project, 1)
    with path.open("r+") as stream:
        stream.write("2")
    check_executions(project, 0)
    assert path.read_text() == "1" * 1000
    shutil.rmtree(path.parent)
    check_executions(project, 0)
    assert path.read_text() == "1" * 1000


def test_task_reads_the_file_that_its_predecessor_wrote(project):
    define_write = (
        "@recell.task\ndef write(text):\n    COUNT('write')\n    open('t', 'w').write(text)\n    return 't'"
    )
    for text, expected_counts in [("1", {"write": 1, "t": 1}), ("2", {"write": 1, "t": 1}), ("1", {})]:
        cells = [DEFINE_READ + define_write, f"print(read.submit(write.submit('{text}')).result())"]
        assert project.check(cells).counts == expected_counts


def test_copied_project_and_remounted_data_root(project, write_work, tmp_path):
    project.write_file("mask", "1")
    project.write_file("../era5/t", "2")
    (project.directory / "data").symlink_to(tmp_path / "era5")
    write_work("return open('mask').read(), open('data/t').read()")
    check_executions(project, 1)
    colleague = project.copy_for_colleague()
    os.utime(colleague.directory / "mask", (0, 0))
    (colleague.directory / "data").unlink()
    (colleague.directory / "data").symlink_to(shutil.copytree(tmp_path / "era5", tmp_path / "mounted"))
    check_executions(colleague, 0)
    colleague.write_file("data/t", "3")
    check_executions(colleague, 1)
    check_executions(project, 0)


@pytest.mark.parametrize("expression", ["os.path.abspath('mask')", "os.getcwd() + '/mask'", "'{}/mask'"])
def test_absolute_path_names_the_right_copy(project, expression):
    project.write_file("mask", "1")
    define_path = f"import os; path = {expression.format(project.directory)}"
    project.check([DEFINE_READ, define_path, "print(read.submit(path).result())", "print(open(path).read())"])
    colleague = project.copy_for_colleague()
    project.write_file("mask", "2")
    colleague.check()


def test_task_that_resolves_a_path_internally_is_reused(project):
    project.write_file("mask", "1")
    definition = "import os\n" + DEFINE_READ.replace("open(path)", "open(os.path.abspath(path))")
    project.check([definition, "print(read.submit('mask').result())"])
    assert project.copy_for_colleague().check().counts == {}


def test_directory_recreated_in_another_order(project, write_work):
    write_work("return sorted(os.listdir('data'))")
    for names, expected_count in [("abcdef", 1), ("fedcba", 0)]:
        shutil.rmtree(project.directory / "data", ignore_errors=True)
        for name in names:
            project.write_file(f"data/{name}", "")
        check_executions(project, expected_count)


def test_equal_data_in_other_netcdf_bytes_stops_at_the_reader(project):
    dataset = xarray.Dataset({"t": ("x", [1.0, 2.0])})
    dataset.to_netcdf(project.directory / "t.nc")
    project.check(["import xarray; values = xarray.load_dataset('t.nc').t.values", "print(values.sum())"])
    dataset.to_netcdf(project.directory / "t.nc", encoding={"t": {"zlib": True}})
    project.check(executed=[1])


def test_input_changed_during_execution_is_not_saved(project, write_work):
    class RewritingBodies(dict):
        def get(self, path, default):
            project.write_file("input.txt", self[path])
            return b""

    project.write_file("input.txt", "1")
    with run_http_server(RewritingBodies({"/rewrite": "22"})) as url:
        project.environment |= {"RECELL_IMMUTABLE_URLS": url, "no_proxy": "127.0.0.1"}
        write_work(
            "import urllib.request",
            "text = open('input.txt').read()",
            f"if text == '1': urllib.request.urlopen('{url}/rewrite')",
            "return text",
        )
        project.run()
        assert project.check().texts[1] == "22\n"


def test_append_runs_once_per_run(project, write_work):
    write_work("with open('series', 'a') as f: f.write('1')")
    for expected in ("1", "11"):
        check_executions(project, 1)
        assert (project.directory / "series").read_text() == expected


@pytest.mark.parametrize("failure", ["raise OSError('after append')", "os._exit(1)"])
def test_failed_append_is_not_retried(project, failure):
    body = f"COUNT('work')\n    with open('series', 'a') as f: f.write('1')\n    {failure}"
    project.run(
        [f"import os, recell\n@recell.task(retries=2)\ndef work():\n    {body}\nwork.submit().result()"],
        exit_code=1,
    )
    assert (project.directory / "series").read_text() == "1"
