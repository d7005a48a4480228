"""Reducers for matplotlib, whose own pickles hold addresses and counters that advance on each save."""

import itertools
from typing import Any

from recell.fingerprint.adapters.standard_library import register_singletons
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    reduce_with_state,
    register_reducer,
)

register_singletons("matplotlib.RcParams", Reference("matplotlib", "rcParams"))


@register_reducer("matplotlib.transforms.TransformNode", subclasses=True)
def _reduce_transform(node: Any, encoder: Encoder) -> Reduction:
    state = node.__getstate__()
    state["_parents"] = tuple(parent for parent in state["_parents"].values() if parent is not None)
    return reduce_with_state(node, state)._replace(state_setter=set_transform_state)


def set_transform_state(node: Any, state: dict[str, Any]) -> None:
    node.__setstate__({**state, "_parents": {id(parent): parent for parent in state["_parents"]}})


@register_reducer("matplotlib.cbook.CallbackRegistry")
def _reduce_callback_registry(registry: Any, encoder: Encoder) -> Reduction:
    state = registry.__getstate__()
    registry._cid_gen = itertools.count(state["_cid_gen"])
    state["callbacks"] = {signal: callbacks for signal, callbacks in state["callbacks"].items() if callbacks}
    state["_cid_gen"] = max(state["_pickled_cids"], default=-1) + 1
    return reduce_with_state(registry, state)


@register_reducer("matplotlib.path.Path")
def _reduce_path(path: Any, encoder: Encoder) -> Reduction:
    """Read-only paths, such as those of markers, are shared by all figures."""
    if path.readonly:
        return reduce_with_state(path, Unaliased(dict(vars(path))), Sharing.PRESERVED)
    return reduce_with_state(path, vars(path))
