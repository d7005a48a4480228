"""A saved lazy value gives its recorded values or an error, at any site and whatever became of its files."""

import re
import shutil

import pytest

from tests.support.dask_workloads import (
    IMPORTS,
    OPEN_NETCDF,
    OPEN_ZARR,
    SMOOTH,
    build_analysis,
    write_netcdf_files,
    write_zarr_store,
)
from tests.support.notebooks import Project


def evaluate_in_checkpoint(project, expression, revision="", exit_code=0):
    source = (
        f"import recell\nstate = recell.load_checkpoint({project.name + revision!r})\nprint({expression})"
    )
    process = project.run_python("-c", source, exit_code=exit_code)
    return (process.stderr if exit_code else process.stdout).strip()


def import_for_partner(project, create_cluster, *options):
    project.run_command("export", project.name, project.root / "bundle", *options)
    partner = Project(project.root, "partner")
    partner.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=1).cluster_file)
    partner.run_command("import", project.root / "bundle", "--name", partner.name, "-o", partner.directory)
    return partner


def test_thin_bundle_recomputes_the_blocks_that_it_lacks(project, create_cluster):
    write_netcdf_files(project.directory)
    project.run(build_analysis(OPEN_NETCDF))
    partner = import_for_partner(project, create_cluster, "--thin", "--with-inputs")
    assert partner.check(build_analysis(OPEN_NETCDF, 0.7)).counts == {"smooth": 4}


@pytest.mark.parametrize(
    ("write_inputs", "open_cell"), [(write_netcdf_files, OPEN_NETCDF), (write_zarr_store, OPEN_ZARR)]
)
def test_editable_bundle_has_saved_blocks_and_only_the_inputs_of_later_cells(
    project, create_cluster, write_inputs, open_cell
):
    write_inputs(project.directory)
    project.write_file("threshold.txt", "0.5")
    cells = [IMPORTS, open_cell, SMOOTH, "print(int((smoothed > float(open('threshold.txt').read())).sum()))"]
    expected = project.run(cells).texts[3].strip()
    partner = import_for_partner(project, create_cluster, "--thin", "--editable-from", "4")
    assert {path.name for path in partner.directory.iterdir()} == {"analysis.ipynb", "threshold.txt"}
    expression = "*(int((state['smoothed'] > 0.5).sum()) for _ in range(2))"
    assert evaluate_in_checkpoint(partner, expression).split() == [expected] * 2
    error_output = evaluate_in_checkpoint(partner, "state['dataset'].load()", exit_code=1)
    # The finalizer of xarray's partly loaded file manager also prints an error, whenever it is collected.
    error_output = re.sub(r"Exception ignored in.*?\nAttributeError: [^\n]*", "", error_output, flags=re.S)
    assert "data" in error_output.split("Error: ")[-1]
    cells[3] = cells[3].replace(">", "<")
    edited = partner.run(cells)
    assert (edited.texts, edited.counts) == (project.check(cells).texts, {})


@pytest.mark.parametrize(
    ("write", "read"),
    [
        ("to_zarr('saved', mode='w')", "xr.open_zarr('saved')"),
        ("to_zarr('saved', mode='w')", "xr.open_zarr('saved', chunks=None)"),
        ("to_netcdf('saved')", "xr.open_dataset('saved', chunks={})"),
    ],
)
def test_checkpoint_reads_the_version_that_its_run_wrote(project, write, read):
    for value in (1, 2):
        dataset = f"xr.Dataset({{'tas': ('x', [5, 5, {value}, {value}])}}).chunk(x=2)"
        project.run([IMPORTS, f"{dataset}.{write};", f"tas = {read}.tas"])
    assert evaluate_in_checkpoint(project, "state['tas'].values", "~1") == "[5 5 1 1]"
    shutil.move(project.directory / "saved", project.root / "purged")
    assert evaluate_in_checkpoint(project, "state['tas'].compute(scheduler='sync').values") == "[5 5 2 2]"


def test_checkpoint_gives_fill_values_for_a_chunk_that_its_run_omitted(project):
    write = "xr.Dataset({'tas': ('x', [0, 0, 1, 1])}).chunk(x=2).to_zarr('saved', mode='w');"
    project.run([IMPORTS, write, "tas = xr.open_zarr('saved').tas"])
    assert evaluate_in_checkpoint(project, "state['tas'].values") == "[0 0 1 1]"


