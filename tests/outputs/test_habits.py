"""Common ways to write files that must cost no rerun, and the changes that still must."""

import pytest

from tests.support.notebooks import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def list_inodes(directory):
    return {
        path: (path.stat().st_ino, path.stat().st_ctime_ns) for path in directory.rglob("*") if path.is_file()
    }


@pytest.mark.parametrize("filemode", ["a", "w"])
def test_restored_cell_logs_what_it_logged_when_it_ran(project, filemode):
    setup = f"import logging; logging.basicConfig(filename='run.log', filemode='{filemode}', format='{{}}')"
    cells = [setup.format("%(message)s"), "logging.warning('step'); values = (x for x in [1])"]
    project.run([*cells, "print(1)"])
    result = project.run([*cells, "print(list(values))"])
    assert result.statuses[1] != "executed" and result.texts[2] == "[1]\n"
    assert (project.directory / "run.log").read_text() == "step\n" * (2 if filemode == "a" else 1)
    assert project.run([*cells, "print(3)"]).executed == [1, 3]
    project.run([setup.format("new %(message)s"), cells[1]])
    assert (project.directory / "run.log").read_text().endswith("new step\n")


def test_direct_write_to_a_log_handlers_file_is_volatile(project):
    cells = ["import logging; logging.basicConfig(filename='run.log')"]
    cells.append("logging.root.handlers[0].stream.write('1'); logging.warning('2')")
    assert project.run(cells).get_reason(2) == "runs every time: modified run.log in place"


@pytest.mark.parametrize("length", [10, 1_000_000])
def test_update_of_an_earlier_cells_file_is_restored(project, length):
    def build_cells(first_value, threshold):
        return [
            f"import numpy as np, xarray as xr\nfield = xr.DataArray(np.ones({length}))",
            f"(field * {first_value}).rename('first').to_netcdf('out.nc')",
            "field.rename('second').to_netcdf('out.nc', mode='a')",
            f"print({threshold}, xr.load_dataset('out.nc').max().to_array().values)",
        ]

    project.check(build_cells(2, 1), executed=[1, 2, 3, 4])
    project.check(build_cells(2, 2), executed=[4])
    colleague = project.copy_for_colleague()
    (colleague.directory / "out.nc").unlink()
    colleague.check(build_cells(2, 3), executed=[4])
    project.check(build_cells(3, 2), executed=[2, 3, 4])


def test_update_of_a_restored_large_file_is_saved(project):
    cells = [
        "from pathlib import Path; Path('out').write_bytes(b'1' * 5_000_000)",
        "open('out', 'a').write('2')",
    ]
    project.run(cells[:1])
    (project.directory / "out").unlink()
    project.check(cells, executed=[2])
    project.check(cells, executed=[])


def test_unchanged_run_leaves_a_tree_that_one_cell_empties_and_another_fills(project):
    cells = [
        "import xarray as xr\ndataset = xr.Dataset({'t': ('x', [1.0] * 4)}).chunk(2) + 1",
        "pending = dataset.to_zarr('out.zarr', mode='w', compute=False)",
        "pending.compute();",
    ]
    project.run(cells)
    inodes = list_inodes(project.directory / "out.zarr")
    result = project.run(cells)
    assert (result.executed, result.report["notices"]) == ([], [])
    assert list_inodes(project.directory / "out.zarr") == inodes


@pytest.mark.parametrize(
    "expression", ["os.listdir('out')", "os.path.exists('out/a')", "os.path.exists('link')"]
)
def test_cell_between_emptying_and_filling_sees_the_empty_tree(project, expression):
    project.write_file("out/a", "old")
    (project.directory / "link").symlink_to("out/a")
    setup, empty = "import os, shutil", "shutil.rmtree('out'); os.mkdir('out')"
    examine, fill = f"print({expression})", "open('out/a', 'w').close()"
    project.check([setup, empty, fill, examine], executed=[1, 2, 3, 4])
    project.check([setup, empty, examine, fill], executed=[3])
    project.check([setup, empty, examine, fill, examine], executed=[])
    project.check([setup, empty], executed=[])
    assert not (project.directory / "out/a").exists()


