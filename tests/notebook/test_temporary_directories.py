"""Restoring a cell that created a TemporaryDirectory."""

from pathlib import Path

from tests.support.notebooks import Project


def test_other_directory_at_the_saved_path_is_kept(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["TMPDIR"] = str(project.write_file("scratch/.keep", "").parent)
    directory = Path(
        project.run(["import tempfile\nscratch = tempfile.TemporaryDirectory()\nprint(scratch.name)"])
        .texts[0]
        .strip()
    )
    assert project.run().executed == []
    directory.mkdir(0o700)
    (directory / "data").write_text("1")
    assert project.run().get_reason(1) == f"its temporary directory {directory} is not available"
    assert (directory / "data").read_text() == "1"
