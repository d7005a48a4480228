"""A TemporaryDirectory in a TMPDIR that several machines share."""

import stat
from pathlib import Path

import pytest

from tests.support.notebooks import Project

CREATION = (
    "import os, tempfile\nscratch = tempfile.TemporaryDirectory()\nprint(os.path.basename(scratch.name))"
)
# As on Lustre without the flock option.
REFUSED_LOCKS = """
import errno, fcntl, os
def lock_file(descriptor, operation, original=fcntl.flock):
    if isinstance(descriptor, int) and os.path.isdir(descriptor):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))
    original(descriptor, operation)
fcntl.flock = lock_file
"""


@pytest.fixture(params=["local_locks", "no_locks"])
def project(cluster, create_mount, tmp_path, request):
    project = Project(tmp_path)
    project.environment["TMPDIR"] = str(create_mount().path)
    if request.param == "no_locks":
        (tmp_path / "patches").mkdir()
        (tmp_path / "patches/sitecustomize.py").write_text(REFUSED_LOCKS)
        project.environment["PYTHONPATH"] = str(tmp_path / "patches")
    return project


def test_restored_directory_exists_until_the_run_ends(project):
    name = project.run([CREATION]).texts[0].strip()
    result = project.run([CREATION, "print(os.listdir(scratch.name))"])
    assert (result.executed, result.texts[1]) == ([2], "[]\n")
    assert not Path(project.environment["TMPDIR"], name).exists()


def test_directory_of_a_run_on_another_machine_is_kept(project, tmp_path):
    directory = tmp_path / "server" / project.run([CREATION]).texts[0].strip()
    directory.mkdir(0o700 | stat.S_ISVTX)
    (directory / "data").write_text("1")
    result = project.run()
    assert (directory / "data").read_text() == "1"
    assert result.executed == [1] and directory.name in result.get_reason(1)
