"""Cells that control the kernel's steps and are not steps themselves."""

import re

_MAGIC_LINE = re.compile(r"\s*%recell\b")


def is_magic_cell(code: str) -> bool:
    """Return whether `code` has only `%recell` lines."""
    lines = [line for line in code.splitlines() if line.strip() and not line.lstrip().startswith("#")]
    return bool(lines) and all(map(_MAGIC_LINE.match, lines))
