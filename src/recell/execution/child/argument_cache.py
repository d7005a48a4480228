"""Lets consecutive tasks share one loaded copy of a large argument, until one of them changes it."""

from collections.abc import Callable
from typing import Any

from recell.fingerprint.atoms import find_plain_containers
from recell.fingerprint.container_snapshot import ContainerSnapshot
from recell.formats.content import Content


class ArgumentCache:
    """Holds, for each parameter, its latest value if that is plain data and was passed twice in a row."""

    def __init__(self) -> None:
        self._contents: dict[object, Content] = {}
        self._entries: dict[object, tuple[Any, ContainerSnapshot] | None] = {}

    def clear(self) -> None:
        self._contents.clear()
        self._entries.clear()

    def load_argument(self, parameter: object, content: Content, load: Callable[[Content], Any]) -> Any:
        """Return `load(content)`, or the value of an earlier call for `parameter` if it is still equal."""
        if self._contents.get(parameter) != content:
            self._contents[parameter] = content
            self._entries.pop(parameter, None)
            return load(content)
        if parameter not in self._entries:
            value = load(content)
            containers = find_plain_containers([value])
            self._entries[parameter] = (
                None if containers is None else (value, ContainerSnapshot(containers.values()))
            )
            return value
        if (entry := self._entries[parameter]) and entry[1].is_unchanged():
            return entry[0]
        self._entries[parameter] = None  # The next task would probably change it too.
        return load(content)


argument_cache = ArgumentCache()
