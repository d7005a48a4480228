"""Which values that a cell puts into the environment or a library's configuration may be saved.

Any value may be a secret, so it must consist of parts that are known not to be.
"""

import os
import re

from recell.tracing.environment.variables import public_values
from recell.tracing.scope import suspend_tracing

# The digest of a value is saved in any case, and trying all texts of these lengths soon reveals it.
MAX_DIGIT_COUNT, MAX_CHARACTER_COUNT = 10, 5

_WORD = re.compile(r"[^\W_]+")


def is_known_text(text: str, known_source: str) -> bool:
    """Return whether `text` has only existing paths, a few characters, and words of known source code."""
    if text in known_source or text in public_values:
        return True
    with suspend_tracing():
        parts = list(map(_remove_existing_prefix, text.split(os.pathsep)))
    known_words = set[str]().union(*map(_WORD.findall, [known_source, *public_values]))
    unknown = "".join(word for part in parts for word in _WORD.findall(part) if word not in known_words)
    return (
        bool(_WORD.search(text))
        and re.fullmatch(rf"\d{{0,{MAX_DIGIT_COUNT}}}|.{{0,{MAX_CHARACTER_COUNT}}}", unknown) is not None
    )


def _remove_existing_prefix(path: str) -> str:
    """Return the components of `path` below the deepest one that exists."""
    prefix = path
    while prefix and not os.path.exists(prefix):
        prefix = prefix.rpartition("/")[0]
    return path[len(prefix) :]
