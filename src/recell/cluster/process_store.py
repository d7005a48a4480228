"""The store that Refs and Files in this process read from."""

from collections.abc import Callable

from recell.formats.content import ContentStore

_factory: Callable[[], ContentStore] | None = None


def set_process_store_factory(factory: Callable[[], ContentStore], *, is_default: bool = False) -> None:
    """A task child installs its worker's store. The client's session is only the default."""
    global _factory
    if _factory is None or not is_default:
        _factory = factory


def get_process_store() -> ContentStore:
    assert _factory is not None, "Importing recell.client installs the default factory"
    return _factory()
