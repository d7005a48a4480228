"""Recognizes the listings that the import system of a Python subprocess makes, which has no hooks.

Before it first lists an entry of `sys.path` or a package, the import system calls `stat` on its absolute path
three times: for `zipimporter`, for the path hook of `FileFinder`, and for that finder's cache. It uses the
listing only to look up the names of modules. A pool's process announces its later searches
(hooks/pool_process.py).
"""

import os
from dataclasses import dataclass, field

from recell.tracing.environment.programs import POOL_PROCESS
from recell.tracing.hooks.pool_process import SEARCH_MARKER
from recell.tracing.locations.paths import MODULE_SEARCH_PATTERN, POOL_SEARCH_PATTERN

_SEARCH_OPERATIONS = ("probe", "probe", "probe", "open")


@dataclass
class _Interpreter:
    """`script_directories` may be `sys.path[0]`. `latest_calls` has operations with their paths."""

    script_directories: set[str]
    # The initial working directory of a pool's process, or "".
    pool_directory: str
    latest_calls: list[tuple[str, str]] = field(default_factory=list)
    listed_directories: set[str] = field(default_factory=set)
    searched_directory: str = ""


class ModuleSearches:
    """Follows the main thread of each Python subprocess of one observation."""

    def __init__(self) -> None:
        self._interpreters: dict[int, _Interpreter] = {}
        # By thread, whether it has opened a directory since it opened SEARCH_MARKER.
        self._announcements: dict[int, bool] = {}

    def __contains__(self, thread_id: int) -> bool:
        return thread_id in self._interpreters

    def add_execution(self, thread_id: int, program: str, arguments: list[str], directory: str) -> None:
        """Take note that `program`, which may be a Python script, starts in the working `directory`."""
        paths = [os.path.join(directory, item) for item in (program, *arguments[1:]) if item.endswith(".py")]
        if paths or os.path.basename(program).startswith("python"):
            directories = {os.path.dirname(os.path.realpath(path)) for path in paths}
            pool_directory = directory if not paths and POOL_PROCESS.search(" ".join(arguments)) else ""
            self._interpreters[thread_id] = _Interpreter({directory, *directories}, pool_directory)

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

    def add_open(self, thread_id: int, path: str) -> bool:
        """Take note that any thread opens `path`, and return whether that is only an announcement."""
        has_opened = self._announcements.pop(thread_id, True)
        if path == SEARCH_MARKER or not has_opened:
            self._announcements[thread_id] = path != SEARCH_MARKER
        return path == SEARCH_MARKER

    def get_listing_pattern(self, thread_id: int) -> str:
        """Return the pattern of the listing that the thread is about to make.

        User code can make the calls of a search too, so all names count. Only a pool process is known to
        search its working directory before it runs user code.
        """
        if self._announcements.get(thread_id):
            return POOL_SEARCH_PATTERN
        interpreter = self._interpreters.get(thread_id)
        if interpreter is None or not interpreter.searched_directory:
            return "*"
        is_pool_search = interpreter.searched_directory == interpreter.pool_directory
        return POOL_SEARCH_PATTERN if is_pool_search else MODULE_SEARCH_PATTERN
