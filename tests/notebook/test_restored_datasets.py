"""A restored dataset reads the same version of a replaced file as its saved original."""

import pytest
import xarray as xr

from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.support.notebooks import Project

IMPORTS = "import ctypes, os, recell, shutil, subprocess, sys, xarray as xr"
OPEN = "data = xr.open_dataset('data/a.nc')"
PRINT = "print(int(data.t.sum()))"
REPLACEMENTS = {
    "remove": "os.remove('data/a.nc')\n(data * 2).to_netcdf('data/a.nc')",
    "replace": "os.replace('b.nc', 'data/a.nc')",
    "rename directory": "os.rename('data', 'old')",
    "remove tree": "shutil.rmtree('data')",
    "subprocess": "subprocess.run(['mv', 'b.nc', 'data/a.nc'])",
    "native": "ctypes.CDLL(None).unlink(b'data/a.nc')",
    "task": "recell.task(lambda: os.remove('data/a.nc')).submit().result()",
    "shell": "!mv b.nc data/a.nc",
}


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    (project.directory / "data").mkdir()
    xr.Dataset({"t": ("x", [1, 2])}).to_netcdf(project.directory / "data/a.nc")
    xr.Dataset({"t": ("x", [10, 20])}).to_netcdf(project.directory / "b.nc")
    return project


@pytest.mark.parametrize("replacement", REPLACEMENTS)
def test_restored_dataset_keeps_its_unlinked_file(project, replacement):
    prefix = "data.sizes\n" if replacement in ("native", "task") else ""
    project.run([IMPORTS, OPEN])
    result = project.run([IMPORTS, OPEN, f"{prefix}{REPLACEMENTS[replacement]}\n{PRINT}"])
    assert 2 not in result.executed
    assert result.texts[-1] == "3\n"


def test_restored_closed_dataset_opens_the_new_file(project):
    cells = [IMPORTS, OPEN, "data.close()"]
    project.run(cells)
    result = project.run([*cells, f"{REPLACEMENTS['replace']}\n{PRINT}"])
    assert 2 not in result.executed
    assert result.texts[-1] == "30\n"


@pytest.mark.parametrize("removal", ["os.remove('data/a.nc')", "!rm data/a.nc"])
def test_dataset_keeps_its_file_if_the_removing_cell_does_not_read_it(project, removal):
    project.run([IMPORTS, OPEN])
    assert project.run([IMPORTS, OPEN, removal, PRINT]).texts[-1] == "3\n"


@pytest.mark.parametrize("removal", ["native", "task"])
def test_run_names_the_file_that_an_unloaded_dataset_has_lost(project, removal):
    project.run([IMPORTS, OPEN])
    result = project.run([IMPORTS, OPEN, REPLACEMENTS[removal], PRINT], exit_code=1)
    assert "Cell 2 cannot be replayed, because data/a.nc has changed" in result.process.stderr


def test_dataset_of_many_files_does_not_read_a_replacing_file(project):
    for index in range(20):
        xr.Dataset({"t": ("x", [index])}).to_netcdf(project.directory / f"data/{index}.nc")
    project.run(cells := [IMPORTS, "parts = [xr.open_dataset(f'data/{index}.nc') for index in range(20)]"])
    source = "len(parts)\nctypes.CDLL(None).rename(b'data/7.nc', b'data/3.nc')\nprint(int(parts[3].t.sum()))"
    assert "data/3.nc has changed since its" in project.run([*cells, source], exit_code=1).process.stderr


@pytest.mark.parametrize("new_values", ["depths * 2", "[7, 8, 9]"])
def test_memory_map_keeps_its_replaced_file(project, new_values):
    cells = [
        "import os, numpy\nnumpy.save('depths.npy', numpy.arange(3))",
        "depths = numpy.load('depths.npy', mmap_mode='r')",
        f"numpy.save('new.npy', {new_values})\nos.replace('new.npy', 'depths.npy')",
        "tail = depths[1:]",
    ]
    project.run([*cells, "print(depths.max())"])
    result = project.run([*cells, "print(repr(depths), tail)"])
    assert result.texts[-1] == "memmap([0, 1, 2]) [1 2]\n"


