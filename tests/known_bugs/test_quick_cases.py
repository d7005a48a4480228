"""Open bugs of docs/known-issues.md that take a few seconds to show, and so run with the other tests.

Each test expects to fail only at its last assertion. After a fix, move it to its subject's tests.
"""

import asyncio
import fcntl
import os
import sys

import fsspec
import psutil
import pytest
import xarray as xr

from recell.formats.trace import AbandonedFile
from recell.rpc import frames
from recell.tracing.outputs.orphaned_files import check_abandoned_files, detach_orphaned_writer, hash_path
from tests.bundle.conftest import author, partner, partner_cluster  # noqa: F401
from tests.bundle.test_assumed_inputs import share_notebook
from tests.bundle.test_imported_attributes import share_deliveries
from tests.dask_integration.test_bound_inputs import evaluate_in_checkpoint
from tests.rpc.test_memory_budget import CAPACITY, UPLOAD, start_service
from tests.server.test_batch_workers import build_cluster_cell, pending_project  # noqa: F401
from tests.support.cluster import wait_until
from tests.support.http_server import run_http_server
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project
from tests.support.rpc import run_async
from tests.support.s3_server import BUCKET, get_storage_options, run_s3_server
from tests.support.simulation.loop import wait_until as wait_in_loop

# ruff: noqa: F811

UNREPEATABLE = "import os\nsample = os.urandom(8)\nitems = (item for item in sample)"


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.fixture
def expect_failure(request):
    return lambda reason: request.applymarker(pytest.mark.xfail(strict=True, reason=reason))


def test_task_sets_a_variable_for_a_local_module(project, expect_failure):
    project.write_file("settings.py", "import os\nREGION = os.environ.get('REGION')")
    definition = (
        "def read_region(name):\n    getattr(os, name)['REGION'] = 'alps'\n"
        "    import settings\n    return settings.REGION"
    )
    cells = ["import os, recell", definition, "print(recell.task(read_region).submit('environ').result())"]
    result = project.run(cells, exit_code=None)
    expect_failure("the client has imported the module with the earlier value")
    assert result.texts[-1] == "alps\n", result.process.stderr


def test_run_goes_back_over_a_new_cell_that_appends(project, expect_failure):
    project.run([UNREPEATABLE])
    cells = [UNREPEATABLE, "with open('runs.csv', 'a') as file: file.write('+')"]
    result = project.run([*cells, "print(len(list(globals()['ite' + 'MS'.lower()])))"], exit_code=None)
    expect_failure("the append cannot be undone")
    assert result.process.returncode == 0, result.process.stderr


@pytest.mark.full_environment
@pytest.mark.skipif("RECELL_TEST_KNOWN_BUGS" not in os.environ, reason="it takes 15 s")
def test_kernel_replays_a_cell_whose_s3_object_has_changed(project, tmp_path, expect_failure):
    (tmp_path / "s3").mkdir()
    write = f"fsspec.filesystem('s3').pipe_file('{BUCKET}/a', b'1');"
    cells = ["import fsspec", f"items = (item for item in range(3))\n{write}"]
    with run_s3_server(tmp_path / "s3") as environment:
        project.environment |= environment
        with start_kernel(project.directory, project.environment) as kernel:
            list(map(kernel.execute_cell, cells))
        with start_kernel(project.directory, project.environment) as kernel:
            assert [kernel.execute_cell(cell).status for cell in cells] == ["restored"] * 2
            fsspec.filesystem("s3", **get_storage_options(environment)).pipe_file(f"{BUCKET}/a", b"2")
            execution = kernel.collect_execution(kernel.send_cell("print(list(items))"))
    expect_failure("the replay would overwrite the object")
    assert execution.text == "[0, 1, 2]\n", execution.reply


def test_closed_dataset_reads_its_replaced_file(project, expect_failure):
    xr.Dataset({"tas": ("time", [1.0, 1.0])}).to_netcdf(project.directory / "a.nc")
    cells = [
        "import os, xarray as xr",
        "dataset = xr.open_dataset('a.nc')\ndataset.close()",
        "print(dict(dataset.sizes))\nother = xr.load_dataset('a.nc')",
    ]
    project.run(cells)
    edit = ["(other + 1).to_netcdf('b.nc')\nos.replace('b.nc', 'a.nc')", "print(float(dataset.tas[0]))"]
    result = project.run([*cells, *edit], exit_code=None)
    expect_failure("the separate load counts as a read through the dataset")
    assert result.texts[-1] == "2.0\n", result.process.stderr


def test_checkpoint_computes_a_function_that_opens_a_touched_file(project, expect_failure):
    path = project.write_file("a.txt", "1")
    project.run(["import dask\nvalue = dask.delayed(lambda: open('a.txt').close() or 7)()"])
    os.utime(path, (1, 1))
    expect_failure("the run never read the file, so only its change time is known")
    assert evaluate_in_checkpoint(project, "state['value'].compute()") == "7"