def test_checkpoint_refuses_a_chunk_that_it_never_read_once_that_is_purged(project):
    path = write_zarr_store(project.directory)
    project.run([IMPORTS, OPEN_ZARR, "import recell\nref = recell.put(dataset)"])
    assert evaluate_in_checkpoint(project, "int(state['dataset'].tas.count())") == str(48 * 64 * 96)
    # Zarr 2 keeps all chunks in one directory, so the removal of one makes each of them suspect.
    chunk_name, reported_name = ("tas/c/1/0/0",) * 2 if (path / "tas/c").exists() else ("tas/1.0.0", "tas/")
    (path / chunk_name).unlink()
    for expression in ("state['dataset'].load()", "state['ref'].result().load()"):
        assert f"data.zarr/{reported_name}" in evaluate_in_checkpoint(project, expression, exit_code=1)


def test_partner_without_a_zarr_store_gets_an_error_instead_of_fill_values(project, create_cluster):
    write_zarr_store(project.directory)
    project.run([IMPORTS, OPEN_ZARR, "print(int(dataset.tas.count()))"])
    partner = import_for_partner(project, create_cluster)
    result = partner.run([IMPORTS, OPEN_ZARR, "print(int((dataset.tas > 0).sum()))"], exit_code=1)
    assert "data.zarr" in result.report["cells"][2]["error"]


def test_included_zarr_store_has_the_chunks_that_the_author_did_not_read(project, create_cluster):
    write_zarr_store(project.directory)
    project.run([IMPORTS, OPEN_ZARR, "print(int(dataset.tas[0].count()))"])
    partner = import_for_partner(project, create_cluster, "--with-inputs")
    assert (
        partner.run([IMPORTS, OPEN_ZARR, "print(int(dataset.tas.count()))"]).texts[2] == f"{48 * 64 * 96}\n"
    )


@pytest.mark.parametrize("path", ["mean.nc", "mean.zarr"])
def test_bundle_keeps_an_intermediate_that_is_written_only_if_absent(project, create_cluster, path):
    method = "to_netcdf" if path.endswith("nc") else "to_zarr"
    guard = f"""
import os, warnings
warnings.simplefilter("ignore")
if not os.path.exists({path!r}):
    xr.Dataset({{"tas": ("x", np.arange(4.0))}}).chunk(x=2).{method}({path!r})
tas = xr.open_dataset({path!r}).tas
"""
    for _ in range(2):
        project.run([IMPORTS, guard, "print(float(tas[0]))"])
    partner = import_for_partner(project, create_cluster)
    assert partner.run([IMPORTS, guard, "print(float(tas[3]))"]).texts[2] == "3.0\n"


def test_computed_array_needs_no_file_of_the_dataset_that_shares_its_coordinate(project, create_cluster):
    source = "import xarray as xr; xr.Dataset({{'pr': ('x', [1, {0}])}}, {{'level': 850}}).to_netcdf('pr.nc')"
    project.run_python("-c", source.format(2))
    cells = [IMPORTS, "dataset = xr.open_dataset('pr.nc')\ntotal = dataset.pr.sum().load()"]
    project.run([*cells, "print(int(total))"])
    partner = import_for_partner(project, create_cluster)
    result = partner.run([*cells, "print(int(total) + 1)"])
    assert (result.executed, result.texts[2]) == ([3], "4\n")
    assert "pr.nc" in partner.run([*cells, "print(repr(dataset.pr))"], exit_code=1).process.stderr
    project.run_python("-c", source.format(5))
    assert evaluate_in_checkpoint(project, "int(state['total'])") == "3"
    assert "pr.nc" in evaluate_in_checkpoint(project, "state['total'], state['dataset'].load()", exit_code=1)


def test_only_values_that_read_by_path_are_refused_after_a_file_changes(project):
    project.write_file("counts.csv", "count\n1\n2\n")
    cell = """
import dask, dask.array as da, dask.dataframe as dd
def create_array(offset):
    block = dask.delayed(np.loadtxt)('counts.csv', skiprows=offset)
    return da.from_delayed(block, (3 - offset,), float)
tables = [dd.read_csv('counts.csv')]
persisted, saved, unsaved = dd.read_csv('counts.csv').persist(), create_array(1), create_array(2)
"""
    project.run([IMPORTS, cell, "print(saved.sum().compute())"])
    project.write_file("counts.csv", "count\n7\n8\n")
    assert evaluate_in_checkpoint(project, "state['persisted']['count'].sum().compute()") == "3"
    assert "counts.csv" in evaluate_in_checkpoint(project, "state['tables'][0].compute()", exit_code=1)
    for scheduler in ("'sync'", "recell.dask_get"):
        assert evaluate_in_checkpoint(project, f"state['saved'].compute(scheduler={scheduler})") == "[1. 2.]"
        expression = f"state['unsaved'].compute(scheduler={scheduler})"
        assert "counts.csv" in evaluate_in_checkpoint(project, expression, exit_code=1)


