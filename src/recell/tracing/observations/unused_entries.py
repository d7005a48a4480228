"""The entries beside an author's inputs that the run never saw, and the patterns that may select one.

Their names may be private, so a bundle has only their shapes: the suffix and the punctuation, with a mask for
each other letter and digit.
"""

import collections
import fnmatch
import os
import re
import string
from collections.abc import Iterable

_LETTER_MASK, _DIGIT_MASK = "\x01", "\x02"
_PATTERN_TOKEN = re.compile(r"\[!?.[^]]*]|.", re.DOTALL)


def count_shapes(names: Iterable[str]) -> dict[str, int]:
    """Hidden entries, such as `.git`, and `__pycache__` are no inputs."""
    shapes = (_mask_name(name) for name in names if name[0] != "." and name != "__pycache__")
    return dict(sorted(collections.Counter(shapes).items()))


def select_shapes(shapes: Iterable[str], pattern: str) -> list[str]:
    """Return the `shapes` of which `pattern` may select a name."""
    return fnmatch.filter(shapes, "".join(map(_add_masks, _PATTERN_TOKEN.findall(pattern))))


def format_shape(shape: str) -> str:
    return shape.replace(_LETTER_MASK, "?").replace(_DIGIT_MASK, "#")


def _mask_name(name: str) -> str:
    stem, suffix = os.path.splitext(name)
    return "".join(map(_mask_character, stem)) + suffix


def _mask_character(character: str) -> str:
    if character in string.digits:
        return _DIGIT_MASK
    return _LETTER_MASK if character.isalpha() or not character.isascii() else character


def _add_masks(token: str) -> str:
    """Make one character or set of a pattern also match the masks of the characters that it matches."""
    if len(token) == 1:
        return token if (mask := _mask_character(token)) == token else f"[{mask}{token}]"
    if not token.isascii() or token[1] in "!]-":
        return "?"
    members = fnmatch.filter(string.ascii_letters + string.digits, token)
    return f"[{''.join(sorted(set(map(_mask_character, members))))}{token[1:]}"