@pytest.mark.parametrize("handle", ["numpy.load('a.npy', mmap_mode='r')", "netCDF4.Dataset('a.nc')['tas']"])
def test_native_handle_from_a_checkpoint_ignores_a_later_overwrite(project, expect_failure, handle):
    write = "import numpy, xarray; values = numpy.full(4, {1}); numpy.save('{0}.npy', values)"
    write += "; xarray.Dataset({{'tas': ('x', values)}}).to_netcdf('{0}.nc', format='NETCDF4')"
    for name, value in (("a", 1.0), ("b", 2.0)):
        project.run_python("-c", write.format(name, value))
    project.run([f"import netCDF4, numpy\nvalues = {handle}"])
    reader = f"""
import recell, shutil
values = recell.load_checkpoint({project.name!r})['values']
for suffix in ('npy', 'nc'):
    shutil.copyfile(f'b.{{suffix}}', f'a.{{suffix}}')
print(values[:].sum())
"""
    process = project.run_python("-c", reader, exit_code=None)
    expect_failure("a read through a mapping or a compiled class calls no Python code")
    assert process.stdout == "4.0\n" or "InputChangedError" in process.stderr


def test_part_of_a_random_variable_that_only_its_own_cell_computed(project, expect_failure):
    cell = """
import dask.array as da, numpy as np
simulate = lambda block: block + np.random.default_rng().integers(10**9)
ensemble = da.zeros(4, dtype=int, chunks=1).map_blocks(simulate)
recorded = ensemble.compute()
"""
    project.run([cell])
    outcome = evaluate_in_checkpoint(project, "state['ensemble'][2].compute() == state['recorded'][2]")
    expect_failure("equal calls are numbered within each graph, so the third gets the first one's sample")
    assert outcome == "True"


def test_earlier_checkpoint_has_the_chunk_of_fill_values_that_its_run_omitted(project, expect_failure):
    for value in (1, 2):
        write = (
            f"xr.Dataset({{'tas': ('x', [0, 0, {value}, {value}])}}).chunk(x=2).to_zarr('saved', mode='w');"
        )
        project.run(["import xarray as xr", write, "tas = xr.open_zarr('saved').tas"])
    assert evaluate_in_checkpoint(project, "state['tas'].values") == "[0 0 2 2]"
    reader = f"import recell; print(recell.load_checkpoint({project.name + '~1'!r})['tas'].values)"
    process = project.run_python("-c", reader, exit_code=None)
    assert process.stdout == "[0 0 1 1]\n" or "InputChangedError" in process.stderr
    expect_failure("no record shows that another program did not write the chunk")
    assert process.stdout == "[0 0 1 1]\n"


def test_saved_layers_of_a_traced_array_stay_loaded(project, expect_failure):
    project.write_file("counts.csv", "1\n2\n")
    project.run(["import dask.dataframe as dd", "array = dd.read_csv('counts.csv', names=['n']).n.values"])
    reader = f"""
import recell
from unittest import mock
array = recell.load_checkpoint({project.name!r})['array']
print(int(array.sum().compute(scheduler='sync')))
with mock.patch('recell.client.dask.layers.segments.SavedLayer.load_layer', side_effect=AssertionError):
    print(int(array.sum().compute(scheduler='sync')))
"""
    output = project.run_python("-c", reader, exit_code=None).stdout.split()
    assert output[0] == "3"
    expect_failure("recell's scheduler unpacks the layers of each graph that it translates")
    assert output == ["3", "3"]


def test_client_computes_a_checkpoints_graph_without_blocking(project, expect_failure):
    project.write_file("a.csv", "count\n1\n")
    cell = "total = dask.delayed(lambda path: time.sleep(1) or len(open(path).read()))('a.csv')"
    project.run(["import dask, time", cell])
    source = f"import recell, distributed\ntotal = recell.load_checkpoint({project.name!r})['total']\n"
    project.name += "-reader"
    text = project.run([source + "print(distributed.Client().compute(total).done())"]).texts[0]
    expect_failure("the inputs are checked before the future is returned")
    assert text == "False\n"


def test_partner_tests_for_an_output_that_a_later_cell_writes(author, partner, expect_failure):
    author.write_file("unused_2000.txt", "")
    author.run(cells := ["import os\nprint(len(open('data/1.bin', 'rb').read()))"])
    share_notebook(author, partner, "--with-inputs")
    edit = ["is_new = not os.path.exists('result_2001.txt')", "open('result_2001.txt', 'w').close()"]
    result = partner.run([*cells, *edit], exit_code=None)
    expect_failure("the name has the shape of one of the author's unused entries")
    assert result.process.returncode == 0, result.process.stderr


