"""Prints the mutable data and native setters of audited packages that nobody has classified.

Usage: python -m tests.audit PACKAGE...

A cache belongs in `libraries/known_caches.py`, a native setter that affects results in
`setters.py` beside it, and everything else in classified.toml.
"""

import inspect
import re
import sys
import tomllib
import types
import warnings
import weakref
from collections.abc import Iterator
from importlib.machinery import EXTENSION_SUFFIXES
from itertools import count
from pathlib import Path

from recell.formats.module_names import get_package
from recell.libraries.packages import AUDITED_PACKAGES, ENGINE_PACKAGES
from recell.tracing.library_state import exemptions
from recell.tracing.library_state.containers import FIELDS, NAMESPACE
from recell.tracing.library_state.owners import find_defining_package, get_class_module
from recell.tracing.library_state.watch import INITIAL_EPOCH, LibraryWatch
from tests.audit.mutation_sites import Site, iterate_instance_sites, iterate_mutation_sites, try_import

CLASSIFIED = tomllib.loads(Path(__file__).with_name("classified.toml").read_text())
SETTER_NAME = re.compile(
    r"(^|_)((re|un)?set|(un|de)?register|(un)?install|enable|disable|use|seed|toggle)(?!_*(state|attr|item|up))"
)


def is_exempt(site: Site, watch: LibraryWatch) -> bool:
    owner, value = site.owner, inspect.getattr_static(site.owner, site.name, None)
    return (
        site.name in exemptions.BOOKKEEPING_NAMES
        or find_defining_package(owner) in ENGINE_PACKAGES
        or exemptions.is_cache(owner, site.name)
        or exemptions.is_lazy_registry(owner, site.name)
        or exemptions.is_exempt_module(get_class_module(owner) if isinstance(owner, type) else owner.__name__)
        or (
            not site.is_rebound
            and (
                watch.is_tracked_elsewhere(value)
                or exemptions.is_exempt_class(type(value))
                or isinstance(value, count | weakref.WeakValueDictionary)
            )
        )
    )


def iterate_findings(package: str, watch: LibraryWatch) -> Iterator[tuple[str, str, str, str]]:
    """Yield the table of classified.toml that would list each finding, its package, name and evidence."""
    try_import(package)
    sites = list(iterate_mutation_sites(package))
    watch.commit_changes(watch.find_changes(), INITIAL_EPOCH)
    watch.add_packages()
    nodes = (node for node in watch.nodes.values() if node.package == package and node.parent)
    classes = {type(node.value) for node in nodes if node.accessor in (NAMESPACE, FIELDS)}
    for base in {base for cls in classes if not issubclass(cls, type) for base in cls.__mro__}:
        sites += iterate_instance_sites(base)
    for site in sites:
        if not is_exempt(site, watch):
            value = inspect.getattr_static(site.owner, site.name, None)
            is_watched = site.is_rebound or value is None or id(value) in watch.nodes
            name = f"{site.owner.__name__}.{site.name}" if isinstance(site.owner, type) else site.name
            table = "watched" if is_watched else "harmless"
            yield table, find_defining_package(site.owner), name, f"{site.module_name}: {site.source}"
    for module_name, module in list(sys.modules.items()):
        is_native = module_name in sys.builtin_module_names or str(
            inspect.getattr_static(module, "__file__", "")
        ).endswith(tuple(EXTENSION_SUFFIXES))
        if is_native and get_package(module_name) == package:
            for name, value in list(vars(module).items()):
                if (
                    SETTER_NAME.search(name)
                    and inspect.isroutine(value)
                    and type(value) is not types.FunctionType
                ):
                    yield "native", package, f"{name}()", module_name


def main() -> None:
    warnings.simplefilter("ignore")
    watch = LibraryWatch(AUDITED_PACKAGES)
    findings = {item[:3]: item[3] for package in sys.argv[1:] for item in iterate_findings(package, watch)}
    for (table, package, name), evidence in findings.items():
        if name not in CLASSIFIED[table].get(package, "").split():
            print("unclassified", table, package, name, evidence.splitlines()[0], sep="\t")


if __name__ == "__main__":
    main()
