"""A DictSnapshot sees every kind of change, also from bytecode that the interpreter has specialized."""

import types

import pytest

from recell.execution.child.dict_snapshot import DictSnapshot


@pytest.mark.parametrize(
    "create_owner", [lambda: types.ModuleType("module"), lambda: type("Class", (), {}), lambda: lambda: None]
)
@pytest.mark.parametrize("statement", ["owner.value = 1", "owner.other = 0", "del owner.value"])
def test_change_is_detected_until_it_is_undone(create_owner, statement):
    owner, scope = create_owner(), {}
    owner.value = 0
    exec(f"def change_owner(owner): {statement}", scope)
    snapshot = DictSnapshot([vars(owner)])
    for _ in range(200):
        assert not snapshot.has_changed()
        scope["change_owner"](owner)
        assert snapshot.has_changed() and snapshot.has_changed()
        owner.value = owner.other = 0
        del owner.other
