"""The keys by which a cell record says which notebook classes a variable holds."""

from recell.formats.digest import Digest

_SEPARATOR = " <class> "


def make_class_key(cls: type, token: Digest) -> str:
    """Return the entry of `global_names` that marks the variables that hold `cls`."""
    return f"{cls.__qualname__.partition('.')[0]}{_SEPARATOR}{token[:12].hex()}"


def get_class_name(key: str) -> str:
    """Return the variable that the class with `key` was defined as, or "" if `key` is another name."""
    return key.rpartition(_SEPARATOR)[0]
