"""Reducers for matplotlib, whose own pickles hold addresses and counters that advance on each save."""

import itertools
from typing import Any

import matplotlib
from matplotlib.cbook import CallbackRegistry
from matplotlib.transforms import TransformNode

from recell.fingerprint.adapters.standard_library import declare_anonymous_sentinel, register_singletons
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.local_references import select_first
from recell.fingerprint.registry import (
    NEW_OBJECT,
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    is_adapted_package,
    make_call,
    reduce_by_protocol,
    reduce_with_state,
    register_reducer,
)
from recell.formats.module_names import get_package

_INVALID = vars(TransformNode())["_invalid"]
# The attributes that an invalidated transform computes again.
_CACHES_BY_TRANSFORM = {
    **dict.fromkeys(
        (
            "BboxTransform",
            "BboxTransformFrom",
            "BboxTransformTo",
            "BlendedAffine2D",
            "CompositeAffine2D",
            "ScaledTranslation",
        ),
        ("_mtx", "_inverted"),
    ),
    "Affine2D": ("_inverted",),
    "BlendedGenericTransform": ("_affine",),
    "TransformedBbox": ("_points",),
    "TransformedPath": ("_transformed_path", "_transformed_points"),
}

register_singletons("matplotlib.RcParams", Reference("matplotlib", "rcParams"))


@register_reducer("matplotlib.transforms.TransformNode", subclasses=True)
def _reduce_transform(node: Any, encoder: Encoder) -> Reduction:
    """Save `node` as invalidated. A parent that holds it links itself on loading; many are garbage."""
    state = node.__getstate__()
    state["_invalid"] = _INVALID
    for name in _CACHES_BY_TRANSFORM.get(type(node).__name__, ()):
        state[name] = None
    parents = [
        parent
        for parent in state.pop("_parents").values()
        if parent is not None and id(node) not in map(id, vars(parent).values())
    ]
    nodes: list[Any] = [item for item in state.values() if isinstance(item, TransformNode)]
    state["_parents"] = (len(parents), *parents, *[item for item in nodes if id(node) in item._parents])
    return Reduction(NEW_OBJECT, (type(node),), state, state_setter=set_transform_state)


def set_transform_state(node: Any, state: dict[str, Any]) -> None:
    parent_count, *nodes = state.pop("_parents")
    parents, children = nodes[:parent_count], nodes[parent_count:]
    vars(node).update(state)
    for item in (node, *children):  # A child may be unfinished.
        vars(item).setdefault("_parents", {})
    node.set_children(*children)
    for parent in parents:
        parent.set_children(node)


@register_reducer("matplotlib.cbook.CallbackRegistry")
def _reduce_callback_registry(registry: Any, encoder: Encoder) -> Reduction:
    """matplotlib drops most callbacks, such as a colorbar's. Here only a canvas and its window lose them."""
    signals = registry._signals and tuple(registry._signals)
    is_canvas = "draw_event" in (signals or ())
    callbacks = sorted(
        (cid, signal, callback, cid in registry._pickled_cids)
        for signal, proxies in list(registry.callbacks.items())
        for cid, proxy in list(proxies.items())
        if (cid in registry._pickled_cids or not is_canvas)
        and (callback := proxy()) is not None
        and type(getattr(callback, "__self__", None)).__name__ != "Colorizer"
        and not (signal == "_axes_change_event" and _is_backend_observer(callback))
    )
    for _, signal, callback, _ in callbacks:
        if signal == "units" and type(event := getattr(callback, "keywords", {}).get("event")) is object:
            declare_anonymous_sentinel(event)
    arguments = (registry.exception_handler, signals, callbacks[-1][0] + 1 if callbacks else 0)
    return Reduction(
        create_callback_registry, arguments, tuple(callbacks) or None, state_setter=add_callbacks
    )


def _is_backend_observer(callback: Any) -> bool:
    """`add_axobserver` wraps its argument. A backend's holds the window, which a loaded figure lacks."""
    functions = (cell.cell_contents for cell in getattr(callback, "__closure__", None) or ())
    return any(str(getattr(item, "__module__", "")).startswith("matplotlib.backend") for item in functions)


def create_callback_registry(exception_handler: Any, signals: Any, next_cid: int) -> Any:
    registry: Any = CallbackRegistry(exception_handler, signals=signals)
    registry._cid_gen = itertools.count(next_cid)
    return registry


def add_callbacks(registry: Any, callbacks: tuple[tuple[int, str, Any, bool], ...]) -> None:
    later_cids = registry._cid_gen
    for cid, signal, callback, is_picklable in callbacks:
        registry._cid_gen = itertools.count(cid)
        (registry._connect_picklable if is_picklable else registry.connect)(signal, callback)
    registry._cid_gen = later_cids


