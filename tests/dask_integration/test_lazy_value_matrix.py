"""Crosses the sources of a lazy value with what is done to it, schedulers, and kinds of change.

Each source reads four ones from a directory of its own. The change makes them twos, and a computation must
then give 4 or an error that names a file in that directory.
"""

import json
import time

import pytest

from tests.dask_integration.test_bound_inputs import evaluate_in_checkpoint, import_for_partner
from tests.support.notebooks import Project

WRITE_INPUTS = """
import json, pathlib, sys, warnings
import dask.array as da, h5py, numpy as np, pandas as pd, xarray as xr
warnings.simplefilter('ignore')
for root, value in (('inputs', 1.0), ('newer', 2.0)):
    for name in sys.argv[1:]:
        directory, values = pathlib.Path(root, name, 'v1'), np.full(4, value)
        directory.mkdir(parents=True)
        (directory.parent / 'current').symlink_to('v1')
        dataset = xr.Dataset({'tas': ('x', values)})
        if 'zarr' in name:
            dataset.chunk(x=2).to_zarr(directory / 'a.zarr')
        elif 'netcdf' in name:
            dataset.to_netcdf(directory / 'a.nc')
        elif 'h5py' in name:
            with h5py.File(directory / 'a.h5', 'w') as file:
                file['tas'] = values
        elif 'reference' in name:
            values.tofile(directory / 'a.bin')
            array = dict(shape=[4], chunks=[4], dtype='<f8', order='C', zarr_format=2)
            references = {
                '.zgroup': '{"zarr_format": 2}',
                'tas/.zarray': json.dumps(array | dict.fromkeys(['compressor', 'filters', 'fill_value'])),
                'tas/.zattrs': '{"_ARRAY_DIMENSIONS": ["x"]}',
                'tas/0': [str(pathlib.Path('inputs', name, 'current/a.bin').absolute()), 0, 32],
            }
            (directory / 'a.json').write_text(json.dumps(references))
        elif 'parquet' in name:
            for index in range(2):
                pd.DataFrame({'n': values[:2]}).to_parquet(directory / f'{index}.parquet')
        elif 'stack' in name:
            da.to_npy_stack(directory, da.from_array(values))
        else:
            np.save(directory / 'a.npy', values)
            for index in range(2):
                np.savetxt(directory / f'{index}.csv', values[:2])
"""
DEFINITIONS = """
import ctypes, functools, glob, os
import dask, dask.array as da, dask.bag as db, dask.dataframe as dd, h5py
import numpy as np, pandas as pd, xarray as xr, zarr

def read_natively(block, directory):
    libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(3)
    libc.read(libc.open(f'{directory}/1.csv'.encode(), 0), buffer, 3)
    return block * float(buffer.value or 0)

class Reader:
    shape, ndim, dtype = (4,), 1, np.dtype(float)
    def __init__(self, directory):
        self.directory = directory
    def __getitem__(self, index):
        return np.load(f'{self.directory}/a.npy')[index]
    def __call__(self, block):
        return block * self[0]

def open_references(directory, chunks):
    options = dict(consolidated=False, zarr_format=2, storage_options={'fo': f'{directory}/a.json'})
    return xr.open_zarr('reference://', chunks=chunks, **options).tas

def open_reference_group(directory):
    return zarr.open('reference://', mode='r', zarr_format=2, storage_options={'fo': f'{directory}/a.json'})

def map_tables(paths):
    return dd.from_map(pd.read_csv, paths, names=['n'], meta={'n': float})

ones, meta = da.ones(4, chunks=2), np.empty(0)
"""
# These need no tracer, and so run on any scheduler.
UNTRACED_SOURCES = {
    "zarr_chunked": "xr.open_zarr('DIR/a.zarr').tas * 1",
    "zarr_unchunked": "xr.open_zarr('DIR/a.zarr', chunks=None).tas",
    "zarr_array": "da.from_zarr('DIR/a.zarr', 'tas')",
    "netcdf_chunked": "xr.open_mfdataset('DIR/*.nc').tas * 1",
    "netcdf_unchunked": "xr.open_dataset('DIR/a.nc', cache=False).tas",
    "csv": "dd.read_csv('DIR/*.csv', names=['n']).n",
    "parquet": "dd.read_parquet('DIR').n",
}
SOURCES = UNTRACED_SOURCES | {
    "reference_chunked": "open_references('DIR', {})",
    "reference_unchunked": "open_references('DIR', None)",
    "reference_array": "open_reference_group('DIR')['tas']",
    "h5py_dataset": "h5py.File('DIR/a.h5')['tas']",
    "h5py_array": "da.from_array(h5py.File('DIR/a.h5')['tas'], chunks=2)",
    "csv_array": "dd.read_csv('DIR/*.csv', names=['n']).n.to_dask_array()",
    "bag": "db.read_text('DIR/*.csv').map(float)",
    "native": "ones.map_blocks(functools.partial(read_natively, directory='DIR'), meta=meta)",
    "vectorized": "ones.map_blocks(np.vectorize(lambda item: np.load('DIR/a.npy')[0]), meta=meta)",
    "callable_object": "ones.map_blocks(Reader('DIR'), meta=meta)",
    "user_array": "da.from_array(Reader('DIR'), chunks=2, meta=meta)",
    "library_reader": "dask.delayed(np.load)('DIR/a.npy')",
    "listing": "dask.delayed(lambda: np.array(list(map(np.loadtxt, glob.glob('DIR/*.csv')))))()",
    "shuffled": "map_tables(['DIR/0.csv', 'DIR/1.csv']).shuffle('n').n",
    "stack": "da.from_npy_stack('DIR')",
}
READER = """
import cloudpickle, copy, dask, dask.array as da, json, os, pathlib, pickle, recell, shutil, sys, warnings

def overwrite_files(old, new):
    for path in filter(pathlib.Path.is_file, (new / 'v1').rglob('*')):
        shutil.copyfile(path, old / path.relative_to(new))

def rename_files(old, new):
    for path in list(filter(pathlib.Path.is_file, (new / 'v1').rglob('*'))):
        path.replace(old / path.relative_to(new))

def swap_directory(old, new):
    (old / 'v1').rename(old / 'v0')
    (new / 'v1').rename(old / 'v1')
    (old / 'v1/README').touch()

def retarget_link(old, new):
    (old / 'current').unlink()
    (old / 'current').symlink_to((new / 'v1').absolute())

def delete_files(old, new):
    for path in list(filter(pathlib.Path.is_file, (old / 'v1').rglob('*'))):
        path.unlink()

def compute_sum(value, scheduler):
    if not hasattr(value, 'sum'):
        return float(value[:].sum())
    return float(dask.compute(value.sum(), scheduler=scheduler)[0])

def compute_optimized(value, scheduler):
    is_frame = type(value).__name__ == 'Series'
    return compute_sum(value.optimize() if is_frame else dask.optimize(value)[0], scheduler)

def compute_persisted(value, scheduler):
    return compute_sum(dask.persist(value, scheduler=scheduler)[0], 'sync')

def compute_in_task(value, scheduler):
    return recell.task(compute_sum).submit(value, 'sync').result()

def compute_written(value, scheduler):
    if type(value).__name__ != 'DataArray':
        return compute_sum(value, scheduler)
    with dask.config.set(scheduler='threads'):
        value.rename('tas').drop_encoding().chunk().to_zarr('written.zarr', mode='w')
    return float(da.from_zarr('written.zarr', 'tas').sum())

WRAPPERS = {
    'plain': compute_sum,
    'optimized': compute_optimized,
    'pickled': lambda value, scheduler: compute_sum(pickle.loads(cloudpickle.dumps(value)), scheduler),
    'copied': lambda value, scheduler: compute_sum(copy.deepcopy(value), scheduler),
    'delayed': lambda value, scheduler: float(dask.delayed(float)(value.sum()).compute(scheduler=scheduler)),
    'persisted': compute_persisted,
    'task': compute_in_task,
    'written': compute_written,
}
UNSUPPORTED_CASES = {
    *((name, 'delayed') for name in ('h5py_dataset', 'reference_array')),
    *(('h5py_dataset', wrapper) for wrapper in ('pickled', 'copied')),
    ('h5py_array', 'pickled'),
}
SCHEDULERS = ['threads', recell.dask_get, 'sync']
checkpoint_name, change, offset, *names = sys.argv[1:]
outcomes = {}

def record_outcome(phase, name, wrapper, get_value, index):
    if (name, wrapper) in UNSUPPORTED_CASES:
        return
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter('always')
        try:
            outcome = WRAPPERS[wrapper](get_value(), SCHEDULERS[(index + int(offset)) % 3])
        except Exception as error:
            outcome = f'{type(error).__name__}: {error}'
    is_rerouted = any('dask_get' in str(item.message) for item in caught)
    outcomes[f'{phase} {name} {wrapper}'] = outcome, is_rerouted

values = {name: recell.load_checkpoint(checkpoint_name)[f'{name}_value'] for name in names}
for position, name in enumerate(names):
    load_value = lambda: recell.load_checkpoint(checkpoint_name)[f'{name}_value']
    for index in {0, (position + int(offset)) % len(WRAPPERS)}:
        record_outcome('before', name, list(WRAPPERS)[index], load_value, position)
for name in names:
    globals()[change](pathlib.Path('inputs', name), pathlib.Path('newer', name))
for position, name in enumerate(names):
    for index, wrapper in enumerate(WRAPPERS):
        if (index + position + int(offset)) % 2:
            record_outcome('after', name, wrapper, lambda: values[name], index)
    load_value = lambda: recell.load_checkpoint(checkpoint_name)[f'{name}_value']
    record_outcome('reloaded', name, 'plain', load_value, position)
print(json.dumps(outcomes))
"""
CHANGES = ["overwrite_files", "rename_files", "swap_directory", "retarget_link", "delete_files"]


