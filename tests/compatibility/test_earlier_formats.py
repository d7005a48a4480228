"""Stores and bundles that earlier releases wrote stay readable."""

import json
import os
import subprocess
import sys
import tarfile

import pytest

from tests.support.format_fixtures import CELLS, FIXTURE_DIRECTORY, NOTEBOOK_NAME, initialize_cluster
from tests.support.notebooks import build_notebook

# They have earlier fingerprint versions, and neither profiles nor limits.
EARLY_RELEASES = ("0.1.0", "0.2.0", "0.3.0")
CHECK_SCRIPT = """
import sys, recell
state = recell.load_checkpoint(sys.argv[1])
assert state["total"] == sum(field.sum() for field in state["fields"].result()) == 600_000
assert state["frame"].to_dict("list") == {"station": ["a", "b"], "days": [3, 4]}
assert state["array"].sel(time="2000-01-02") == 2.5
"""

pytestmark = pytest.mark.parametrize(
    "fixture_path", sorted(FIXTURE_DIRECTORY.iterdir()), ids=os.path.basename
)


def check_checkpoint(cluster, name, fixture_path):
    expected = json.loads((fixture_path / "show.json").read_text())
    shown = json.loads(cluster.run_recell("show", name, "--json").stdout)
    assert shown["checkpoint"] == expected["checkpoint"]
    for variable_name, variable in expected["variables"].items():
        assert shown["variables"][variable_name]["digest"] == variable["digest"]
    environment = {**os.environ, "RECELL_CLUSTER": str(cluster.cluster_file)}
    subprocess.run([sys.executable, "-c", CHECK_SCRIPT, name], env=environment, check=True)


@pytest.mark.parametrize("loses_coordinator", [False, True])
def test_store_opens(fixture_path, loses_coordinator, tmp_path):
    if loses_coordinator and not (fixture_path / "backup.json").exists():
        pytest.skip("this fixture has no backup")
    cluster = initialize_cluster(tmp_path / "cluster")
    with tarfile.open(fixture_path / "store.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Absent before Python 3.11.4.
        archive.extractall(cluster.path)
    if loses_coordinator:
        (cluster.path / "data/coordinator.sqlite").unlink()
        cluster.run_recell("cluster", "restore", fixture_path / "backup.json")
    try:
        cluster.start()
        cluster.run_recell("gc", "--keep-unused", "0s")
        cluster.run_recell("fsck")
        check_checkpoint(cluster, NOTEBOOK_NAME, fixture_path)
        if fixture_path.name not in EARLY_RELEASES:
            assert "create_field" in cluster.run_recell("profile", NOTEBOOK_NAME).stdout
            assert json.loads(cluster.run_recell("limits", "--json").stdout)["min_retention"] == 3600
    finally:
        cluster.destroy()


def test_bundle_imports(fixture_path, cluster):
    name = f"fixture/{fixture_path.name}"
    cluster.run_recell("import", fixture_path / "bundle", "--name", name)
    check_checkpoint(cluster, name, fixture_path)


def test_early_release_is_continued_with_a_notice_but_not_reused(fixture_path, create_cluster, tmp_path):
    if fixture_path.name not in EARLY_RELEASES:
        pytest.skip("this release has the present fingerprint versions")
    cluster, notice = create_cluster(stores=1, workers=1), "predate the fixes"
    assert notice in cluster.run_recell("import", fixture_path / "bundle", "--name", "old").stderr
    assert notice in cluster.run_recell("show", "old").stderr
    notebook_path, report_path = tmp_path / "project" / "stations.ipynb", tmp_path / "report.json"
    notebook_path.parent.mkdir()
    notebook_path.write_text(json.dumps(build_notebook([*CELLS, "print(total, len(fields.result()))"])))

    def run_notebook(*options):
        process = cluster.run_recell("run", notebook_path, "--name", "old", "--report", report_path, *options)
        assert "600000 3" in process.stdout
        return process, json.loads(report_path.read_text())["cells"]

    process, cells = run_notebook("--from-cell", len(CELLS) + 1)
    assert notice in process.stderr and cells[2]["status"] == "restored"
    assert notice in cluster.run_recell("export", "old", tmp_path / "bundle").stderr
    _, cells = run_notebook()
    assert {cell["status"] for cell in cells} == {"executed"} and cells[2]["tasks"]["executed"] == 3
    assert notice not in cluster.run_recell("show", "old").stderr
