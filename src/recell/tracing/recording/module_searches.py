"""Recognizes the listings that the import system of a Python subprocess makes, which has no hooks.

Before it first lists an entry of `sys.path` or a package, the import system calls `stat` on its absolute path
three times: for `zipimporter`, for the path hook of `FileFinder`, and for that finder's cache. It uses the
listing only to look up the names of modules.
"""

import os
from dataclasses import dataclass, field

_SEARCH_OPERATIONS = ("probe", "probe", "probe", "open")


@dataclass
class _Interpreter:
    """`script_directories` may be `sys.path[0]`. `latest_calls` has operations with their paths."""

    script_directories: set[str]
    latest_calls: list[tuple[str, str]] = field(default_factory=list)
    listed_directories: set[str] = field(default_factory=set)
    searched_directory: str = ""


class ModuleSearches:
    """Follows the main thread of each Python subprocess of one observation."""

    def __init__(self) -> None:
        self._interpreters: dict[int, _Interpreter] = {}

    def __contains__(self, thread_id: int) -> bool:
        return thread_id in self._interpreters

    def add_execution(self, thread_id: int, program: str, arguments: list[str], directory: str) -> None:
        """Take note that `program`, which may be a Python script, starts in the working `directory`."""
        paths = [os.path.join(directory, item) for item in (program, *arguments[1:]) if item.endswith(".py")]
        if paths or os.path.basename(program).startswith("python"):
            directories = {os.path.dirname(os.path.realpath(path)) for path in paths}
            self._interpreters[thread_id] = _Interpreter({directory, *directories})

    def add_call(self, thread_id: int, operation: str, path: str) -> None:
        """Take note of a call by an interpreter, other than a listing, with `path` as it was spelled."""
        interpreter = self._interpreters[thread_id]
        interpreter.searched_directory = ""
        calls = interpreter.latest_calls = [*interpreter.latest_calls[-3:], (operation, path)]
        if operation == "open" and path not in interpreter.listed_directories:
            is_search = calls == [(item, path) for item in _SEARCH_OPERATIONS] and os.path.isabs(path)
            if is_search and (
                path in interpreter.script_directories or os.path.isfile(f"{path}/__init__.py")
            ):
                interpreter.searched_directory = path
                interpreter.listed_directories.add(path)

    def is_searching(self, thread_id: int) -> bool:
        """Return whether the listing that the thread is about to make is a search for modules."""
        return thread_id in self and bool(self._interpreters[thread_id].searched_directory)