def test_colleague_restores_a_relative_parquet_dataset_into_their_own_directory(project):
    cells = [
        "import dask.dataframe as dd, pandas as pd",
        "dd.from_pandas(pd.DataFrame({'t': range(8)}), npartitions=2).to_parquet('out')",
    ]
    colleague = project.copy_for_colleague()
    project.run(cells)
    assert colleague.run(cells).executed == []
    assert len(list_inodes(colleague.directory / "out")) == 2


def test_absolute_parquet_destination_is_the_same_for_a_colleague(project):
    destination = project.directory / "out"
    cells = [
        "import dask.dataframe as dd, pandas as pd",
        f"dd.from_pandas(pd.DataFrame({{'t': range(8)}}), npartitions=2).to_parquet('{destination}')",
    ]
    colleague = project.copy_for_colleague()
    project.run(cells)
    (destination / "part.0.parquet").unlink()
    colleague.run(cells)
    assert len(list_inodes(destination)) == 2 and not (colleague.directory / "out").exists()


@pytest.mark.optional_libraries
@pytest.mark.parametrize("driver", ["GTiff", "COG"])
def test_overwritten_raster_is_no_input_but_its_sidecar_files_are(project, driver):
    pytest.importorskip("rioxarray")
    setup = (
        "import rioxarray, xarray as xr\nimage = xr.DataArray([[1.0] * 2] * 2, {'y': [1, 0], 'x': [0, 1]})"
    )
    write = f"(image * {{}}).rio.to_raster('out.tif', driver='{driver}')"
    project.run([setup, write.format(2)])
    project.run([setup, write.format(3)])
    project.write_file("notes.txt", "")
    assert project.run().executed == []
    project.write_file("out.tif.aux.xml", "<PAMDataset/>")
    assert project.run().statuses[1] == "executed"


def test_removing_a_large_tree_follows_no_link_and_is_restored(project):
    def create_tree():
        for index in range(40):
            project.write_file(f"out/{index % 7}/{index}", "old")
        (project.directory / "out/link").symlink_to("../kept")

    project.write_file("kept/file", "kept")
    cells = ["import os, shutil; shutil.rmtree('out'); os.makedirs('out/1'); open('out/1/1', 'w').close()"]
    for executed in ([1], []):
        create_tree()
        assert project.run(cells).executed == executed
        assert sorted(path.name for path in list_inodes(project.directory)) == ["1", "analysis.ipynb", "file"]


@pytest.mark.parametrize(
    "template", ["{}", "recell.task(lambda: {}).submit().result()"], ids=["cell", "task"]
)
def test_write_through_a_relative_link_stays_in_the_directory_of_its_run(project, template):
    targets = {"latest": "runs/current", "runs/current": "../data/1", "absent": "data/2"}
    for name in ("data/1", "runs/notes"):
        project.write_file(name, "old")
    for name, target in targets.items():
        (project.directory / name).symlink_to(target)
    colleague = project.copy_for_colleague()
    writes = "[open(name, 'wb', 0).write(b'new') for name in ('latest', 'absent')]"
    cells = ["import recell", template.format(writes)]
    project.run(cells)
    paths = [project.write_file(name, "edited") for name in ("data/1", "data/2")]
    assert colleague.run(cells).executed == []
    assert [path.read_text() for path in paths] == ["edited"] * 2
    assert [(colleague.directory / name).read_text() for name in ("data/1", "data/2")] == ["new"] * 2
    (colleague.directory / "runs/current").unlink()
    (colleague.directory / "runs/current").symlink_to("notes")
    colleague.run(cells)
    assert (colleague.directory / "runs/notes").read_text() == "new"
