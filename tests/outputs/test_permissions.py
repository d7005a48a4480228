"""A task's files get the group, mode and ACL that the same code gives them in the user's own process."""

import os
import shutil
import subprocess

import pytest

from tests.support.accounts import describe_permissions
from tests.support.notebooks import Project

SCRIPT = """
import os, shutil, stat, sys, tempfile, recell
from pathlib import Path

@recell.task
def write_files(root, size):
    COUNT("write_files")
    os.makedirs(f"{root}/new/nested")
    os.mkdir(f"{root}/private", 0o700)
    for name in ("plain", "existing", "new/nested/plain", "read-only", "script"):
        Path(root, name).write_bytes(name.encode().ljust(size))
    os.chmod(f"{root}/read-only", 0o444)
    os.chmod(f"{root}/script", 0o751)
    os.close(os.open(f"{root}/group-only", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o640))
    descriptor, path = tempfile.mkstemp(dir=root)
    os.close(descriptor)
    os.replace(path, f"{root}/renamed")
    for umask in (0o077, 0o027, 0o000):
        previous_umask = os.umask(umask)
        os.mkdir(f"{root}/umask{umask}")
        Path(root, f"umask{umask}", "plain").write_text("")
        os.umask(previous_umask)

os.umask(int(sys.argv[1]))
write_files("expected", int(sys.argv[2]))
write_files.submit("actual", int(sys.argv[2])).result()
"""


@pytest.mark.parametrize("size", [100, 5_000_000])
@pytest.mark.parametrize(("umask", "has_acl"), [(0o002, False), (0o077, False), (0o077, True)])
def test_permissions_equal_those_of_a_local_call(cluster, tmp_path, umask, has_acl, size):
    if has_acl and not shutil.which("setfacl"):
        pytest.skip("setfacl is not installed")
    project = Project(tmp_path)
    for root in ("expected", "actual"):
        existing = project.write_file(f"{root}/existing", "old")
        existing.chmod(0o750)
        if os.geteuid() == 0:
            os.chown(existing.parent, -1, 61000)
            existing.parent.chmod(0o2775)
        if has_acl:
            subprocess.run(["setfacl", "-m", "u:61003:r", existing], check=True)
            subprocess.run(["setfacl", "-d", "-m", "u:61002:rwx,o::-", existing.parent], check=True)
    project.run_python(project.write_file("script.py", SCRIPT), umask, size)
    expected, actual = (describe_permissions(project.directory / root) for root in ("expected", "actual"))
    assert len(expected) == 16
    assert actual == expected