def test_partner_compares_the_time_of_an_included_input(author, partner, expect_failure):
    partner.write_file("notes.txt", "1")
    share_deliveries(author, partner, "os.path.getmtime(p)")
    source = "import glob, os\nprint(max(glob.glob('deliveries/*'), key=os.path.getmtime), 'is the newest')"
    result = partner.run([source], exit_code=None)
    expect_failure("the import gives the input another time")
    assert result.process.returncode == 0, result.process.stderr


def test_public_url_is_exported_without_the_sources_of_its_key(author, partner, expect_failure):
    author.environment["REGION"] = "alps"
    with run_http_server({"/mean.txt": b"14"}) as base_url:
        url = f"{base_url}/mean.txt"
        source = f"import fsspec, os\nos.environ['REGION'], fsspec.filesystem('http').cat_file({url!r})"
        author.run([source])
        partner.environment["REGION"] = author.environment.pop("REGION")
        share_notebook(author, partner, "--allow-env", "REGION")
        result = partner.run()
    expect_failure("the export cannot decrypt the URL")
    assert result.executed == []


def test_run_whose_first_cell_fails_is_in_the_log(project, expect_failure):
    project.run(["1 / 0"], exit_code=1)
    text = project.run_command("log", project.name, exit_code=None).stdout
    expect_failure("a run without a finished cell commits nothing")
    assert "failed" in text


def test_pool_ends_with_a_killed_run(project, expect_failure):
    source = (
        "import multiprocessing, os, time\npool = multiprocessing.get_context('fork').Pool(1)\n"
        "worker_id = pool.apply(os.getpid)\npool.apply_async(time.sleep, [60])\ntime.sleep(0.5)\n"
        "print(worker_id, flush=True)\ntime.sleep(60)"
    )
    project.write_notebook([source])
    with project.start_command("run", project.notebook_path, "--name", project.name) as process:
        worker = psutil.Process(int(process.stdout.readline()))
    try:
        expect_failure("the lifeline ends only the cell process")
        wait_until(lambda: not worker.is_running() or worker.status() == psutil.STATUS_ZOMBIE, timeout=1)
    finally:
        if worker.is_running():
            worker.kill()


def test_restored_magic_names_the_inline_backend(project, expect_failure):
    project.run(cells := ["%matplotlib inline\nimport matplotlib"])
    result = project.run([*cells, "print(matplotlib.get_backend())"])
    assert result.statuses[0] == "restored"
    expect_failure("both names of the backend count as one setting")
    assert result.texts[-1] == "inline\n"


def test_restored_cells_that_overwrite_a_small_file_make_no_backup(project, expect_failure):
    project.run(cells := ["open('a.txt', 'w').write('1');", "open('a.txt', 'w').write('2');"])
    result = project.copy_for_colleague().run(cells)
    assert result.executed == []
    expect_failure("an inline content is no blob, so the store seems to lack it")
    assert "previous content" not in result.process.stderr


def test_saved_run_with_a_new_prologue_needs_no_job(pending_project, expect_failure):
    pending_project.write_file("bin/sbatch", f"#!{sys.executable}\nCOUNT('sbatch')\nraise SystemExit(1)")
    result = pending_project.run([build_cluster_cell(["module load new"])], exit_code=None)
    expect_failure("only a job can show what the prologue exports")
    assert not result.counts["sbatch"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a request reserves its bytes at its header")
@run_async
async def test_stalled_upload_delays_no_other():
    async with start_service() as service:
        service.may_finish.set()
        stalled = await service.connect()
        stalled.transport.write(frames.encode_header(frames.REQUEST, 1, UPLOAD.encoded_name, CAPACITY))
        await wait_in_loop(lambda: service.budget.requests.used_bytes)
        finished, pending = await asyncio.wait(await service.start_uploads(1), timeout=1)
        stalled.close()
        await asyncio.gather(*pending)
    assert finished


def test_missing_program_is_reported_after_one_execution(project, expect_failure):
    task = "recell.task(lambda: COUNT('task') and subprocess.run('absent-program')).submit().result()"
    result = project.run(["import recell, subprocess", task], exit_code=1)
    assert "absent-program" in result.process.stderr
    expect_failure("the failure may be the machine's, so another worker has to confirm it")
    assert result.counts["task"] == 1


def test_lock_file_of_an_abandoned_task_can_be_opened(tmp_path, expect_failure):
    with open(path := str(tmp_path / "lock"), "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        files = [AbandonedFile(os.stat(path).st_ino, hash_path(path), False, "hold_lock")]
        detach_orphaned_writer(path, files)
        expect_failure("a locked file keeps its inode, through which the task could write")
        check_abandoned_files(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, files)