@pytest.mark.parametrize(
    "call", ["open_dataset(path)", "open_dataset(path, chunks={})", "open_mfdataset([path])"]
)
@pytest.mark.parametrize("is_close_restored", [True, False])
def test_closed_dataset_does_not_lock_its_file(project, call, is_close_restored):
    project.write_file("convert.py", "import xarray\nxarray.load_dataset('b.nc').to_netcdf('data/a.nc')")
    cells = [IMPORTS, f"path = 'data/a.nc'\ndata = xr.{call}\n{PRINT}", "data.close()"]
    project.run(cells if is_close_restored else cells[:2])
    for name in ("sizes", "dims"):
        project.run([*cells, f"data.{name}\nsubprocess.check_call([sys.executable, 'convert.py'])"])
        assert int(xr.load_dataset(project.directory / "data/a.nc").t.sum()) == 30
        xr.Dataset({"t": ("x", [1, 2])}).to_netcdf(project.directory / "data/a.nc")


@pytest.mark.parametrize("order", [1, -1])
def test_restored_chunked_dataset_closes_only_its_own_files(project, order):
    cells = [IMPORTS, "model = xr.open_dataset('b.nc', chunks={})"]
    project.run(cells)
    statements = ["os.remove('data/a.nc')", "model.close()"][::order]
    assert project.run([*cells, "\n".join([OPEN, *statements, PRINT])]).texts[-1] == "3\n"


@pytest.mark.parametrize("chunks", [None, {"x": 1}])
def test_dataset_that_loading_opened_keeps_its_replaced_file(project, chunks):
    cells = [IMPORTS, f"data = xr.open_dataset('data/a.nc', chunks={chunks})"]
    replacement = "(data * 2).to_netcdf('new.nc')\nos.replace('new.nc', 'data/a.nc')"
    project.run(cells)
    assert project.run([*cells, replacement, PRINT]).texts[-1] == "3\n"


CHUNKED_CELLS = [IMPORTS, "data = xr.open_mfdataset(['data/a.nc'])", "doubled = data * 2"]
PRINT_DOUBLED = "print(int(doubled.t.sum()))"
VERSION_ERROR = "Cell 2 cannot be replayed, because data/a.nc has changed since its dataset was opened"


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        *((REPLACEMENTS[name], "6") for name in ("remove", "replace", "rename directory", "remove tree")),
        (f"{REPLACEMENTS['replace']}\n{CHUNKED_CELLS[1]}\n{CHUNKED_CELLS[2]}", "60"),
    ],
)
def test_array_derived_from_restored_chunked_dataset_reads_the_file_of_a_plain_run(project, source, expected):
    project.run(CHUNKED_CELLS)
    result = project.run([*CHUNKED_CELLS, source, "print(int(doubled.t.sum()))"])
    assert not {2, 3} & set(result.executed)
    assert result.texts[-1] == f"{expected}\n"


def test_closing_a_restored_chunked_dataset_keeps_the_replaced_file_of_another(project):
    cells = [*CHUNKED_CELLS, "other = xr.open_dataset('data/a.nc', chunks={'x': 1})"]
    project.run(cells)
    source = f"{REPLACEMENTS['replace']}\ndata.close()"
    assert project.run([*cells, source, "print(int(other.t.sum()))"]).texts[-1] == "3\n"


@pytest.mark.parametrize("order", [1, -1])
def test_closed_chunked_dataset_reads_a_replacing_file(project, order):
    project.run(CHUNKED_CELLS)
    statements = ["data.close()", "shutil.copy('b.nc', 'new.nc'); os.replace('new.nc', 'data/a.nc')"][::order]
    result = project.run([*CHUNKED_CELLS, "\n".join(statements), PRINT_DOUBLED])
    assert result.texts[-1] == "60\n" and not {2, 3} & set(result.executed)


REWRITTEN_CELLS = [
    f"{IMPORTS}\nshutil.copy('data/a.nc', 'c.nc');",
    "data = xr.open_dataset('c.nc', chunks={})",
]
CLOSE = "old = (data * 2).compute().chunk()\ndata.close()"
REOPEN = "old.to_netcdf('c.nc')\nnew = xr.open_dataset('c.nc', chunks={})"