def test_graphs_of_two_checkpoints_keep_their_own_blocks(project):
    cell = """
import dask, dask.array as da
array = xr.open_zarr('saved').tas.data
(optimized,) = dask.optimize(array[::-1] + 0)
overlapped = array.rechunk(3).map_overlap(np.negative, depth=1, boundary=0)
norms = da.linalg.svd(array.reshape(4, 1))[1]
rebuilt = da.from_delayed((array + 0).to_delayed()[0], (2,), array.dtype)
"""
    for value in (1, 2):
        write = f"xr.Dataset({{'tas': ('x', [{value}.0] * 4)}}).chunk(x=2).to_zarr('saved', mode='w');"
        project.run([IMPORTS, write, cell])
    earlier = f"recell.load_checkpoint({project.name + '~1'!r})"
    for scheduler in ("'sync'", "recell.dask_get"):
        difference = f"round((state[name] - {earlier}[name]).mean().compute(scheduler={scheduler}))"
        expression = f"[{difference} for name in ('array', 'optimized', 'overlapped', 'norms', 'rebuilt')]"
        assert evaluate_in_checkpoint(project, expression) == "[1, 1, -1, 2, 1]"


def test_store_that_is_restored_in_a_copy_differs_from_the_original(project):
    write = "import xarray as xr; xr.Dataset({{'tas': ('x', [{0}, {0}])}}).to_zarr('saved', mode='w')"
    project.run_python("-c", write.format(1))
    cells = [IMPORTS, "own = xr.open_zarr('saved', chunks=None).chunk(x=1).tas"]
    project.run(cells)
    copy = project.copy_for_colleague()
    copy.run_python("-c", write.format(3))
    result = copy.run(
        [*cells, "print((own - xr.open_zarr('../project/saved', chunks=None).chunk(x=1).tas).values)"]
    )
    assert (result.executed, result.texts[2]) == ([3], "[2 2]\n")


def test_continued_array_differs_from_the_store_that_is_opened_again(project):
    path = write_zarr_store(project.directory)
    cells = [IMPORTS, OPEN_ZARR, "before = dataset.tas.persist()"]
    project.run(cells)
    project.run_python("-c", f"import zarr; zarr.open_array({str(path / 'tas')!r}, mode='r+')[:] += 1")
    result = project.run(
        [*cells, OPEN_ZARR, "print(round(float((dataset.tas - before).mean())))"], "--from-cell", 4
    )
    assert result.texts[4] == "1\n"


def test_handle_with_a_relative_path_is_bound(project):
    project.write_file("levels.txt", "850")
    cell = "manager = xr.backends.CachingFileManager(open, 'levels.txt', mode='r')"
    project.run([IMPORTS, cell, "print(manager.acquire().read())"])
    assert evaluate_in_checkpoint(project, "state['manager'].acquire().read()") == "850"
    project.write_file("levels.txt", "500")
    assert "levels.txt" in evaluate_in_checkpoint(project, "state['manager'].acquire().read()", exit_code=1)


def test_new_file_beside_its_sources_does_not_refuse_an_unsaved_array(project):
    write_netcdf_files(project.directory)
    project.run([IMPORTS, OPEN_NETCDF, SMOOTH])
    path = next(project.directory.rglob("*.nc"))
    shutil.copy(path, path.with_name(f"new{path.name}"))
    assert evaluate_in_checkpoint(project, "int(state['smoothed'].count())") == str(48 * 64 * 96)


