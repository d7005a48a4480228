"""Reducers for matplotlib, whose own pickles hold addresses and counters that advance on each save."""

import itertools
from typing import Any

import matplotlib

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
    return reduce_with_state(registry, dict(sorted(state.items())))


@register_reducer("matplotlib.figure.Figure", subclasses=True)
def _reduce_figure(figure: Any, encoder: Encoder) -> Reduction:
    """Loading a figure does not open it in pyplot, whose list of figures is process state."""
    encoder.findings.default_ids.update(map(id, dict.values(matplotlib.rcParams)))
    state = figure.__getstate__()
    state.pop("_restore_to_pylab", None)
    return reduce_with_state(figure, dict(sorted(state.items())))._replace(state_setter=set_figure_state)


def set_figure_state(figure: Any, state: dict[str, Any]) -> None:
    # `__setstate__` resets this transform, which invalidates transforms that may still be unfinished.
    transform = state["dpi_scale_trans"]
    figure.__setstate__({**state, "dpi_scale_trans": type(transform)()})
    vars(figure).update(dpi_scale_trans=transform, _stale=state["_stale"])


@register_reducer("matplotlib.path.Path")
def _reduce_path(path: Any, encoder: Encoder) -> Reduction:
    """All figures share the paths of markers."""
    return reduce_with_state(path, Unaliased(dict(vars(path))), Sharing.PRESERVED)


@register_reducer("matplotlib.colors.LinearSegmentedColormap", "matplotlib.colors.ListedColormap")
def _reduce_colormap(colormap: Any, encoder: Encoder) -> Reduction:
    """The first use builds the lookup table, which counts only if it was edited afterwards."""
    state = dict(vars(colormap))
    if state.get("_isinit"):
        (rebuilt := colormap.copy())._init()
        if rebuilt._lut.tobytes() == state["_lut"].tobytes():
            state["_isinit"] = False
            del state["_lut"]
    return reduce_with_state(colormap, dict(sorted(state.items())))
