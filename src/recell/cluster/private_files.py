"""Files that only their owner may read."""

import os
from pathlib import Path

from recell.storage.durability import write_file_durably


def write_private_file(path: Path, text: str) -> None:
    """Replace `path` atomically and durably with a file of mode 0600, creating its directory.

    If root replaces a file of the directory's owner, such as a service account, the file keeps that owner.
    """
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    owner = None
    if os.geteuid() == 0 and path.exists() and (status := path.lstat()).st_uid == path.parent.stat().st_uid:
        owner = status.st_uid, status.st_gid
    write_file_durably(path, [text.encode()], 0o600, owner)
