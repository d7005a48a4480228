"""Reducer for HoloViews objects with their `.opts()`, which the library keeps in a table by id."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import NEW_OBJECT, Reduction, Unaliased, register_reducer


@register_reducer("holoviews.core.dimension.LabelledData", subclasses=True)
def _reduce_element(element: Any, encoder: Encoder) -> Reduction:
    from holoviews import Store

    options = {
        backend: {
            path: {name: dict(group.kwargs) for name, group in sorted(node.groups.items())}
            for path, node in sorted(trees[element.id].items())
        }
        for backend, trees in sorted(Store._custom_options.items())
        if element.id in trees
    }
    state = (element.__getstate__() | {"_id": None}, Unaliased(options))
    return Reduction(NEW_OBJECT, (type(element),), state, state_setter=restore_element)


def restore_element(element: Any, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    from holoviews.core.options import Options, OptionTree, Store, StoreOptions

    attributes, options = state
    # Assigning a capitalized attribute would add its branch to a layout a second time.
    branches = {name: attributes.pop(name) for name in list(attributes) if name[0].isupper()}
    element.__setstate__(attributes)
    vars(element).update(branches)
    if not options:
        return
    element.id = (
        StoreOptions.reserve_ids(1) if hasattr(StoreOptions, "reserve_ids") else StoreOptions.id_offset()
    )
    for backend, nodes in options.items():
        tree = OptionTree(groups=Options._option_groups, backend=backend)
        for path, groups in nodes.items():
            tree[".".join(path)] = {name: Options(name, **keywords) for name, keywords in groups.items()}
        Store._custom_options.setdefault(backend, {})[element.id] = tree
        Store._lookup_cache[backend] = {}
