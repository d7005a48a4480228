"""The watch relies on version tags and referents, which specialized bytecode must also update."""

import sys
import types

import pytest

from recell.tracing.library_state.watch import INITIAL_EPOCH, LibraryWatch

LIBRARY = """
class Settings:
    __module__ = __name__
    gain = 0
    def __init__(self): self.gain = 0
_gain, _settings, _table, _pending, _done = 0, Settings(), {{"gain": 0}}, [None] * 200, []
_nested, _weights = {{"probe": Settings()}}, __import__("numpy").zeros(2)
def change_state(value):
    global _gain
    {statement}
"""


@pytest.mark.parametrize("package", ["numpy", "sensors"])
@pytest.mark.parametrize(
    "statement",
    [
        "_gain = value",
        "Settings.gain = value",
        "_settings.gain = value",
        "_table['gain'] = value",
        "_nested['probe'].gain = value",
        "_weights[0] = value",
        "_done.append(_pending.pop())",
    ],
)
def test_every_change_is_found_until_it_is_committed(monkeypatch, package, statement):
    module = types.ModuleType(f"{package}._example")
    exec(LIBRARY.format(statement=statement), vars(module))
    monkeypatch.setitem(sys.modules, module.__name__, module)
    watch = LibraryWatch([package])
    for value in range(1, 100):
        assert not watch.find_changes()
        module.change_state(value)
        changes = watch.find_changes()
        assert len(watch.find_changes()) == len(changes) > 0
        watch.commit_changes(changes, INITIAL_EPOCH)