@pytest.mark.parametrize("change", CHANGES)
def test_lazy_value_is_recorded_or_names_its_changed_input(project, change):
    zarr = pytest.importorskip("zarr")
    is_zarr_2 = zarr.__version__.startswith("2")
    names = [name for name in SOURCES if not (is_zarr_2 and name.startswith("reference"))]
    project.run_python("-c", WRITE_INPUTS, *names)
    time.sleep(0.1)  # A file must be older than the commit by more than a tick of its clock.
    cells = [f"{name}_value = {SOURCES[name].replace('DIR', f'inputs/{name}/current')}" for name in names]
    offset = CHANGES.index(change)
    # The run reads the inputs of every other one of these.
    read_names = [*UNTRACED_SOURCES, "native", "user_array"]
    sums = ", ".join(f"dask.compute({name}_value.copy().sum())" for name in read_names[offset % 2 :: 2])
    project.run([DEFINITIONS, *cells, f"_ = {sums}"])
    outcomes = json.loads(project.run_python("-c", READER, project.name, change, offset, *names).stdout)
    failures = {}
    for case, (outcome, is_rerouted) in outcomes.items():
        phase, name, _ = case.split()
        is_named = phase != "before" and f"inputs/{name}" in str(outcome)
        if not (outcome == 4 or is_named) or (is_rerouted and name in UNTRACED_SOURCES):
            failures[case] = outcome, is_rerouted
    assert not failures, "\n".join(f"{case}: {item}" for case, item in failures.items())


