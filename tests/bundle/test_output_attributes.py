"""A partner reuses work although the output directory is absent and the inputs have other modes."""

import pytest


@pytest.mark.parametrize("options", [(), ("--with-inputs",)])
def test_copy_into_an_existing_directory_is_reused(author, partner, tmp_path, options):
    author.write_file("settings.txt", "1").chmod(0o444)
    (author.directory / "results").mkdir()
    author.run(cells := ["import shutil", "shutil.copy('settings.txt', 'results/settings.txt');"])
    author.run_command("export", author.name, tmp_path / "bundle", *options)
    partner.run_command("import", tmp_path / "bundle", "--name", partner.name)
    assert partner.run(cells).executed == []
    assert (partner.directory / "results/settings.txt").read_text() == "1"


WRITERS = """import os, time, matplotlib.figure, recell, xarray as xr
def write_outputs(directory):
    dataset = xr.Dataset({"t": ("x", [1.0, 2.0])})
    os.makedirs(f"{directory}/tables", exist_ok=True)
    dataset.to_netcdf(f"{directory}/tables/partial")
    os.replace(f"{directory}/tables/partial", f"{directory}/out.nc")
    dataset.to_zarr(f"{directory}-stores/out.zarr", mode="w")
    matplotlib.figure.Figure().savefig(f"figures/{directory}.png")
    return time.time_ns()"""


def test_usual_writers_are_reused_in_a_copy_and_by_a_partner(author, partner, tmp_path):
    def build_cells(threshold):
        result = "print(cell_time, recell.task(write_outputs).submit('task').result())"
        return [WRITERS, "cell_time = write_outputs('cell')", f"threshold = {threshold}\n{result}"]

    (author.directory / "figures").mkdir()
    expected = author.run(build_cells(30)).texts[-1]
    author.run_command("export", author.name, tmp_path / "bundle")
    partner.run_command("import", tmp_path / "bundle", "--name", partner.name)
    for threshold, project in enumerate([author.copy_for_colleague(), partner, partner]):
        result = project.run(build_cells(threshold))
        assert (result.executed, result.texts[-1]) == ([3], expected)
