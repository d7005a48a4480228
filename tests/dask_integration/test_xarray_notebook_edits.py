"""An xarray notebook with no recell code executes only the blocks that a change affects."""

import contextlib
import io
import shutil

import dask
import pytest
import xarray as xr
import zarr

from tests.support.dask_workloads import (
    IMPORTS,
    OPEN_NETCDF,
    OPEN_ZARR,
    SMOOTH,
    build_analysis,
    count_executed_tasks,
    create_year,
    write_netcdf_files,
    write_zarr_store,
)
from tests.support.notebooks import Project


def check_analysis(project, open_cell, threshold):
    """Run the analysis with a `Client()`, and compare its output and files with Dask's."""
    cells = build_analysis(open_cell, threshold)
    cells[0] += "\nfrom dask.distributed import Client\nclient = Client()"
    cells[-1] += """
hot = smoothed.where(smoothed > threshold).to_dataset()
hot.to_netcdf("hot.nc")
hot.to_zarr("hot.zarr", mode="w", consolidated=False);"""
    result = project.run(cells)
    with contextlib.chdir(project.directory), dask.config.set(scheduler="sync"):
        namespace = {"COUNT": len}
        with contextlib.redirect_stdout(io.StringIO()) as output:
            exec("\n".join(build_analysis(open_cell, threshold)), namespace)
        expected = namespace["smoothed"].where(namespace["smoothed"] > threshold).to_dataset().load()
        namespace["dataset"].close()
        xr.testing.assert_identical(xr.load_dataset("hot.nc"), expected)
        xr.testing.assert_identical(xr.load_dataset("hot.zarr", consolidated=False), expected)
    assert result.texts[-1] == output.getvalue()
    return result


def test_client_notebook_over_netcdf_executes_only_affected_blocks(project):
    write_netcdf_files(project.directory)
    assert check_analysis(project, OPEN_NETCDF, 0.5).counts == {"smooth": 4}
    edited = check_analysis(project, OPEN_NETCDF, 0.7)
    assert (edited.executed, edited.counts) == ([4, 5], {})
    for rewritten_or_appended_year in (2002, 2005):
        write_netcdf_files(project.directory, [rewritten_or_appended_year], seed=1)
        assert check_analysis(project, OPEN_NETCDF, 0.7).counts == {"smooth": 1}


def test_client_notebook_over_zarr_executes_only_affected_blocks(project):
    path = write_zarr_store(project.directory)
    assert check_analysis(project, OPEN_ZARR, 0.5).counts == {"smooth": 4}
    edited = check_analysis(project, OPEN_ZARR, 0.7)
    assert (edited.executed, edited.counts) == ([4, 5], {})
    zarr.open_array(path / "tas")[15] = 0.9
    assert check_analysis(project, OPEN_ZARR, 0.7).counts == {"smooth": 1}
    create_year(2005).to_zarr(path, append_dim="time", consolidated=False)
    assert check_analysis(project, OPEN_ZARR, 0.7).counts == {"smooth": 1}


@pytest.mark.parametrize(
    ("write_inputs", "open_cell"), [(write_netcdf_files, OPEN_NETCDF), (write_zarr_store, OPEN_ZARR)]
)
def test_touched_or_copied_files_execute_nothing(project, write_inputs, open_cell):
    write_inputs(project.directory)
    check_analysis(project, open_cell, 0.5)
    for path in project.directory.rglob("*"):
        path.touch()
    assert project.run().executed == []
    colleague = project.copy_for_colleague()
    shutil.rmtree(colleague.directory / "hot.zarr")
    assert check_analysis(colleague, open_cell, 0.5).executed == []
    edited = check_analysis(colleague, open_cell, 0.7)
    assert (edited.executed, edited.counts) == ([4, 5], {})
    assert count_executed_tasks(check_analysis(colleague, f"{open_cell}; unused = 1", 0.5)) == 0


def test_computing_a_collection_does_not_count_as_changing_it(project):
    write_netcdf_files(project.directory)
    cells = [IMPORTS, OPEN_NETCDF, "rolled = dataset.tas.chunk(time=3).roll(time=1) * 2"]
    last_cell = "print(rolled.max().values)"
    project.run([*cells, "print(rolled.min().values)", last_cell])
    project.check(
        [*cells, "print(rolled[5].sum().compute(scheduler='sync').item())", last_cell], executed=[4]
    )


def test_dask_configuration_of_a_restored_cell_applies(project):
    cells = [IMPORTS, "dask.config.set({'array.chunk-size': '1KiB'});", "print(da.ones(512).chunks)"]
    project.run(cells)
    project.check([*cells[:2], "print(da.ones(256).chunks)"])
    project.check([cell.replace("1KiB", "2KiB") for cell in cells])


def test_persisted_blocks_are_restored_without_their_tasks(project):
    write_netcdf_files(project.directory)
    cells = [IMPORTS, OPEN_NETCDF, SMOOTH, "persisted = smoothed.persist()"]
    assert project.run(cells).counts == {"smooth": 4}
    assert project.check([*cells, "print(persisted.sum().values)"], executed=[5]).counts == {}
    write_netcdf_files(project.directory, range(2003, 2004), seed=1)
    assert project.check().counts == {"smooth": 1}


@pytest.mark.parametrize(("method", "name"), [("to_netcdf", "output.nc"), ("to_zarr", "output.zarr")])
def test_written_file_is_restored_with_its_cell(project, method, name):
    write_netcdf_files(project.directory)
    project.run([IMPORTS, OPEN_NETCDF, f"(dataset * 2).{method}({name!r}, mode='w');"])
    assert project.run().executed == []
    (project.directory / name).rename(project.root / name)
    assert project.run().executed == []
    expected = xr.open_mfdataset(str(project.directory / "data" / "*.nc")).load() * 2
    xr.testing.assert_identical(xr.load_dataset(project.directory / name), expected)


@pytest.mark.parametrize(
    ("write_inputs", "open_cell"), [(write_netcdf_files, OPEN_NETCDF), (write_zarr_store, OPEN_ZARR)]
)
def test_partner_without_the_inputs_edits_the_threshold(project, create_cluster, write_inputs, open_cell):
    write_inputs(project.directory)
    project.run(build_analysis(open_cell))
    project.run_command("export", project.name, project.root / "bundle")
    partner = Project(project.root, "partner")
    partner.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=1).cluster_file)
    partner.run_command("import", project.root / "bundle", "--name", partner.name)
    edited = partner.run(build_analysis(open_cell, 0.7))
    assert (edited.executed, edited.counts) == ([4, 5], {})
    project.write_notebook(build_analysis(open_cell, 0.7))
    assert edited.texts == project.run_reference()
