"""GC of a checkpoint whose task submitted tasks.

Release 0.2.0 wrote the fixture: `python -m tests.compatibility.test_nested_tasks`.
"""

import json
from pathlib import Path

import pytest

from tests.compatibility.test_unlinked_contents import create_fixture, create_fixture_project, extract_cluster

STORE_PATH = Path(__file__).with_name("nested-tasks-0.2.0.tar.xz")
CELLS = [
    "import recell\n@recell.task\ndef square(value):\n    return value**2\n"
    "@recell.task\ndef sum_squares(count):\n    return sum(square.map(range(count)).result())",
    "total = sum_squares.submit(5).result()",
]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 recorded no tree of a parent's tasks")
def test_gc_keeps_the_nested_tasks_of_an_earlier_release(tmp_path):
    cluster = extract_cluster(STORE_PATH, tmp_path / "cluster")
    try:
        cluster.start()
        project = create_fixture_project(tmp_path / "author", cluster)
        report = json.loads(project.run_command("gc", "--keep-unused", "0s", "--json").stdout)
    finally:
        cluster.destroy()
    assert report["reclaimed_entries"] == 0


if __name__ == "__main__":
    create_fixture(STORE_PATH, CELLS, idle_duration=80)  # The parent task's GC session must expire.