def test_changed_file_that_only_the_caller_reads_refuses_nothing(project):
    for name in ("own", "other"):
        project.write_file(f"{name}.txt", "1")
    cell = """
import dask.array as da, numpy as np
def scale(block, name):
    return block * int(open(f'{name}.txt').read())
array = da.ones(4, chunks=1).map_blocks(scale, 'own', meta=np.empty(0))
print(open('other.txt').read())
"""
    project.run([cell])
    project.write_file("other.txt", "5")
    reader = f"""
import numpy as np, pathlib, recell
from recell.formats.errors import InputChangedError
state = recell.load_checkpoint({project.name!r})
for name in ('other', 'own'):
    pathlib.Path(f'{{name}}.txt').write_text('5')
    try:
        print(state['array'][:1].map_blocks(state['scale'], name, meta=np.empty(0)).compute()[0])
    except InputChangedError as error:
        print('own.txt' in str(error))
"""
    assert project.run_python("-c", reader).stdout.split() == ["5.0", "True"]


def test_deeply_nested_collection_is_checked(project):
    project.write_file("count.txt", "1")
    project.run(
        ["import dask, numpy\nnested = " + "[" * 12 + "dask.delayed(numpy.loadtxt)('count.txt')" + "]" * 12]
    )
    project.write_file("count.txt", "2")
    reader = f"import recell; recell.load_checkpoint({project.name!r})['nested']{'[0]' * 12}.compute()"
    assert "count.txt: it is missing" in project.run_python("-c", reader, exit_code=1).stderr


@pytest.mark.parametrize(
    ("body", "expected_text"),
    [
        (
            "print('started', file=open('steps.log', 'a'), flush=True); return len(glob.glob('data/*'))",
            "data",
        ),
        ("calls.append(1); return len(glob.glob('data/*'))", "data|must run in this process"),
        ("return os.path.exists('data/b.txt')", "b.txt"),
    ],
)
def test_new_file_is_refused_whatever_else_the_function_does(project, body, expected_text):
    project.write_file("data/a.txt", "")
    project.run(
        [
            "import dask, glob, os\ncalls = []",
            f"def count_files():\n    {body}",
            "count = dask.delayed(count_files)()",
        ]
    )
    project.write_file("data/b.txt", "")
    reader = f"import recell; recell.load_checkpoint({project.name!r})['count'].compute()"
    error = project.run_python("-c", reader, exit_code=1).stderr.splitlines()[-1]
    assert any(text in error for text in expected_text.split("|")), error


