"""`verify` of a lazy Zarr dataset of an earlier release.

Release 0.2.0 wrote the fixture: `python -m tests.compatibility.test_zarr_verification`.
"""

import json
from pathlib import Path

import pytest

from tests.compatibility.test_unlinked_contents import create_fixture, create_fixture_project, extract_cluster

STORE_PATH = Path(__file__).with_name("zarr-verification-0.2.0.tar.xz")
CELLS = [
    "import warnings, xarray\nwarnings.simplefilter('ignore')",
    "xarray.Dataset({'tas': ('x', [1, 2])}).to_zarr('data.zarr', mode='w');",
    "dataset = xarray.open_zarr('data.zarr')",
]


def list_differences(project, cells=CELLS):
    project.write_notebook(cells)
    arguments = [project.notebook_path, "--name", project.name, "--json"]
    report = json.loads(project.run_command("verify", *arguments, exit_code=None).stdout)
    return [item["name"] for cell in report["cells"] for item in cell["differences"]]


def test_verify_accepts_a_lazy_dataset_of_an_earlier_release(tmp_path, request):
    cluster = extract_cluster(STORE_PATH, tmp_path / "cluster")
    try:
        cluster.start()
        project = create_fixture_project(tmp_path / "reviewer", cluster)
        differences = list_differences(project)
        # The control: a checkpoint that this release commits in another directory is accepted.
        create_fixture_project(tmp_path / "author", cluster).run(CELLS)
        assert list_differences(project) == []
    finally:
        cluster.destroy()
    assert set(differences) <= {"dataset"}
    request.applymarker(
        pytest.mark.xfail(strict=True, reason="the dataset has another digest in this release")
    )
    assert differences == []


def test_verify_accepts_an_fsspec_store_in_another_directory(create_cluster, tmp_path, request):
    cluster = create_cluster(stores=1, workers=1)
    cells = [*CELLS[:2], "import fsspec\ndataset = xarray.open_zarr(fsspec.get_mapper('data.zarr'))"]
    create_fixture_project(tmp_path / "author", cluster).run(cells)
    differences = list_differences(create_fixture_project(tmp_path / "reviewer", cluster), cells)
    request.applymarker(pytest.mark.xfail(strict=True, reason="the digest depends on the directory"))
    assert differences == []


if __name__ == "__main__":
    create_fixture(STORE_PATH, CELLS)