def test_file_that_changes_after_the_load_is_refused_at_the_computation(project):
    project.write_file("counts.csv", "1\n2\n")
    cell = """
import dask, dask.bag as db, dask.dataframe as dd
table, lines = dd.read_csv('counts.csv', names=['value']), db.read_text('counts.csv')
call, persisted = dask.delayed(np.loadtxt)('counts.csv'), table.persist()
"""
    project.run([IMPORTS, cell, "print(call.compute(), lines.count().compute())"])
    reader = f"""
import dask, dask.dataframe as dd, recell
from recell.formats.errors import InputChangedError
state = dict(recell.load_checkpoint({project.name!r}))
totals = [state['table'].value.sum(), state['lines'].map(int).sum(), state['call'].sum()]
totals.append(state['persisted'].value.sum())
del state
def print_totals():
    for scheduler in ('sync', recell.dask_get):
        for total in totals:
            try:
                print(int(*dask.compute(total, scheduler=scheduler)))
            except InputChangedError as error:
                print('counts.csv' in str(error))
print_totals()
with open('counts.csv', 'w') as file:
    file.write('70\\n8\\n')
print_totals()
print(dd.read_csv('counts.csv', names=['value']).value.sum().compute())
"""
    expected = ["3"] * 8 + ["True", "True", "True", "3"] * 2 + ["78"]
    assert project.run_python("-c", reader).stdout.split() == expected


def test_converted_dataframe_is_refused_after_a_later_change(project):
    project.write_file("counts.csv", "1\n2\n")
    project.run(["import dask.dataframe as dd\ntable = dd.read_csv('counts.csv', names=['value'])"])
    reader = f"""
import recell
from recell.formats.errors import InputChangedError
column = recell.load_checkpoint({project.name!r})['table'].assign(other=1).value
totals = [column.optimize().sum(), column.to_delayed()[0].sum(), column.to_dask_array().sum()]
totals.append(column.persist(scheduler='sync').sum())
del column
print(*(total.compute(scheduler='sync') for total in totals))
with open('counts.csv', 'w') as file:
    file.write('7\\n8\\n')
for total in totals:
    try:
        print(total.compute(scheduler='sync'))
    except InputChangedError:
        print('refused')
"""
    assert project.run_python("-c", reader).stdout.split() == ["3"] * 4 + ["refused"] * 3 + ["3"]


def test_cell_computes_a_dataframe_that_an_earlier_cell_loaded(project):
    project.write_file("counts.csv", "value\n1\n2\n")
    project.run(["import dask.dataframe as dd\ntable = dd.read_csv('counts.csv')"])
    cells = [f"import recell\nloaded = recell.load_checkpoint({project.name!r})['table']"]
    assert project.run([*cells, "print(loaded.value.sum().compute())"]).texts[1] == "3\n"


def test_collection_of_another_kind_is_refused_after_a_later_change(project):
    project.write_file("counts.csv", "1\n2\n")
    imports = "import dask.bag as db, dask.dataframe as dd"
    project.run(
        [
            imports,
            "bag = db.read_text('counts.csv').map(int)",
            "table = dd.read_csv('counts.csv', names=['n'])",
        ]
    )
    reader = f"""
import dask, recell
from recell.formats.errors import InputChangedError
checkpoint = recell.load_checkpoint({project.name!r})
bag, column = checkpoint['bag'], checkpoint['table'].n
totals = [
    bag.to_dataframe(meta={{'n': int}}).n.sum(),
    dask.delayed(sum)(bag.to_delayed()[0]),
    bag.sum().to_delayed(),
    column.values.sum(),
    column.values.to_delayed()[0].sum(),
    *dask.optimize(bag.sum(), dask.delayed(abs)(3)),
    *dask.optimize(bag.sum().to_delayed()),
]
print(*(total.compute(scheduler='sync') for total in totals))
with open('counts.csv', 'w') as file:
    file.write('7\\n8\\n')
for total in totals:
    try:
        print(total.compute(scheduler='sync'))
    except InputChangedError:
        print('refused')
"""
    assert project.run_python("-c", reader).stdout.split() == ["3"] * 8 + ["refused"] * 6 + ["3", "refused"]


@pytest.mark.parametrize(
    "last_cell",
    ["bag.compute()", "pass"],
)
def test_optimize_imported_before_the_load_keeps_the_input_check(project, last_cell):
    project.write_file("counts.csv", "1\n2\n")
    project.run(["import dask.bag as db", "bag = db.read_text('counts.csv').map(int)", last_cell])
    reader = f"""
import pathlib, recell
from dask import optimize
(total,) = optimize(recell.load_checkpoint({project.name!r})['bag'].sum())
pathlib.Path('counts.csv').write_text('7\\n8\\n')
print(total.compute(scheduler='sync'))
"""
    process = project.run_python("-c", reader, exit_code=None)
    assert process.stdout == "3\n" or "InputChangedError" in process.stderr