CONVERSIONS = [
    "dd.from_dask_array(array).sum().compute()",
    "xr.DataArray(array, name='n').to_dask_dataframe().n.sum().compute()",
    "xr.DataArray(array).map_blocks(abs).sum().compute()",
    "dask.optimize(xr.DataArray(array))[0].sum().compute()",
    "(da.store(array, target := np.zeros(2)), target.sum())[1]",
    "(da.store(array, target := np.zeros(2), compute=False).compute(), target.sum())[1]",
    "np.asarray(array).sum()",
    "clone(call).compute().sum()",
    "wait_on(array).sum().compute()",
    "array.blocks[0].rechunk(1).sum().compute()",
    "dd.from_delayed([dask.delayed(pd.Series)(call)], meta=('n', float)).sum().compute()",
    "db.from_delayed([call.tolist()]).sum().compute()",
    "da.from_delayed(call, (2,), float).sum().compute()",
    "column.values.sum().compute()",
    "column.head(2).sum()",
    "column.to_frame().set_index('n').reset_index().n.sum().compute()",
    "column.describe().compute()['mean'] * 2",
    "(column.to_frame().to_parquet('out'), pd.read_parquet('out').n.sum())[1]",
    "(column.to_csv('out.csv', single_file=True), pd.read_csv('out.csv').n.sum())[1]",
    "sum(column)",
    "sum(bag.take(2))",
    "sum(bag)",
    "(bag.map(str).to_textfiles('text/*'), np.loadtxt('text/0').sum())[1]",
    "bag.map(lambda item: {'n': item}).to_dataframe(meta={'n': float}).n.sum().compute()",
]
# These leave the collection behind, so they are refused even while nothing has changed.
RAW_GRAPH_USES = [
    "dask.get(array.dask, array.__dask_keys__())[0].sum()",
    "dask.get(call.dask, call.key).sum()",
    "dask.get(bag.dask, bag.__dask_keys__())[0][0]",
    "dask.get(column.dask, column.__dask_keys__())[0].sum()",
    "recell.dask_get(array.dask, array.__dask_keys__())[0].sum()",
    "da.Array(dict(array.dask), array.name, array.chunks, array.dtype).sum().compute()",
]


def test_converted_value_is_recorded_or_refused(project):
    project.write_file("counts.csv", "1\n1\n")
    imports = "import dask, dask.array as da, dask.bag as db, dask.dataframe as dd"
    imports += "\nimport numpy as np, pandas as pd, xarray as xr"
    cell = """
call = dask.delayed(np.loadtxt)('counts.csv')
array = da.from_delayed(call, (2,), float) * 1
column = dd.from_map(pd.read_csv, ['counts.csv'], names=['n'], meta={'n': float}).n
bag = db.from_sequence(['counts.csv']).map(np.loadtxt).flatten()
"""
    project.run([imports, cell])
    reader = f"""
{imports}
import pathlib, recell
from dask.graph_manipulation import clone, wait_on
from recell.formats.errors import RecellError
globals().update(recell.load_checkpoint({project.name!r}))
for content in ('', '2\\n2\\n'):
    if content:
        pathlib.Path('counts.csv').write_text(content)
    for expression in {CONVERSIONS + RAW_GRAPH_USES!r}:
        try:
            print(float(eval(expression)), expression)
        except RecellError as error:
            print('changed' if 'counts.csv' in str(error) else 'unchecked', expression)
"""
    lines = project.run_python("-c", reader).stdout.splitlines()
    refusals = [f"unchecked {item}" for item in RAW_GRAPH_USES]
    expected = [[*(f"{outcome} {item}" for item in CONVERSIONS), *refusals] for outcome in ("2.0", "changed")]
    assert [line for line in lines if line not in expected[0] + expected[1]] == []
    assert lines == expected[0] + expected[1]


