"""Predicting calls of `ndarray.resize`, which needs an array that owns its memory and has one reference.

A restored array is a view of the buffer that was fetched, and recell references every loaded value.
"""

import re
import sys

from recell.formats.module_names import get_package
from recell.notebook.background_work import BACKGROUND_WORK
from recell.notebook.records import Group, get_owner_module
from recell.notebook.state import State

# The group is the first name of the expression that is resized.
_RESIZE_CALL = re.compile(r"(?<![\w.])(?!np\.|numpy\.)(\w+)(?:\.\w+|\[[^\]]*\])*\.resize\(")
# Values of other packages are not loaded again, because those packages may reference them.
_RELOADED_PACKAGES = sys.stdlib_module_names | {"numpy", "recell"}


def find_resized_variables(state: State, source: str, names: set[str]) -> set[str]:
    """Return the variables whose arrays the cell `source`, which reads `names`, may resize."""
    if BACKGROUND_WORK in state.settings:  # A thread may hold the loaded arrays.
        return set()
    resized_names = _find_resized_names(source)
    names = (
        names | {name for name in resized_names if not _is_assigned_first(name, source)}
    ) & state.bindings.keys()
    code_names = [name for name, variable in state.get_variables().items() if variable.has_notebook_code]
    definitions = {state.bindings[name].origin.source for name in code_names}
    is_indirect = not names.isdisjoint(code_names) and any(map(_find_resized_names, definitions))
    if not is_indirect and "refcheck" not in source:  # That option allows a call through another name.
        names &= resized_names
    return {name for name in names if _is_reloadable(state.bindings[name].group)}


def _find_resized_names(source: str) -> set[str]:
    return set(_RESIZE_CALL.findall(source)) if ".resize(" in source else set()


def _is_assigned_first(name: str, source: str) -> bool:
    match = re.search(rf"\b{name}\b([\w, ]*=(?!=))?", source)
    return bool(match and match[1])


def _is_reloadable(group: Group) -> bool:
    modules = {name for variable in group.variables.values() for name in variable.modules}
    return (
        "recell.fingerprint.adapters.numpy" in modules
        and _RELOADED_PACKAGES.issuperset(map(get_package, modules))
        and not (group.has_errors() or any(map(get_owner_module, group.variables)))
    )