COLLECTION_CELLS = [
    "import dask, dask.bag as db, dask.dataframe as dd, numpy",
    "column = dd.read_csv('counts.csv', names=['n']).n\nbag = db.read_text('counts.csv').map(int)",
    "array, call = column.to_dask_array(lengths=True), dask.delayed(numpy.loadtxt)('counts.csv')",
]
PRINT_TOTALS = """
import copy, dask, dask.dataframe as dd, pathlib, pickle, recell
from recell.formats.errors import InputChangedError

def print_totals(collections):
    for content in ('1\\n2\\n', '7\\n8\\n', '1\\n2\\n'):
        pathlib.Path('counts.csv').write_text(content)
        for collection in collections:
            try:
                print(int(collection.sum().compute(scheduler='sync')))
            except InputChangedError:
                print('refused')
"""


def test_bag_of_dataframe_and_saved_array_are_checked_at_each_computation(project):
    project.write_file("counts.csv", "1\n2\n")
    project.run(COLLECTION_CELLS)
    reader = f"""
column, array = map(recell.load_checkpoint({project.name!r}).get, ('column', 'array'))
print_totals([column.to_bag(), dd.to_bag(column), array, array.to_delayed()[0], *dask.optimize(array)])
"""
    output = project.run_python("-c", PRINT_TOTALS + reader).stdout
    assert output.split() == ["3"] * 5 + ["refused"] * 5 + ["3"] * 5


def test_pickled_collection_is_checked_in_another_process(project):
    project.write_file("counts.csv", "1\n2\n")
    project.run(COLLECTION_CELLS)
    writer = f"""
values = list(map(recell.load_checkpoint({project.name!r}).get, ('column', 'array', 'bag', 'call')))
values += [values[0].optimize(), *map(copy.deepcopy, values)]
pathlib.Path('values.pickle').write_bytes(pickle.dumps(values))
"""
    project.run_python("-c", PRINT_TOTALS + writer)
    reader = "print_totals(pickle.loads(pathlib.Path('values.pickle').read_bytes()))"
    output = project.run_python("-c", PRINT_TOTALS + reader).stdout
    assert output.split() == ["3"] * 9 + ["refused"] * 9 + ["3"] * 9


def test_saved_layers_stay_loaded(project):
    project.run(["import dask.array\narray = dask.array.arange(3)"])
    reader = f"""
import recell
from unittest import mock
array = recell.load_checkpoint({project.name!r})['array']
array.sum().compute(scheduler='sync')
with mock.patch('recell.client.dask.layers.segments.SavedLayer.load_layer', side_effect=AssertionError):
    print(int(array.sum().compute(scheduler='sync')))
"""
    assert project.run_python("-c", reader).stdout == "3\n"


def test_file_that_the_run_never_read_is_refused_once_it_changes(project):
    project.write_file("counts.csv", "1\n2\n")
    project.run(["import dask.bag as db", "bag = db.read_text('counts.csv').map(int)"])
    reader = f"""
bag = recell.load_checkpoint({project.name!r})['bag']
copy = pickle.loads(pickle.dumps(bag))
print(*dask.compute(bag.sum(), copy.sum(), scheduler='sync'))
print_totals([bag, copy])
"""
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == ["3"] * 2 + ["refused"] * 6


WRITE_DURING_COMPUTATION = """
from dask.callbacks import Callback

path = pathlib.Path('counts.csv')
def restore_file(*_): path.write_text('1\\n2\\n')
for total in (state['column'].sum(), state['column'].to_delayed()[0].sum()):
    for method in ('compute', 'persist'):
        print(int(total.compute(scheduler='sync')))
        with Callback(start=lambda _: path.write_text('7\\n8\\n'), finish=restore_file):
            try:
                print(getattr(total, method)(scheduler='sync'))
            except InputChangedError:
                print('refused')
"""


def test_file_that_is_written_during_the_computation_is_refused(project):
    project.write_file("counts.csv", "1\n2\n")
    project.run(COLLECTION_CELLS)
    reader = f"state = recell.load_checkpoint({project.name!r})" + WRITE_DURING_COMPUTATION
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == ["3", "refused"] * 4


def test_file_that_is_written_back_after_a_traced_step_read_it_is_refused(project):
    project.write_file("counts.csv", "1\n2\n")
    project.run([*COLLECTION_CELLS, "call.compute()"])
    reader = f"""
import dask, pathlib, recell
def restore_file(values):
    pathlib.Path('counts.csv').write_text('1\\n2\\n')
    return values
call = recell.load_checkpoint({project.name!r})['call']
pathlib.Path('counts.csv').write_text('7\\n8\\n')
dask.delayed(restore_file)(call).compute()
"""
    assert "counts.csv: it is missing" in project.run_python("-c", reader, exit_code=1).stderr


