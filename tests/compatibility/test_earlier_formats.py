"""Stores and bundles that earlier releases wrote stay readable."""

import json
import os
import subprocess
import sys
import tarfile

import pytest

from tests.support.format_fixtures import FIXTURE_DIRECTORY, NOTEBOOK_NAME, initialize_cluster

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


def test_store_opens(fixture_path, tmp_path):
    cluster = initialize_cluster(tmp_path / "cluster")
    with tarfile.open(fixture_path / "store.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Absent before Python 3.11.4.
        archive.extractall(cluster.path)
    try:
        cluster.start()
        cluster.run_recell("gc", "--keep-unused", "0s")
        cluster.run_recell("fsck")
        check_checkpoint(cluster, NOTEBOOK_NAME, fixture_path)
    finally:
        cluster.destroy()


def test_bundle_imports(fixture_path, cluster):
    name = f"fixture/{fixture_path.name}"
    cluster.run_recell("import", fixture_path / "bundle", "--name", name)
    check_checkpoint(cluster, name, fixture_path)
