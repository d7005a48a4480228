"""A bundle of release 0.3.0 at a partner who lacks its inputs, and so cannot recompute its results.

That release wrote the fixture: `python -m tests.compatibility.test_absent_inputs`.
"""

import importlib.metadata
import json
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from tests.compatibility.test_unlinked_contents import create_fixture_project
from tests.support.format_fixtures import initialize_cluster

ARCHIVE_PATH = Path(__file__).with_name("absent-inputs-0.3.0.tar.xz")
INPUT_TEXT = "station,days\na,3\nb,4\n"
TASK_CELLS = [
    "import recell\nheader = open('days.csv').readline()",
    "@recell.task\ndef load(path):\n    'Return the text, repeated.'\n    return open(path).read() * 1000\n"
    "@recell.task\ndef count(text):\n    return text.count('b')\n"
    "@recell.task\ndef double(value):\n    return 2 * value",
    "print(count.submit(load.submit('days.csv')).result(), header.strip())",
    "print(double.submit(4).result())",
]
FRAME_CELLS = [
    "import dask.dataframe",
    "frame = dask.dataframe.read_csv('days.csv')",
    "print(frame.groupby('station').days.mean().compute().sum())",
]
NOTEBOOKS = {"tasks": TASK_CELLS, "frame": FRAME_CELLS}


def list_versions():
    versions = {item.name.lower(): item.version for item in importlib.metadata.distributions()}
    return versions | {"python": "{}.{}".format(*sys.version_info), "recell": ""}


def import_fixture(name, root, cluster, archive_path=ARCHIVE_PATH):
    """Skip the test unless this environment has the author's versions, as any reuse requires."""
    with tarfile.open(archive_path) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Absent before Python 3.11.4.
        archive.extractall(root)
    expected_versions, versions = json.loads((root / "versions.json").read_text()), list_versions()
    names = ["python"] if name == "tasks" else expected_versions.keys() & versions
    if any(versions[item] != expected_versions[item] for item in names):
        pytest.skip("the fixture has other versions")
    partner = create_fixture_project(root, cluster)
    partner.name = f"fixture/{root.name}"
    partner.run_command("import", root / name, "--name", partner.name)
    return partner


def test_only_work_that_lacks_its_inputs_is_reused(cluster, tmp_path):
    partner = import_fixture("tasks", tmp_path, cluster)
    result = partner.run(TASK_CELLS)
    assert result.statuses == ["restored", "executed", "restored", "executed"]
    assert result.texts[2:] == ["1000 station,days\n", "8\n"]
    assert result.report["cells"][3]["tasks"]["executed"] == 1
    assert "0.3.0" in result.process.stdout + result.process.stderr
    # The bundle is thin, so `count` lacks its argument.
    edited_cells = [cell.replace("header.strip()", "header[0]") for cell in TASK_CELLS]
    result = partner.run(edited_cells)
    assert result.texts[2] == "1000 s\n" and result.report["cells"][2]["tasks"]["executed"] == 0
    assert set(partner.run().statuses) == {"restored"}


def test_work_executes_if_its_inputs_are_present(create_cluster, tmp_path):
    partner = import_fixture("tasks", tmp_path, create_cluster(stores=1, workers=1))
    partner.write_file("days.csv", INPUT_TEXT)
    result = partner.run(TASK_CELLS)
    assert set(result.statuses) == {"executed"} and result.report["cells"][2]["tasks"]["executed"] == 2


def test_lazy_dataframe_reuses_the_tasks_that_read_its_file(cluster, tmp_path):
    partner = import_fixture("frame", tmp_path, cluster)
    cells = [*FRAME_CELLS[:2], FRAME_CELLS[2].replace("sum", "max")]
    assert partner.run(cells, "--from-cell", 3).texts[2] == "4.0\n"
    assert partner.run(cells).texts[2] == "4.0\n"


def create_fixture(archive_path, notebooks, write_inputs):
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(archive_path, "x:xz") as archive:
        cluster = initialize_cluster(Path(scratch, "cluster"))
        cluster.start()
        try:
            author = create_fixture_project(Path(scratch), cluster)
            write_inputs(author)
            for name, cells in notebooks.items():
                author.name = f"fixture/{name}"
                author.run(cells)
                options = ["--thin"] if name == "tasks" else []
                author.run_command("export", author.name, Path(scratch, name), *options)
                archive.add(Path(scratch, name), name)
        finally:
            cluster.stop()
        archive.add(author.write_file("versions.json", json.dumps(list_versions())), "versions.json")


if __name__ == "__main__":
    create_fixture(ARCHIVE_PATH, NOTEBOOKS, lambda author: author.write_file("days.csv", INPUT_TEXT))
