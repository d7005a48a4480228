"""Variables that share objects: independent cells stay restored, and mutations still spread."""

from unittest import mock

import pandas as pd
import pytest

from recell.notebook.records import CellRecord, Group
from recell.notebook.state import State
from recell.notebook.variables.shared_indexes import SharedIndexes
from recell.notebook.variables.value_description import describe_value
from tests.support.notebooks import Project

DATASET = "import xarray as xr\nbase = xr.Dataset({'t': ('x', [0.0, 2.5, 5])}, {'x': [0, 1, 2], 'height': 2})"
# The base, two values that are derived from it, and a mutation that shows what they share.
DERIVATIONS = {
    "dictionary": ("base = {'a': []}", "first = [base, {}]", "second = [base['a']]", "base['a'].append(1)"),
    "array": (
        "import numpy as np\nbase = np.arange(9)",
        "first = base[:{}]",
        "second = base[1::2]",
        "base += 1",
    ),
    "dataset": (
        DATASET,
        "first = base.t > {}",
        "second = base.t[1:]",
        "base.t[1] = 7; base.height.values[...] = 9",
    ),
    "lazy_dataset": (
        DATASET + "\nbase.to_netcdf('base.nc')\nbase = xr.open_dataset('base.nc')",
        "first = base.sel(x=slice({}))",
        "second = base.t",
        "base.load().t[1] = 7; first.load()",
    ),
}


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.mark.parametrize("kind", DERIVATIONS)
def test_edited_derivation_leaves_its_sibling_restored(project, kind):
    base, first, second, mutation = DERIVATIONS[kind]
    project.run([base, first.format(2), second])
    assert project.run([base, first.format(3), second]).executed == [2]
    project.check([base, first.format(3), second, f"{mutation}\nprint(first, second)"], executed=[4])


def test_derivation_that_cannot_be_moved_executes(project):
    closure = "second = (lambda items: lambda: len(items))(base)"
    project.run(["base = []", "first = [base, 2]", closure])
    project.check(["base = []", "first = [base, 3]", closure, "first[0].append(1)\nprint(second())"])


def test_mutation_before_rebinding_reaches_a_new_alias(project):
    project.run(["a = []", "b = []", "a.append(1)\na = 0"])
    project.check(["a = []", "b = a", "a.append(1)\na = 0", "print(b)"], executed=[2, 3, 4])


def test_rebinding_without_mutation_ignores_aliases(project):
    project.run(["a = []", "b = []", "a = a + [1]"])
    project.check(["a = []", "b = a", "a = a + [1]", "print(a, b)"], executed=[2, 4])


@pytest.mark.parametrize(
    "cells",
    [
        ["def f(): pass", "g = f\ntable = {'f': f}", "f.level = 2", "print(g.level, table['f'].level)"],
        ["class A: level = 0", "B = A\ndel A\nitem = B()", "B.level = 2", "print(item.level)"],
        ["class A: pass", "pass", "class B2(A): pass", "print(A.__subclasses__())"],
        ["class A: level = 0\nitem = A()", "A.level = 2", "class A: pass", "print(item.level)"],
        ["class A: level = 0", "item = A()", "A.level = 2\ndel A", "print(item.level)"],
    ],
    ids=["function_attribute", "renamed_class", "subclasses", "redefined_class", "deleted_class"],
)
def test_changed_definition_reaches_its_holders(project, cells):
    project.run(cells[:3])
    project.check(cells)
    project.check([cell.replace("2", "3") for cell in cells])


# A value, an expression that shares its index, a change to that index, and what shows the change.
SHARED_INDEXES = {
    "pandas": (
        "import pandas as pd\nbase = pd.Series([1], [5])",
        "[base.index]",
        "base.index.name = '{}'",
        "derived[0].name",
    ),
    "xarray_item": (
        DATASET,
        "base.t.drop_vars('height') * 2",
        "base.x.attrs['units'] = '{}'",
        "derived.x.attrs",
    ),
    "xarray_assignment": (
        DATASET,
        "base.t.drop_vars('height') * 2",
        "derived.x.attrs = dict(units='{}')",
        "base.x.attrs",
    ),
}


@pytest.mark.parametrize("kind", SHARED_INDEXES)
def test_change_to_a_shared_index_reaches_every_holder(project, kind):
    base, derivation, change, expression = SHARED_INDEXES[kind]
    start, show = [base, f"derived = {derivation}"], f"print({expression})"
    project.run([base, f"import copy\nderived = copy.deepcopy({derivation})", change.format("km")])
    project.run(start)
    assert "km" in project.check([*start, change.format("km"), show], executed=[3, 4]).texts[3]
    project.check([*start, change.format("km"), show + ";"], executed=[4])
    project.check([*start, f"{change.format('m')}\n{show}"], executed=[3])


def test_group_that_cannot_be_serialized_together_is_rebuilt(project):
    base = "import numpy as np\nnames = np.array(['a', 'b'], 'T')\nlast = names[1:]"
    project.run([base])
    project.check([base, "names[1] = 'c'\nprint(last)"])


def test_reading_many_series_visits_each_index_a_bounded_number_of_times():
    namespace, indexes = {}, SharedIndexes()
    stations = [pd.Series([index]) for index in range(200)]
    description = describe_value(stations, namespace)
    record = CellRecord(b"", groups=[Group({"stations": description.variable}, b"", b"")])
    state = State().apply_record(record, mock.Mock())
    indexes.add_variable(state.bindings["stations"], "stations", description.indexes)
    with mock.patch.object(indexes, "iterate_indexes", wraps=indexes.iterate_indexes) as iterate_indexes:
        indexes.complete_block_references(state, ["stations"])
    assert 0 < iterate_indexes.call_count < 5
