"""Cells that control the kernel's steps and are not steps themselves."""

import re
import shlex

from recell.formats.errors import InvalidInputError

_MAGIC_LINE = re.compile(r"\s*%recell\b")
_COMMENT = re.compile(r"(?:^|\s)#.*")


def is_magic_cell(code: str) -> bool:
    """Return whether `code` has only `%recell` lines."""
    lines = [line for line in code.splitlines() if line.strip() and not line.lstrip().startswith("#")]
    return bool(lines) and all(map(_MAGIC_LINE.match, lines))


def split_arguments(line: str) -> list[str]:
    """Return the words of `line`, which follows `%recell`, without a trailing comment."""
    try:
        return shlex.split(_COMMENT.sub("", line))
    except ValueError as error:
        raise InvalidInputError(f"Cannot parse `%recell {line.strip()}`: {error}") from None


def find_restore_arguments(code: str) -> list[str] | None:
    """Return the words after `%recell` in the last `%recell restore` of the cell `code`, if it has one."""
    lines = code.splitlines() if is_magic_cell(code) else []
    arguments = (line[match.end() :] for line in reversed(lines) if (match := _MAGIC_LINE.match(line)))
    return next((split_arguments(line) for line in arguments if line.split()[:1] == ["restore"]), None)