DISTRIBUTED_READER = """
import asyncio, distributed, inspect, os

async def resolve(value):
    return await value if inspect.isawaitable(value) and not isinstance(value, distributed.Future) else value

def touch_input(total, name):
    os.utime('counts.csv')
    return total

async def print_result(client, future):
    try:
        print(await resolve(client.gather(future)))
    except InputChangedError:
        print('refused')

async def compute_totals(total, is_asynchronous):
    options = {'processes': False, 'dashboard_address': None, 'host': '127.0.0.1', 'protocol': 'tcp'}
    cluster = await resolve(distributed.LocalCluster(n_workers=0, asynchronous=is_asynchronous, **options))
    client = await resolve(distributed.Client(cluster, asynchronous=is_asynchronous))
    future = client.compute(total)  # It must return, although no worker exists yet.
    cluster.scale(1)
    await print_result(client, future)
    os.utime('counts.csv')
    await print_result(client, future)
    await print_result(client, client.compute(dask.delayed(touch_input)(total, 'compute')))
    await print_result(client, client.submit(abs, client.compute(dask.delayed(touch_input)(total, 'submit'))))
    persisted = client.persist(dask.delayed(touch_input)(total, 'persist'))
    await print_result(client, client.compute(persisted + 1))
    print(await resolve(client.compute(total + 1, sync=True)))
    await resolve(client.close())
    await resolve(cluster.close())
"""


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_file_that_is_written_while_a_distributed_future_runs_is_refused(project, is_asynchronous):
    project.write_file("counts.csv", "1\n2\n")
    project.run(COLLECTION_CELLS)
    total = f"dask.delayed(int)(recell.load_checkpoint({project.name!r})['column'].sum())"
    reader = f"{DISTRIBUTED_READER}asyncio.run(compute_totals({total}, {is_asynchronous}))"
    expected = ["3", "3", "refused", "refused", "refused", "4"]
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == expected


def test_as_completed_and_concurrent_gathers_raise_for_a_written_file(project):
    project.write_file("counts.csv", "1\n2\n")
    project.run(COLLECTION_CELLS)
    reader = f"""
async def gather_totals(total):
    options = dict(processes=False, dashboard_address=None, host='127.0.0.1', protocol='tcp')
    async with distributed.Client(asynchronous=True, **options) as client:
        futures = client.compute([dask.delayed(touch_input)(total, index) for index in range(2)])
        await distributed.wait(futures)
        results = await asyncio.gather(*map(client.gather, futures), return_exceptions=True)
        print(all(isinstance(item, BaseException) for item in results))
        future = client.compute(dask.delayed(touch_input)(total, 'as_completed'))
        try:
            print(await asyncio.wait_for(anext(distributed.as_completed([future], with_results=True)), 20))
        except InputChangedError:
            print('refused')

asyncio.run(gather_totals(dask.delayed(int)(recell.load_checkpoint({project.name!r})['column'].sum())))
"""
    output = project.run_python("-c", PRINT_TOTALS + DISTRIBUTED_READER + reader).stdout
    assert output.split() == ["True", "refused"]


def test_file_that_is_written_while_a_future_runs_is_refused(project):
    project.write_file("counts.csv", "1\n2\n")
    project.run(COLLECTION_CELLS)
    reader = f"""
import os, threading, time
from recell.client.dask.attached_client import AttachedClient

def delay_result(total, name=''):
    time.sleep(0.5)
    return total

def touch_input():
    while True:
        os.utime('counts.csv')
        time.sleep(0.01)

total, client = recell.load_checkpoint({project.name!r})['column'].sum(), AttachedClient()
future = client.compute(dask.delayed(delay_result)(total))
print(future.done() and future.result())
threading.Thread(target=touch_input, daemon=True).start()
for method in (client.compute, client.persist):
    try:
        method(dask.delayed(delay_result)(total, method.__name__))
    except InputChangedError:
        print('refused')
client.close()
"""
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == ["3", "refused", "refused"]


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_unread_partition_is_checked_and_an_unrelated_file_is_not(project, suffix):
    write = f"def write(name, value): pandas.DataFrame({{'n': [value]}}).to_{suffix}(name + '.{suffix}')"
    project.run_python("-c", f"import pandas\n{write}\nfor name in 'abc': write(name, 1)")
    project.write_file("notes.txt", "")
    project.run(["import dask.dataframe as dd", f"column = dd.read_{suffix}('*.{suffix}').n"])
    project.write_file("notes.txt", "edited")
    expression = "state['column'].sum().compute(scheduler='sync')"
    assert evaluate_in_checkpoint(project, expression) == "3"
    project.run_python("-c", f"import pandas\n{write}\nwrite('c', 7)")
    assert f"c.{suffix}: it is missing" in evaluate_in_checkpoint(project, expression, exit_code=1)


