"""Release 0.2.0 did not link the contents that a cell's settings and library objects reference.

That release wrote the fixture: `python -m tests.compatibility.test_unlinked_contents`.
"""

import tarfile
import tempfile
import time
from pathlib import Path

from tests.fuzzing.campaign import create_project
from tests.support.format_fixtures import initialize_cluster

STORE_PATH = Path(__file__).with_name("unlinked-contents-0.2.0.tar.xz")
NOTEBOOK_NAME = "fixture/unlinked"
CELLS = [
    "import dask, dask.array, numpy, recell, sensors\nholder = {'offsets': sensors.offsets}",
    "for offset in range(500):\n    sensors.extend(offset)",
    "dask.config.set(baseline=recell.put('a' * 2000), members=recell.RefList([recell.put('b' * 3000)]));",
    "blocks = dask.array.from_array(numpy.arange(400.0), chunks=200).map_blocks(numpy.sort).persist()",
    "def add_offset(block):\n    block += 1\n    return block * 2\n"
    "total = blocks.map_blocks(add_offset, dtype=float).sum().compute()",
]
READING_CELL = (
    "print(len(dask.config.get('baseline').result()), len(dask.config.get('members').result()[0]))\n"
    "print(blocks.sum().compute())"
)
LOAD_SCRIPT = (
    f"import recell; print(sum(recell.load_checkpoint({NOTEBOOK_NAME!r})['holder']['offsets']['values']))"
)


def create_fixture_project(root, cluster):
    project = create_project(root)
    project.name, project.environment["RECELL_CLUSTER"] = NOTEBOOK_NAME, str(cluster.cluster_file)
    project.environment["RECELL_HOME"] = str(root / "home")
    project.instrument_cell = str  # The fixture must hold no path of a log.
    return project


def check_checkpoint_after_gc(project):
    project.run_command("gc", "--keep-unused", "0s")
    project.run_command("fsck")
    assert project.run_python("-c", LOAD_SCRIPT).stdout == "124750\n"
    result = project.run([*CELLS, READING_CELL], "--from-cell", len(CELLS) + 1)
    assert result.texts[-1] == "2000 3000\n80200.0\n"


def extract_cluster(store_path, directory):
    cluster = initialize_cluster(directory)
    with tarfile.open(store_path) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Absent before Python 3.11.4.
        archive.extractall(cluster.path)
    return cluster


def test_unlinked_contents_survive_gc_and_export(tmp_path, create_cluster):
    cluster = extract_cluster(STORE_PATH, tmp_path / "cluster")
    try:
        cluster.start()
        author = create_fixture_project(tmp_path / "author", cluster)
        author.run_command("export", NOTEBOOK_NAME, tmp_path / "bundle")
        check_checkpoint_after_gc(author)
    finally:
        cluster.destroy()
    partner = create_fixture_project(tmp_path / "partner", create_cluster(stores=1, workers=1))
    partner.run_command("import", tmp_path / "bundle")
    check_checkpoint_after_gc(partner)


def create_fixture(store_path, cells, idle_duration=0):
    with tempfile.TemporaryDirectory() as scratch:
        cluster = initialize_cluster(Path(scratch, "cluster"))
        cluster.start()
        try:
            create_fixture_project(Path(scratch), cluster).run(cells)
            time.sleep(idle_duration)
        finally:
            cluster.stop()
        with tarfile.open(store_path, "x:xz") as archive:
            archive.add(cluster.path / "data", "data")


if __name__ == "__main__":
    create_fixture(STORE_PATH, CELLS)
