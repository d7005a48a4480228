"""Identifying the file behind a native library's handle, so that a restored handle can open it again."""

import os

import psutil

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.open_handles import reduce_held_file
from recell.fingerprint.registry import Reduction
from recell.formats.untraced_files import stat_untraced


def reduce_open_file(name: str, encoder: Encoder) -> Reduction:
    """Return a stand-in for the path `name`. Raises TypeError unless that file is open, and only to be read.

    The descriptors of the process show whether `name` still leads to the file that the handle opened.
    """
    target = os.path.realpath(name)
    # psutil also gives a descriptor this path if its file has been replaced.
    files = [file for file in psutil.Process().open_files() if file.path == target]
    if {file.mode for file in files if os.path.samestat(os.fstat(file.fd), stat_untraced(target))} != {"r"}:
        raise TypeError(f"{name} is open for writing, or is not the file that it opened")
    return reduce_held_file(os.path.abspath(name), encoder)