def test_older_copy_of_the_project_is_not_taken_for_the_unread_files_of_the_run(project):
    colleague = Project(project.root, "colleague")
    colleague.name, colleague.environment = project.name, project.environment
    write = "import xarray as xr; xr.Dataset({{'tas': ('x', [{0}, {0}])}}).to_zarr('{1}.zarr')"
    project.run_python("-c", write.format(5, "../archive"))
    for site, value in ((project, 1), (colleague, 2)):
        site.write_file("count.txt", str(value))
        site.run_python("-c", write.format(value, "own"))
        (site.directory / "shared.zarr").symlink_to("../archive.zarr")
    cell = "own, shared = (xr.open_zarr(f'{name}.zarr').tas for name in ('own', 'shared'))"
    project.run(
        ["import dask, numpy, xarray as xr", cell, "count = dask.delayed(numpy.loadtxt)('count.txt')"]
    )
    reader = f"""
import recell
from recell.formats.errors import InputChangedError
for name in ('own', 'count', 'shared'):
    try:
        print(int(recell.load_checkpoint({project.name!r})[name].sum().compute()))
    except InputChangedError:
        print('refused')
"""
    assert project.run_python("-c", reader).stdout.split() == ["2", "1", "10"]
    assert colleague.run_python("-c", reader).stdout.split() == ["refused", "refused", "10"]


def test_collection_in_the_result_of_a_ref_is_checked(project):
    project.write_file("count.txt", "1")
    project.run(["import dask, numpy, recell", "ref = recell.put(dask.delayed(numpy.loadtxt)('count.txt'))"])
    reader = f"import recell; print(recell.load_checkpoint({project.name!r})['ref'].result().compute())"
    assert project.run_python("-c", reader).stdout == "1.0\n"
    project.write_file("count.txt", "2")
    assert "count.txt: it is missing" in project.run_python("-c", reader, exit_code=1).stderr


def test_function_may_write_a_file_that_it_names(project):
    project.run(["import dask\nvalue = dask.delayed(lambda: open('a.txt', 'w').close() or 7)()"])
    project.write_file("a.txt", "")
    reader = f"import recell; print(recell.load_checkpoint({project.name!r})['value'].compute())"
    assert project.run_python("-c", reader).stdout == "7\n"


def test_import_refuses_an_unread_file_of_the_recorded_size(project, create_cluster):
    for name in "ab":
        project.write_file(f"{name}.csv", "n\n1\n")
    project.run(["import dask.dataframe as dd", "column = dd.read_csv('*.csv').n"])
    partner = import_for_partner(project, create_cluster, "--with-inputs")
    partner.write_file("b.csv", "n\n7\n")
    assert "b.csv: it is" in evaluate_in_checkpoint(partner, "state['column'].sum().compute()", exit_code=1)


def test_h5py_handle_refuses_a_file_that_is_overwritten_after_the_load(project):
    write = "import h5py, numpy\nwith h5py.File('{}.h5', 'w') as file: file['tas'] = numpy.full(10**5, {})"
    for name, value in (("a", 1), ("b", 2)):
        project.run_python("-c", write.format(name, value))
    project.run(["import h5py\ntas = h5py.File('a.h5')['tas']"])
    reader = f"""
import recell, shutil
tas = recell.load_checkpoint({project.name!r})['tas']
print(tas[0])
shutil.copyfile('b.h5', 'a.h5')
print(tas[-1])
"""
    process = project.run_python("-c", reader, exit_code=1)
    assert process.stdout == "1\n" and "a.h5: it is missing" in process.stderr


def test_task_does_not_get_the_file_that_replaced_that_of_a_handle(project):
    script = """
import netCDF4, os, recell, xarray as xr
for name, value in (('a', 1), ('b', 2)):
    xr.Dataset({'tas': ('x', [value])}).to_netcdf(f'{name}.nc')
dataset = netCDF4.Dataset('a.nc')
os.replace('b.nc', 'a.nc')
print(recell.task(lambda item: int(item['tas'][0])).submit(dataset).result())
"""
    assert project.run_python("-c", script).stdout == "1\n"


@pytest.mark.parametrize("has_own_cell", [True, False], ids=["summary", "defining cell"])
def test_random_variable_gives_the_sample_of_its_run(project, create_cluster, has_own_cell):
    cells = [
        "import dask.array as da, numpy as np\n"
        "def simulate(block):\n    return block + np.random.default_rng().integers(10**9)",
        "ensemble = da.zeros(4, dtype=int, chunks=1).map_blocks(simulate)",
        "recorded = ensemble.compute().tolist()",
    ]
    project.run(cells if has_own_cell else [cells[0], "\n".join(cells[1:])])
    partner = import_for_partner(project, create_cluster)
    expression = "[state['ensemble'].compute().tolist() == state['recorded'] for _ in range(2)]"
    if has_own_cell:
        expression += " + [state['ensemble'][2].compute() == state['recorded'][2]]"
    for site in (project, partner):
        assert evaluate_in_checkpoint(site, f"all({expression})") == "True"
