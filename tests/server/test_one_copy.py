"""A cluster with one copy says so."""

import pytest

from tests.support.notebooks import Project


@pytest.mark.parametrize("copy_count", [1, 2])
def test_run_and_list_say_whether_there_is_one_copy(create_cluster, tmp_path, copy_count):
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(create_cluster(stores=copy_count, workers=1).cluster_file)
    run = project.run(["x = 1"])
    assert run.report["copy_count"] == copy_count
    for output in (run.process.stderr, project.run_command("list").stderr):
        assert ("one copy" in output) == (copy_count == 1)
