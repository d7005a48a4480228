"""A library's modules are not watched before its own imports have filled their tables."""

import sys
from importlib.machinery import ModuleSpec
from importlib.util import module_from_spec

from recell.tracing.library_state.watch import LibraryWatch


def test_registration_by_a_running_submodule_import_is_no_change(monkeypatch):
    monkeypatch.setattr("recell.tracing.library_state.watch.is_audited", "sample_library".__eq__)
    names = ("sample_library", "sample_library.array", "sample_library.array.core")
    _, array, core = modules = [module_from_spec(ModuleSpec(name, None)) for name in names]
    for module in modules:
        monkeypatch.setitem(sys.modules, module.__name__, module)
    array.__spec__._initializing, core.HANDLERS = True, {}
    watch = LibraryWatch(["sample_library"])
    array.__spec__._initializing, core.HANDLERS["sum"] = False, 1
    watch.add_packages()
    assert watch.find_changes() == []
    core.HANDLERS["sum"] = 2
    assert len(watch.find_changes()) == 1