@register_reducer("matplotlib.colorizer.Colorizer")
def _reduce_colorizer(colorizer: Any, encoder: Encoder) -> Reduction:
    """It connects itself on loading, so that a norm that many figures share holds none of them."""
    state = vars(colorizer) | {"_id_norm": colorizer.norm.callbacks}
    return reduce_with_state(colorizer, state)._replace(state_setter=set_colorizer_state)


def set_colorizer_state(colorizer: Any, state: dict[str, Any]) -> None:
    vars(colorizer).update(state, _id_norm=state["_id_norm"].connect("changed", colorizer.changed))


@register_reducer("matplotlib.artist.Artist", subclasses=True)
def _reduce_artist(artist: Any, encoder: Encoder) -> Reduction | Reference:
    reduction = reduce_by_protocol(artist)
    if isinstance(reduction, Reduction) and type(reduction.state) is dict:
        return reduction._replace(state=_normalize_artist_state(reduction.state))
    return reduction


@register_reducer("matplotlib.lines.Line2D")
def _reduce_line(line: Any, encoder: Encoder) -> Reduction:
    """Name the columns of `_xy` as views. Finding their overlap would cost a second pass over the figure."""
    state = _normalize_artist_state(line.__getstate__())
    points = state["_xy"]
    for index, name in enumerate(("_x", "_y") if points is not None else ()):
        if state[name].__array_interface__ == select_column(points, index).__array_interface__:
            state[name] = make_call(select_column, points, index)
    return reduce_with_state(line, state)


def select_column(array: Any, index: int) -> Any:
    return array[:, index]


def _normalize_artist_state(state: dict[str, Any]) -> dict[str, Any]:
    """Unlike a new artist, a restored one neither propagates `stale` nor shares a list with `rcParams`."""
    state = state | {"_stale": True}
    if state.get("_path_effects") == []:
        state["_path_effects"] = []
    return state


@register_reducer("matplotlib.figure.Figure", subclasses=True)
def _reduce_figure(figure: Any, encoder: Encoder) -> Reduction:
    """Loading a figure does not open it in pyplot, whose list of figures is process state."""
    encoder.findings.default_ids.update(map(id, dict.values(matplotlib.rcParams)))
    state = _normalize_artist_state(figure.__getstate__())
    state.pop("_restore_to_pylab", None)
    if figure.canvas.device_pixel_ratio == 1:
        state["_dpi"] = figure.dpi  # `__getstate__` discards the effect of `set_dpi`.
    return reduce_with_state(figure, dict(sorted(state.items())))._replace(state_setter=set_figure_state)


def set_figure_state(figure: Any, state: dict[str, Any]) -> None:
    # `__setstate__` resets this transform, which invalidates transforms that may still be unfinished.
    transform = state["dpi_scale_trans"]
    dpi = state.get("_original_dpi", state["_dpi"])
    figure.__setstate__({**state, "_dpi": dpi, "dpi_scale_trans": type(transform)()})
    vars(figure).update(dpi_scale_trans=transform, _dpi=state["_dpi"])


@register_reducer("matplotlib.path.Path")
def _reduce_path(path: Any, encoder: Encoder) -> Reduction:
    """All figures share the paths of markers. Equal ones are saved as one, restored or not."""
    state = dict(vars(path))
    if state["_codes"] is not None and not state["_codes"].flags.writeable:
        state["_codes"] = state["_codes"].view()
    if not len(path):  # The one saved path must not share the array of the line that was encoded first.
        state["_vertices"] = state["_vertices"].copy()
    reduction = reduce_with_state(path, Unaliased(state), Sharing.PRESERVED)
    if len(path) and not path.readonly:
        return reduce_with_state(path, state) if _is_given_path(encoder) else reduction
    key = tuple(item.tobytes() if hasattr(item, "tobytes") else item for item in state.values())
    return make_call(select_first, encoder.context.constants.setdefault(key, _SharedValue(reduction)))


def _is_given_path(encoder: Encoder) -> bool:
    """Return whether a path in this position comes from user code, which may give it to other holders too."""
    holder = encoder.enclosing_types[-1] if encoder.enclosing_types else object
    is_library_holder = is_adapted_package(get_package(holder.__module__))
    return not is_library_holder or holder.__qualname__ in ("PathCollection", "PathPatch")


class _SharedValue:
    """Stands for the result of `reduction`, which is encoded only at its first use."""

    def __init__(self, reduction: Reduction) -> None:
        self.reduction = reduction


register_reducer(_SharedValue)(lambda value, encoder: value.reduction)


@register_reducer("matplotlib.tri._triangulation.Triangulation")
def _reduce_triangulation(triangulation: Any, encoder: Encoder) -> Reduction:
    """Plotting creates native objects, which cannot be pickled and are created again on demand."""
    caches = dict.fromkeys(("_cpp_triangulation", "_edges", "_neighbors", "_trifinder"))
    return reduce_with_state(triangulation, vars(triangulation) | caches)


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
