"""Creates a store, a bundle and a backup in the present formats.

Usage: python -m tests.support.format_fixtures NAME

Add a fixture whenever a format changes, and never regenerate a released one. A fixture has no credentials.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from msgspec.structs import replace

from recell.cluster.deployment.provision import save_cluster
from tests.support.cluster import LocalCluster, run_recell
from tests.support.notebooks import build_notebook

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "compatibility" / "fixtures"
NOTEBOOK_NAME = "fixture/stations"
CELLS = [
    "import numpy, pandas, recell, xarray",
    "@recell.task\ndef create_field(index):\n    return numpy.full(200_000, index)",
    "fields = create_field.map(range(3))\ntotal = sum(int(field.sum()) for field in fields.result())",
    "frame = pandas.DataFrame({'station': ['a', 'b'], 'days': [3, 4]})\n"
    "array = xarray.DataArray([1.5, 2.5], {'time': pandas.date_range('2000', periods=2)})",
    "with open('total.txt', 'w') as file:\n    print(total, file=file)",
]


def initialize_cluster(path: Path) -> LocalCluster:
    """Return a stopped cluster with new credentials and the id that the fixtures' disks belong to."""
    cluster = LocalCluster(path)
    run_recell("cluster", "init", "--dir", path, "--stores", 2, "--workers", 1)
    save_cluster(cluster.directory, replace(cluster.config, cluster_id="fixture"))
    return cluster


def _fill_store(cluster: LocalCluster, notebook_path: Path, environment: dict[str, str]) -> None:
    """Leave a run, and the records that only `invalidate`, `limits` and `gc` write."""
    cluster.run_recell("run", notebook_path, "--name", NOTEBOOK_NAME, env=environment)
    cluster.run_recell("invalidate", NOTEBOOK_NAME, "--cell", 3)
    cluster.run_recell("limits", "--min-retention", "1h")
    cluster.run_recell("gc")
    cluster.run_recell("run", notebook_path, "--name", NOTEBOOK_NAME, env=environment)


def create_fixture(output_directory: Path) -> None:
    output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        notebook_path, cluster = (
            Path(scratch, "project/stations.ipynb"),
            initialize_cluster(Path(scratch, "c")),
        )
        notebook_path.parent.mkdir()
        notebook_path.write_text(json.dumps(build_notebook(CELLS)))
        cluster.start()
        try:
            _fill_store(cluster, notebook_path, {"RECELL_HOME": f"{scratch}/home"})
            cluster.run_recell("export", NOTEBOOK_NAME, Path(scratch, "bundle"))
            cluster.run_recell("cluster", "backup", output_directory / "backup.json")
            (output_directory / "show.json").write_text(
                cluster.run_recell("show", NOTEBOOK_NAME, "--json").stdout
            )
        finally:
            cluster.stop()
        shutil.copytree(Path(scratch, "bundle"), output_directory / "bundle")
        with tarfile.open(output_directory / "store.tar.xz", "w:xz") as archive:
            archive.add(cluster.path / "data", "data")


if __name__ == "__main__":
    create_fixture(FIXTURE_DIRECTORY / sys.argv[1])