def test_file_that_the_run_read_through_a_link_may_be_touched(project):
    path = project.write_file("archive/counts.csv", "1\n2\n")
    (project.directory / "data").symlink_to("archive")
    project.run(["import dask.bag as db", "bag = db.read_text('data/counts.csv').map(int)", "bag.compute()"])
    path.touch()
    assert evaluate_in_checkpoint(project, "state['bag'].sum().compute(scheduler='sync')") == "3"


def test_copy_of_the_project_computes_a_dataframe_that_the_run_read(project):
    for name in "ab":
        project.write_file(f"{name}.csv", "n\n1\n")
    project.run(["import dask.dataframe as dd", "column = dd.read_csv('*.csv').n", "column.sum().compute()"])
    colleague = Project(project.root, "colleague")
    colleague.name, colleague.environment = project.name, project.environment
    shutil.copytree(project.directory, colleague.directory, dirs_exist_ok=True)
    assert evaluate_in_checkpoint(colleague, "state['column'].sum().compute(scheduler='sync')") == "2"


def test_unread_partition_affects_only_its_own_value(project):
    for name in ("first/a", "first/b", "second/a", "second/b"):
        project.write_file(f"{name}.csv", "n\n1\n")
    cells = [f"{name} = dd.read_csv('{name}/*.csv').n" for name in ("first", "second")]
    project.run(["import dask.dataframe as dd", *cells])
    reader = f"""
state = recell.load_checkpoint({project.name!r})
columns = [state['first'], state['second']]
pathlib.Path('first/b.csv').write_text('n\\n7\\n')
for column in columns:
    try:
        print(column.sum().compute(scheduler='sync'))
    except InputChangedError:
        print('refused')
"""
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == ["refused", "2"]


def test_unread_file_that_only_a_user_function_opens_is_checked(project):
    project.write_file("count1.txt", "1")
    cell = """
import dask, dask.array as da, dask.bag as db, numpy as np
def read_count(index):
    with open(f'count{index}.txt') as file:
        return int(file.read())
named = db.from_sequence(['count1.txt']).map(lambda path: int(open(path).read())).sum()
computed = dask.delayed(read_count)(1)
array = da.ones(1, int).map_blocks(lambda block: block * read_count(1), meta=np.ones(0, int)).sum()
"""
    project.run([cell])
    reader = f"""
for name in ('named', 'computed', 'array'):
    for scheduler in ('threads', recell.dask_get, *['processes'] * (name == 'named')):
        try:
            print(recell.load_checkpoint({project.name!r})[name].compute(scheduler=scheduler))
        except InputChangedError as error:
            print('count1.txt' in str(error))
"""
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == ["1"] * 7
    project.write_file("count1.txt", "7")
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == ["True"] * 7


def test_computed_path_that_native_code_or_another_process_opens_is_checked(project):
    project.write_file("count1.txt", "1")
    cell = """
import ctypes, dask, dask.array as da, numpy as np, subprocess
def read_natively(index):
    libc = ctypes.CDLL(None)
    buffer = ctypes.create_string_buffer(8)
    libc.read(libc.open(f'count{index}.txt'.encode(), 0), buffer, 7)
    return int(buffer.value)
native = dask.delayed(read_natively)(1)
program = dask.delayed(lambda index: int(subprocess.check_output(['cat', f'count{index}.txt'])))(1)
array = da.ones(1, int).map_blocks(lambda block: block * read_natively(1), meta=np.ones(0, int)).sum()
"""
    project.run([cell])
    reader = f"""
import distributed, os
state = recell.load_checkpoint({project.name!r})
values = [state[name] for name in ('native', 'program', 'array')]
def print_results():
    for value, scheduler in zip(values * 2, [None] * 3 + ['processes'] * 3):
        try:
            print(value.compute(scheduler=scheduler))
        except InputChangedError as error:
            print('count1.txt' in str(error))
print_results()
with open('count1.txt', 'w') as file:
    file.write('7')
print_results()
options = dict(processes=False, dashboard_address=None, host='127.0.0.1', protocol='tcp')
with distributed.Client(n_workers=0, **options) as client:
    for value in values:
        try:
            client.compute(value)
        except InputChangedError as error:
            print('count1.txt' in str(error))
"""
    process = project.run_python("-c", PRINT_TOTALS + reader)
    assert process.stdout.split() == ["1"] * 6 + ["True"] * 9
    assert "instead of scheduler='processes'" in process.stderr


