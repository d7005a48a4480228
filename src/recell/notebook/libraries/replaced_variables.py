"""Environment variables that a cell replaced after a library may have read and kept them."""

import os
import sys
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from recell.formats.module_names import get_package
from recell.tracing.environment.library_graph import find_usage
from recell.tracing.environment.library_inputs import VARIABLE_KINDS, LibraryInputs
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.scope import suspend_tracing


class ReplacedVariable(NamedTuple):
    """The variable `name` had `state` until after the modules `module_names` were imported."""

    name: str
    state: bytes
    module_names: frozenset[str]


def describe_replacement(name: str, imported_modules: Iterable[str]) -> ReplacedVariable:
    """Describe the variable `name`, which is about to be set or deleted."""
    libraries = (
        item for item in imported_modules if item and get_package(item) not in sys.stdlib_module_names
    )
    with suspend_tracing():
        return ReplacedVariable(name, get_variable_state(name, os.environ), frozenset(libraries))


def find_reading_packages(variable: ReplacedVariable, inputs: LibraryInputs) -> Iterator[str]:
    """Yield the packages that were imported before `variable` was replaced, and that read it."""
    for module_name in variable.module_names:
        subjects = (
            item for item in find_usage(frozenset([module_name])).subjects if item[0] in VARIABLE_KINDS
        )
        if any(inputs.select_read_variables(*subject, [variable.name]) for subject in subjects):
            yield get_package(module_name)
