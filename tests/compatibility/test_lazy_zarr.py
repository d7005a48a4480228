"""Lazy Zarr datasets of an earlier release.

Release 0.2.0 wrote the fixture: `python -m tests.compatibility.test_lazy_zarr`.
"""

from pathlib import Path

from tests.compatibility.test_unlinked_contents import create_fixture, create_fixture_project, extract_cluster

STORE_PATH = Path(__file__).with_name("lazy-zarr-0.2.0.tar.xz")
CELLS = [
    "import fsspec, warnings, xarray\nwarnings.simplefilter('ignore')",
    "xarray.Dataset({'tas': ('x', [1, 2])}).to_zarr('data.zarr', mode='w');",
    "dataset = xarray.open_zarr(fsspec.get_mapper('data.zarr'))",
]


def test_fsspec_store_of_an_earlier_release_gives_no_fill_values_for_absent_chunks(tmp_path):
    cluster = extract_cluster(STORE_PATH, tmp_path / "cluster")
    try:
        cluster.start()
        project = create_fixture_project(tmp_path / "author", cluster)
        reader = f"import recell; print(recell.load_checkpoint({project.name!r})['dataset'].tas.values)"
        process = project.run_python("-c", reader, exit_code=None)
    finally:
        cluster.destroy()
    assert process.stdout == "[1 2]\n" or "InputChangedError" in process.stderr


if __name__ == "__main__":
    create_fixture(STORE_PATH, CELLS)