@pytest.mark.parametrize(
    "sources",
    [
        [CLOSE, REOPEN, "print(int((new + old).t.sum()), THRESHOLD)"],
        ["data.attrs['a'] = 1", f"{CLOSE}\n{REOPEN}\ndata = new * 2", "print(int(data.t.sum()), THRESHOLD)"],
        [f"{CLOSE}\n{REOPEN}\nprint(int((new + old).t.sum()), THRESHOLD)"],
    ],
    ids=["derived value", "rebound name", "one cell"],
)
def test_edit_after_the_rewrite_of_a_closed_dataset_executes_one_cell(project, sources):
    for threshold in "12":
        result = project.run([item.replace("THRESHOLD", threshold) for item in REWRITTEN_CELLS + sources])
        assert result.texts[-1] == f"12 {threshold}\n"
    assert result.executed == [2 + len(sources)]


@pytest.mark.parametrize(
    "sources",
    [
        [REPLACEMENTS["shell"], f"{PRINT_DOUBLED}\ndata.close()"],
        [f"xr.load_dataset('data/a.nc')\nlen(data)\n{REPLACEMENTS['shell']}\n{PRINT_DOUBLED}"],
        ["data = data * 2", REPLACEMENTS["shell"], PRINT],
    ],
    ids=["closed after the read", "other dataset closed", "rebound"],
)
def test_unclosed_chunked_dataset_does_not_read_a_replacing_file(project, sources):
    project.run(CHUNKED_CELLS)
    assert VERSION_ERROR in project.run([*CHUNKED_CELLS, *sources], exit_code=1).process.stderr


def test_closing_one_dataset_does_not_let_another_read_a_replacing_file(project):
    project.run(cells := [*CHUNKED_CELLS[:2], "other = xr.open_dataset('data/a.nc', chunks={'x': 1})"])
    source = f"data.close()\n{REPLACEMENTS['subprocess']}\nprint(int(other.t.sum()))"
    result = project.run([*cells, source], exit_code=1)
    assert "data/a.nc has changed since its dataset was opened" in result.process.stderr


def test_dataset_that_is_closed_at_the_replacement_reads_the_new_file(project):
    project.run(cells := [*CHUNKED_CELLS[:2], "data.close()", "print(data.sizes)"])
    result = project.run([*cells, REPLACEMENTS["shell"], "print(int((data.t + 0).sum()))"])
    assert result.texts[-1] == "30\n"
    assert 2 not in result.executed


def test_array_from_a_with_block_that_a_read_reopened_does_not_read_a_replacing_file(project):
    source = "with xr.open_dataset('data/a.nc', chunks={}) as opened:\n    data = opened * 1"
    project.write_notebook(
        [IMPORTS, source, PRINT, REPLACEMENTS["replace"], "print(int((data.t + 0).sum()))"]
    )
    process = project.run_command("run", project.notebook_path, "--name", project.name, exit_code=None)
    assert process.stdout == "3\n3\n" or VERSION_ERROR in process.stderr


def test_dataset_that_a_read_reopened_does_not_read_a_replacing_file(project):
    project.run(cells := [*CHUNKED_CELLS[:2], "data.close()"])
    project.write_notebook([*cells, PRINT, REPLACEMENTS["shell"], "print(int((data.t + 0).sum()))"])
    process = project.run_command("run", project.notebook_path, "--name", project.name, exit_code=None)
    assert process.stdout == "3\n3\n" or VERSION_ERROR in process.stderr


def test_kernel_reads_the_new_file_after_a_rerun_of_the_opening_cell(project):
    cells = [*CHUNKED_CELLS, "print(int(doubled.t.sum()))"]
    project.run(CHUNKED_CELLS)
    with open_kernel(project) as kernel:
        source = f"{REPLACEMENTS['replace']}\nprint(int(doubled.t.sum()))"
        results = run_cells(kernel, project, [*CHUNKED_CELLS, source]) + run_cells(kernel, project, cells)
    assert [results[index].text for index in (3, 7)] == ["6\n", "60\n"]


@pytest.mark.parametrize("name", ["subprocess", "native", "task", "shell"])
def test_restored_chunked_dataset_does_not_read_a_replacing_file(project, name):
    project.run(CHUNKED_CELLS)
    result = project.run([*CHUNKED_CELLS, REPLACEMENTS[name], PRINT_DOUBLED], exit_code=1)
    assert VERSION_ERROR in result.process.stderr


