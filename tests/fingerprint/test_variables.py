"""Variables that are saved separately load into one consistent namespace."""

import random

import numpy as np
import pytest

from recell.fingerprint.variables import deserialize_variables, serialize_variables
from recell.formats.errors import SerializationError
from tests.support.sample_values import EXPRESSIONS, PRELUDE
from tests.support.serialization import copy_frames, execute_cell, hash_payload


def save_variables(namespace, *names):
    return serialize_variables({name: namespace[name] for name in names}, namespace)


def restore_variables(*groups):
    namespace = execute_cell("")
    for group in groups:
        namespace.update(deserialize_variables(copy_frames(group.payload), namespace, group.sidecar))
    return namespace


def test_digest_of_each_sample_survives_restoration():
    namespace = execute_cell(PRELUDE)
    for expression in EXPRESSIONS:
        saved = save_variables(execute_cell(f"value = {expression}", namespace), "value")
        saved_again = save_variables(restore_variables(saved), "value")
        assert hash_payload(saved_again.payload) == hash_payload(saved.payload), expression


def test_function_reads_the_live_namespace():
    saved = save_variables(execute_cell("k = 1\ndef get_k(): return k"), "get_k")
    assert saved.global_names == {"k"}
    assert execute_cell("k = 2\nresult = get_k()", restore_variables(saved))["result"] == 2


@pytest.mark.parametrize("order", [1, -1])
def test_definition_loads_once_with_its_latest_attributes(order):
    namespace = execute_cell(PRELUDE + "items = [Square(1), Season.COLD, {create_counter: 1}]")
    items = save_variables(namespace, "items")
    execute_cell("Square.color = 'red'", namespace)
    definitions = [save_variables(namespace, name) for name in ("Square", "Season", "create_counter")]
    check = """
        assert type(items[0]) is Square and items[0].color == "red" and Square.subclasses == ["square"]
        assert items[1] is Season.WINTER is Season(1) and len(Season) == 2
        assert items[2][create_counter] == 1
    """
    execute_cell(check, restore_variables(*[items, *definitions][::order]))


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("a = [1]; b = {'k': a}", True),
        ("a = np.zeros(4); b = a[1:]", True),
        ("a = np.zeros(4); b = xr.DataArray(a)", True),
        ("a = pd.DataFrame({'x': [1.0]}); b = a['x'].values", True),
        ("a = create_counter(0); b = [a]", True),
        ("a = Square(1); b = vars(a)", True),
        ("a = pd.DataFrame({'x': [1.0]}); b = a.assign(y=1)", False),
        ("a = xr.DataArray([1], {'x': [1]}); b = a + 1", False),
        ("a = Slotted(1); b = Slotted(2)", False),
        ("a = [Season.WINTER, Pair(1), np, T]; b = list(a)", False),
        ("a = create_figure([1]); b = create_figure([2])", False),
    ],
)
def test_aliases_are_reported(source, expected):
    namespace = execute_cell(PRELUDE + source)
    a, b = save_variables(namespace, "a"), save_variables(namespace, "b")
    shared = [item for key, item in a.objects.items() if key in b.objects or key in b.borrowed]
    shared += [item for key, item in a.borrowed.items() if key in b.objects]
    assert bool(shared) == expected, shared


@pytest.mark.parametrize(
    ("source", "check"),
    [
        ("a = pd.DataFrame({'x': [1.0]}); b = a['x'].values", "a.loc[0, 'x'] = 2; assert b[0] == 2"),
        ("a = pd.DataFrame({'x': [1.0]}); b = a.assign(y=1)", "a.loc[0, 'x'] = 2; assert b.x[0] == 1"),
        ("a = np.ma.array([1, 2], mask=[0, 1]); b = a[:1]", "b[0] = 5; assert a[0] == 5"),
        ("a = Square(1); b = vars(a)", "a.side = 2; assert b['side'] == 2"),
        ("a = xr.DataArray([1]); b = a.attrs", "b['units'] = 'K'; assert a.units == 'K'"),
        ("a = bytearray(2); b = np.frombuffer(a, 'u1')[1:]", "b[0] = 7; assert a[1] == 7"),
        ("a = {}; b = a.keys()", "a[1] = 1; assert list(b) == [1]"),
    ],
)
def test_mutation_spreads_as_before_restoration(source, check):
    namespace = execute_cell(PRELUDE + source)
    for names in ("ab", "ba"):
        execute_cell(check, restore_variables(save_variables(namespace, *names)))
    execute_cell(check, namespace)


def test_read_only_memory_map_is_saved_as_a_reference(tmp_path):
    np.save(tmp_path / "a.npy", np.arange(100_000).reshape(100, -1))
    view = np.load(tmp_path / "a.npy", mmap_mode="r")[90:10:-2, 5:]
    saved = save_variables({"view": view}, "view")
    restored = restore_variables(saved)
    assert sum(map(len, saved.payload.frames)) < 1000
    assert np.array_equal(restored["view"], view)
    assert hash_payload(save_variables(restored, "view").payload) == hash_payload(saved.payload)


@pytest.mark.parametrize(
    "source",
    [
        "value = (x for x in 'a')",
        "value = open(path, 'w')",
        "import numpy; value = numpy.memmap(path, mode='w+', shape=1)",
        "import tempfile; value = tempfile.TemporaryDirectory()",
        "value = globals()",
        "class A:\n def __reduce__(self): return int, ('x',)\nvalue = A(); value.rows = (i for i in '')",
    ],
)
def test_value_that_cannot_be_restored_is_refused(tmp_path, source):
    namespace = execute_cell(f"path = {str(tmp_path / 'file')!r}\n{source}")
    with pytest.raises(SerializationError):
        save_variables(namespace, "value")


@pytest.mark.parametrize("seed", range(30))
def test_restored_set_orders_later_items_as_the_original(seed):
    generator = random.Random(seed)
    original = set(generator.sample(range(10_000), generator.choice([0, 3, 6, 50, 2000])))
    for item in generator.sample(sorted(original), generator.randint(0, len(original))):
        original.discard(item) if seed % 2 else original.pop()
    payload = serialize_variables({"items": original}, {}).payload
    restored = deserialize_variables(copy_frames(payload), {})["items"]
    assert type(restored) is set
    assert serialize_variables({"items": restored}, {}).payload.frames == payload.frames
    for item in generator.sample(range(10_000), 40):
        original.add(item), restored.add(item)
        assert list(restored) == list(original)
    assert [restored.pop() for _ in range(30)] == [original.pop() for _ in range(30)]
