"""Running recell under other Unix accounts. It needs root, and a Python that every user can read."""

import os
import stat
import subprocess
import sys
from pathlib import Path

GROUP_ID = 61000


class UnixUser:
    """A numeric account in the group GROUP_ID, with a private home directory in `root`."""

    def __init__(self, root: Path, user_id: int) -> None:
        self.id = user_id
        self.home = self.create_directory(root / f"home-{user_id}", 0o700)
        self.environment = {"PATH": os.defpath, "HOME": str(self.home), "USER": f"user{user_id}"}

    def create_directory(self, path: Path, mode: int) -> Path:
        path.mkdir()
        return self.take_ownership(path, mode)

    def write_file(self, path: Path, text: str, mode: int) -> Path:
        path.write_text(text)
        return self.take_ownership(path, mode)

    def take_ownership(self, path: Path, mode: int) -> Path:
        os.chown(path, self.id, GROUP_ID)
        path.chmod(mode)
        return path

    def start_python(self, *arguments: object) -> subprocess.Popen:
        return subprocess.Popen(**self._get_options(arguments, None), stderr=subprocess.DEVNULL)

    def run_python(self, *arguments: object, cwd: Path | None = None) -> subprocess.CompletedProcess:
        process = subprocess.run(
            **self._get_options(arguments, cwd), capture_output=True, text=True, timeout=300
        )
        assert process.returncode == 0, process.stdout + process.stderr
        return process

    def _get_options(self, arguments: tuple[object, ...], cwd: Path | None) -> dict:
        return {
            "args": [sys.executable, "-B", *map(str, arguments)],
            "user": self.id,
            "group": GROUP_ID,
            "extra_groups": [],
            "umask": 0o027,
            "env": self.environment,
            "cwd": cwd or self.home,
            "stdin": subprocess.DEVNULL,
        }


def describe_permissions(root: Path) -> dict[str, tuple]:
    """Map each relative path below `root` to its owner, group, mode and extended attributes."""
    return {
        str(path.relative_to(root)): (
            path.lstat().st_uid,
            path.lstat().st_gid,
            stat.filemode(path.lstat().st_mode),
            {name: os.getxattr(path, name) for name in os.listxattr(path)},
        )
        for path in root.rglob("*")
    }
