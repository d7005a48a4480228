"""Conversion between absolute paths and subjects, which are valid at any site.

A subject is `<root name>/<relative path>`. The notebook's directory has the root name ".", the
home directory "~", and the file system root the empty name.
"""

import os
from collections.abc import Collection, Container, Iterable, Iterator

from recell.formats.cached_property import cached_property
from recell.formats.errors import InvalidInputError
from recell.formats.trace import View
from recell.tracing.scope import suspend_tracing

NOTEBOOK_ROOT = "."
HOME_ROOT = "~"
# The pattern of a listing that was used only to find Python modules. It matches every name.
MODULE_SEARCH_PATTERN = "***"
# That of a search by a pool's process. It matches only the names that a module or a distribution can have.
POOL_SEARCH_PATTERN = "****"
MODULE_SEARCH_PATTERNS = (MODULE_SEARCH_PATTERN, POOL_SEARCH_PATTERN)

_SELECTOR_SEPARATOR = "//"


class PathMapper:
    """Maps paths by the roots of one view. Symbolic links below a root are not resolved."""

    def __init__(self, view: View) -> None:
        roots = {NOTEBOOK_ROOT: view.directory, **view.roots}
        directories = {**roots, "": "/", HOME_ROOT: view.environ.get("HOME", "/")}
        self.root_directories = {name: path.rstrip("/") for name, path in directories.items()}
        self._roots = roots

    @cached_property
    def _prefixes(self) -> list[tuple[str, str]]:
        with suspend_tracing():
            prefixes = [
                (os.path.join(alias, ""), name)
                for name, path in self._roots.items()
                for alias in (path, os.path.realpath(path))
            ]
        return sorted(dict.fromkeys(prefixes), key=lambda item: -len(item[0]))

    def to_subject(self, path: str, default_root: str = "") -> str:
        """Return the subject of the normalized absolute `path`.

        A path outside every root is made relative to `default_root`.
        """
        terminated_path = path + "/"
        for prefix, name in self._prefixes:
            if terminated_path.startswith(prefix):
                return f"{name}/{path[len(prefix) :]}"
        if not default_root:
            return path
        return f"{default_root}/{os.path.relpath(path, self.root_directories[default_root] or '/')}"

    def to_path(self, subject: str) -> str | None:
        """Return the absolute path of `subject`, or None if this view does not define its root."""
        name, _, relative_path = subject.partition("/")
        directory = self.root_directories.get(name)
        return None if directory is None else os.path.normpath(f"{directory}/{relative_path}")

    def require_path(self, subject: str) -> str:
        """Return the absolute path of `subject`. Raises InvalidInputError if its root is undefined."""
        if path := self.to_path(subject):
            return path
        raise InvalidInputError(f"RECELL_DATA_ROOTS does not define the root of {subject!r}")


def name_working_directory(view: View) -> str:
    """Return the subject of the working directory. A parent of the notebook's directory moves with it."""
    is_parent = view.directory.startswith(view.working_directory + "/")
    return PathMapper(view).to_subject(view.working_directory, NOTEBOOK_ROOT if is_parent else "")


def is_notebook_relative(directory: str, notebook_prefix: str, initial_directory: str) -> bool:
    """Return whether the working `directory` is another one in a copy of the notebook."""
    prefix = directory + "/"
    return prefix.startswith(notebook_prefix) or (
        directory == initial_directory and notebook_prefix.startswith(prefix)
    )


def find_named_ancestors(path: str, working_directory: str, notebook_directory: str) -> Iterator[str]:
    """Yield `notebook_directory` and its ancestors, relative to it, if the relative `path` has their names.

    In a copy where one of them has another name, `path` leads to another directory.
    """
    directory = working_directory
    for name in () if path.startswith("/") else path.split("/"):
        directory = os.path.normpath(os.path.join(directory, name))
        if name not in ("", ".", "..") and f"{notebook_directory}/".startswith(f"{directory}/"):
            yield NOTEBOOK_ROOT + "/.." * notebook_directory.removeprefix(directory).count("/")


def is_inside_root(subject: str) -> bool:
    """Return whether `subject` is lexically inside the notebook's directory or a data root."""
    name, _, relative_path = subject.partition("/")
    return name not in ("", "..", HOME_ROOT) and ".." not in relative_path.split("/")


def make_listing_subject(directory: str, pattern: str, excluded_names: Collection[str]) -> str:
    """Return the subject for those entries of the subject `directory` that match `pattern`."""
    return directory + _SELECTOR_SEPARATOR + "/".join([pattern, *sorted(excluded_names)])


def split_listing_subject(subject: str) -> tuple[str, str, list[str]]:
    """Invert `make_listing_subject`."""
    directory, _, selector = subject.rpartition(_SELECTOR_SEPARATOR)
    pattern, *excluded_names = selector.split("/")
    return directory, pattern, excluded_names


def strip_selector(subject: str) -> str:
    """Return the directory of a listing subject, and any other path subject unchanged."""
    return subject.partition(_SELECTOR_SEPARATOR)[0]


def format_subject(subject: str) -> str:
    """Return a path subject as it is shown to users."""
    return subject.removeprefix(NOTEBOOK_ROOT + "/") or NOTEBOOK_ROOT


def iterate_ancestors(path: str) -> Iterator[str]:
    """Yield the parent directories of `path`, nearest first, without the file system root."""
    while path := path.rpartition("/")[0]:
        yield path


def is_covered(path: str, trees: Container[str]) -> bool:
    """Return whether `path` or one of its parents is in `trees`."""
    return path in trees or any(parent in trees for parent in iterate_ancestors(path))


def is_utf8(text: str) -> bool:
    """Return whether `text` has no surrogate escapes, which records cannot hold."""
    return text.isascii() or not any("\ud800" <= character <= "\udfff" for character in text)


def group_by_directory(paths: Iterable[str]) -> dict[str, set[str]]:
    """Return the names of `paths` and of their ancestors, by parent directory without a final slash."""
    names: dict[str, set[str]] = {}
    for path in paths:
        while "/" in path:
            path, _, name = path.rpartition("/")
            is_known = path in names
            names.setdefault(path, set()).update(filter(None, [name]))
            if is_known:
                break
    return names