@pytest.mark.parametrize("scheduler", ["None", "'threads'"])
@pytest.mark.parametrize("is_replacement_restored", [False, True])
def test_run_goes_back_to_the_cell_that_opened_a_replaced_output(project, scheduler, is_replacement_restored):
    cells = [
        f"{IMPORTS}\nshutil.copy('data/a.nc', 'c.nc');",
        "data = xr.open_mfdataset(['c.nc'])",
        CHUNKED_CELLS[2],
    ]
    replacement = "shutil.copy('b.nc', 'new.nc')\n!mv new.nc c.nc"
    project.run([*cells, replacement] if is_replacement_restored else cells)
    source = f"print(int(doubled.t.sum().compute(scheduler={scheduler})))"
    result = project.run([*cells, replacement, source])
    assert "The run continues from cell 2" in result.process.stderr
    assert result.texts[-1] == "6\n"


@pytest.mark.parametrize(
    ("sources", "expected"),
    [
        ([f"total = int(doubled.t.sum())\n{REPLACEMENTS['replace']}\nprint(total)"], "6"),
        ([REPLACEMENTS["replace"], f"{CHUNKED_CELLS[1]}\n{CHUNKED_CELLS[2]}", PRINT_DOUBLED], "60"),
        (
            [
                "old = doubled.t.sum().compute()",
                REPLACEMENTS["replace"],
                f"{CHUNKED_CELLS[1]}\nprint(int(data.t.sum() - old))",
            ],
            "24",
        ),
    ],
    ids=["read before", "opened again", "computed value"],
)
def test_replacing_the_file_of_a_restored_chunked_dataset_is_no_error(project, sources, expected):
    project.run(CHUNKED_CELLS)
    result = project.run([*CHUNKED_CELLS, *sources])
    assert not {2, 3} & set(result.executed)
    assert result.texts[-1] == f"{expected}\n"


def test_kernel_reads_the_new_file_only_after_a_rerun_of_the_opening_cell(project):
    project.run(CHUNKED_CELLS)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, [*CHUNKED_CELLS, REPLACEMENTS["shell"]])
        assert kernel.execute_cell(PRINT_DOUBLED, "new", "error").reply["evalue"] == VERSION_ERROR
        assert run_cells(kernel, project, [*CHUNKED_CELLS, PRINT_DOUBLED])[-1].text == "60\n"


REWRITE = "xr.load_dataset('b.nc').to_netcdf('data/a.nc')"
PROGRAM = f'subprocess.check_call([sys.executable, "-c", "import xarray as xr; {REWRITE}"])'


@pytest.mark.parametrize("is_restored", [True, False])
def test_lazy_task_result_does_not_lock_its_file(project, is_restored):
    reader = "def select_values():\n    with xr.open_dataset('data/a.nc') as data:\n        return data.t[:1]"
    cells = [IMPORTS, f"{reader}\nvalues = recell.task(select_values).submit().result()"]
    if is_restored:
        project.run(cells)
    project.run([*cells, PROGRAM])
    assert int(xr.load_dataset(project.directory / "data/a.nc").t.sum()) == 30


@pytest.mark.parametrize("source", [f"del data\n{PROGRAM}", f"data = None\n{REWRITE}"], ids=["del", "assign"])
@pytest.mark.parametrize("is_restored", [True, False])
def test_released_dataset_does_not_lock_its_file(project, source, is_restored):
    if is_restored:
        project.run([IMPORTS, OPEN])
    project.run([IMPORTS, OPEN, f"{PRINT}\n{source}"])
    assert int(xr.load_dataset(project.directory / "data/a.nc").t.sum()) == 30


def test_selection_of_released_dataset_keeps_its_file(project):
    source = f"data = data.isel(x=[1])\n{REPLACEMENTS['subprocess']}\n{PRINT}"
    assert project.run([IMPORTS, OPEN, source]).texts[-1] == "2\n"


@pytest.mark.parametrize("holder", ["class holder: pass", "import holder"])
def test_dataset_in_class_or_module_keeps_its_file(project, holder):
    project.write_file("holder.py", "")
    source = f"{holder}\nholder.data = data\ndel data\nos.remove('data/a.nc')\n!true\n"
    source += "print(int(holder.data.t.sum()))\ndel holder.data"
    assert project.run([IMPORTS, OPEN, source]).texts[-1] == "3\n"