def test_computed_path_is_checked_for_a_pickled_array_and_for_writers_that_call_a_scheduler(project):
    project.write_file("count1.txt", "1")
    cell = """
import dask.array as da, dask.dataframe as dd, numpy as np, pandas as pd
def scale(values, index):
    return values * int(open(f'count{index}.txt').read())
array = da.ones(1, dtype=int).map_blocks(scale, 1, meta=np.ones(0, int))
frame = dd.from_pandas(pd.DataFrame({'a': [1]})).map_partitions(scale, 1, meta={'a': int})
"""
    project.run([cell])
    reader = f"""
import cloudpickle, numpy as np, pandas as pd, pickle
from dask.array import to_npy_stack
state = recell.load_checkpoint({project.name!r})
array, frame = state['array'], state['frame']
copy = pickle.loads(cloudpickle.dumps(array))
def read_orc(path):
    return pd.read_orc(f'{{path}}/part.0.orc').a
def print_results(path):
    for compute_values in [
        copy.compute,
        lambda: (to_npy_stack(path, array), np.load(f'{{path}}/0.npy'))[1],
        lambda: (frame.to_orc(path), read_orc(path))[1],
        lambda: (frame.to_orc(path, compute=False).compute(), read_orc(path))[1],
    ]:
        try:
            print(compute_values()[0])
        except InputChangedError as error:
            print('count1.txt' in str(error))
print_results('first')
with open('count1.txt', 'w') as file:
    file.write('7')
print_results('second')
"""
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == ["1"] * 4 + ["True"] * 4


def test_loaded_user_function_can_be_combined_with_newer_files(project):
    project.write_file("count1.txt", "1")
    project.run(
        ["import dask", "count = dask.delayed(lambda index: int(open(f'count{index}.txt').read()))(1)"]
    )
    project.write_file("new.csv", "n\n7\n")
    write_zarr_store(project.directory)
    reader = f"""
import dask, dask.dataframe as dd, xarray as xr
count = recell.load_checkpoint({project.name!r})['count']
for scheduler in ('threads', recell.dask_get):
    totals = dd.read_csv('new.csv').n.sum(), xr.open_zarr('data.zarr').tas[0].count().data
    print(*dask.compute(count, *totals, scheduler=scheduler))
"""
    assert project.run_python("-c", PRINT_TOTALS + reader).stdout.split() == ["1", "7", str(64 * 96)] * 2


@pytest.mark.parametrize("replaced_path", ["parts/b.csv", "parts"])
def test_unread_partition_that_an_older_file_replaced_is_refused(project, replaced_path):
    for name, value in [("parts/a", 1), ("parts/b", 1), ("backup/parts/a", 1), ("backup/parts/b", 7)]:
        project.write_file(f"{name}.csv", f"n\n{value}\n")
    project.run(["import dask.dataframe as dd", "column = dd.read_csv('parts/*.csv').n"])
    (project.directory / replaced_path).replace(project.directory / "previous")
    (project.directory / "backup" / replaced_path).replace(project.directory / replaced_path)
    expression = "state['column'].sum().compute(scheduler='sync')"
    assert "parts/b.csv" in evaluate_in_checkpoint(project, expression, exit_code=1)


def test_array_that_only_its_defining_cell_computed_gets_the_saved_results_of_its_tasks(project):
    cell = """
import dask, dask.array as da, time
def stamp_block(block, offset, shift):
    return block + offset + shift + time.time_ns() % 10**12
stamps = da.arange(4, chunks=1).map_blocks(stamp_block, 1, dask.delayed(abs)(-2), meta=np.empty(0, int))
recorded = stamps.compute().tolist()
"""
    project.run([IMPORTS, cell])
    expression = "state['stamps'].compute(scheduler=recell.dask_get).tolist() == state['recorded']"
    assert evaluate_in_checkpoint(project, expression) == "True"
