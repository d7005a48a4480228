"""The configuration of a pint registry, without the caches that every conversion fills."""

import functools
from typing import Any

from recell.tracing.library_state.containers import Accessor, Items

_PLAIN_TYPES = (bool, str, type(None))


def _read_registry(registry: Any) -> Items:
    """Return the settings that differ from those of a new registry."""
    if type(registry).__name__ == "ApplicationRegistry":
        return {"registry": registry.get(), **_read_registry(registry.get())}
    if not vars(registry).get("_initialized"):  # It is built on first use.
        return {}
    settings = _list_settings(registry)
    if "params" not in vars(registry):
        return settings
    defaults = _list_default_settings(registry.__class__)
    return {name: value for name, value in settings.items() if value != defaults.get(name)}


@functools.cache
def _list_default_settings(cls: Any) -> Items:
    return _list_settings(cls(on_redefinition="raise"))


def _list_settings(registry: Any) -> Items:
    fields = vars(registry) | getattr(vars(registry).get("formatter"), "__dict__", {})
    units = getattr(registry._units, "maps", [registry._units])[-1]
    # Units with a prefix are added on first use, but not to the case-insensitive table.
    names = [name for group in registry._units_casei.values() for name in group]
    return {
        **{name: value for name, value in fields.items() if type(value) in _PLAIN_TYPES},
        "units": hash(tuple(map(_describe_unit, names, map(units.get, names)))),
        "names": (*registry._prefixes, *registry._dimensions, *registry._contexts),
        "active contexts": tuple(context.name for context in registry._active_ctx.contexts),
        "preprocessor count": len(registry.preprocessors),
    }


def _describe_unit(name: str, definition: Any) -> tuple[object, ...]:
    return name, definition.reference, *vars(definition.converter).values()


UNIT_REGISTRY = Accessor(_read_registry, is_computed=True)