@pytest.mark.parametrize(
    "module_source",
    [
        "",
        "import logging, sys\nlogger, stream = logging.getLogger(), sys.stdout",
        "TABLE = [[index] for index in range(250_000)]",
        "from xarray import *\nfrom pandas import *\nfrom matplotlib.pyplot import *\nimport logging\n"
        "OBJECTS = figure(), logging.getLogger(), [[index] for index in range(250_000)]",
    ],
    ids=["empty", "logger", "table", "libraries"],
)
def test_local_module_does_not_keep_released_dataset_open(project, module_source):
    project.write_file("helpers.py", module_source)
    project.run([f"{IMPORTS}\nimport helpers", OPEN, f"{PRINT}\ndel data\n{REWRITE}"])
    assert int(xr.load_dataset(project.directory / "data/a.nc").t.sum()) == 30


@pytest.mark.parametrize("replacement", [f"os.remove('data/a.nc')\n{REWRITE}", REPLACEMENTS["shell"]])
def test_dataset_in_large_module_keeps_its_file(project, replacement):
    project.write_file("holder.py", "DATASETS, TABLE = [], [[index] for index in range(210_000)]")
    source = f"import holder\nholder.DATASETS.append(data)\ndata = None\n{replacement}\n"
    source += "print(int(holder.DATASETS.pop().t.sum()))"
    assert project.run([IMPORTS, OPEN, source]).texts[-1] == "3\n"


TASK_SCRIPT = """
import os, sqlite3, {imports}

def write_dataset(path, value):
    xarray.Dataset(dict(t=('x', [value]))).to_netcdf(path)

@recell.task
def replace_file(path, creates_file=False):
    if creates_file:
        write_dataset(path, 3)
    previous = xarray.open_dataset(path)
    write_dataset('new.nc', 30)
    os.replace('new.nc', path)
    return previous
"""


@pytest.mark.parametrize("imports", ["recell, xarray", "xarray, recell"])
def test_task_argument_of_script_keeps_its_replaced_file(project, imports):
    call = "print(recell.task(lambda data: int(data.t.sum())).submit(replace_file('data/a.nc')).result())"
    assert project.run_python("-c", TASK_SCRIPT.format(imports=imports) + call).stdout == "3\n"


@pytest.mark.parametrize("creates_file", [False, True])
def test_task_cannot_return_dataset_of_replaced_file(project, creates_file):
    call = f"print(replace_file.submit('data/a.nc', {creates_file}).result().t.values)"
    process = project.run_python("-c", TASK_SCRIPT.format(imports="recell, xarray") + call, exit_code=1)
    assert "a.nc open, which has since been replaced" in process.stderr


def test_task_returns_dataset_that_it_opened_before_staging_ended(project):
    source = """
def create_dataset():
    write_dataset('new.nc', 7)
    dataset = xarray.open_dataset('new.nc')
    sqlite3.connect('log.db').execute('create table log (name)').connection.close()
    os.symlink('new.nc', 'latest.nc')
    return dataset
print(int(recell.task(create_dataset).submit().result().t.sum()))
"""
    project.write_file("log.db", "")
    assert project.run_python("-c", TASK_SCRIPT.format(imports="recell, xarray") + source).stdout == "7\n"


@pytest.mark.parametrize("replacement", ["replace", "rename directory"])
def test_dataset_opened_before_the_import_keeps_its_replaced_file(project, replacement):
    source = f"import os, xarray as xr\n{OPEN}\n{REPLACEMENTS[replacement]}\nimport recell\n"
    source += "print(recell.task(lambda data: int(data.t.sum())).submit(data).result())"
    assert project.run_python("-c", source).stdout == "3\n"


@pytest.mark.parametrize(
    "call",
    [
        "mean = convert_units.submit().result()",
        "mean = convert_units.submit(reads_height=True).result()",
        "mean = convert_units.submit(chunks={}).result()",
        "local_mean = convert_units()\nmean = recell.task(lambda: local_mean).submit().result()",
    ],
)
def test_task_value_keeps_the_lazy_coordinate_of_a_replaced_file(project, call):
    source = f"""
import os, recell, xarray
xarray.Dataset(dict(t=('x', [1.0, 2.0])), dict(height=2.0)).to_netcdf('a.nc')

@recell.task
def convert_units(chunks=None, reads_height=False):
    converted = xarray.open_dataset('a.nc', chunks=chunks) + 273
    if reads_height:
        converted.height.values
    converted.assign_coords(height=10.0).to_netcdf('new.nc')
    mean = converted.t.mean().compute().assign_coords(height=converted.height)
    os.replace('new.nc', 'a.nc')
    return mean
{call}
print(float(mean), float(mean.height))
"""
    assert project.run_python("-c", source).stdout == "274.5 2.0\n"
