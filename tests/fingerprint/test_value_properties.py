"""Property tests of the canonical encoding."""

import pickle

import numpy as np
from hypothesis import HealthCheck, assume, given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies

from recell.fingerprint.values import deserialize_inline, serialize, serialize_many
from recell.formats.merkle import build_tree
from tests.support.serialization import compute_digest, copy_value

property_settings = settings(deadline=None, derandomize=True, suppress_health_check=list(HealthCheck))

atoms = st.one_of(
    st.none(),
    st.booleans(),
    st.integers(),
    st.floats(allow_nan=False),
    st.text(),
    st.binary(),
    st.builds(lambda text, count: text * count, st.sampled_from(["a", b"a"]), st.integers(250, 520)),
)
keys = st.recursive(atoms, lambda items: st.lists(items).map(tuple) | st.frozensets(items), max_leaves=5)
values = st.recursive(
    keys | st.sets(keys) | st.lists(keys, min_size=12, max_size=20),
    lambda items: st.lists(items) | st.lists(items).map(tuple) | st.dictionaries(keys, items),
    max_leaves=20,
)
dtypes = numpy_strategies.scalar_dtypes() | numpy_strategies.array_dtypes(allow_subarrays=True)
arrays = numpy_strategies.arrays(dtypes, numpy_strategies.array_shapes(min_dims=0, min_side=0))


def describe_value(value):
    """Return a text that is equal exactly for indistinguishable values."""
    if isinstance(value, set | frozenset):  # A subclass may keep the order.
        return f"{type(value.copy())}({','.join(sorted(map(describe_value, value)))})"
    if isinstance(value, list | tuple | dict):
        items = value.items() if isinstance(value, dict) else value
        return f"{type(value)}({','.join(map(describe_value, items))})"
    return repr(value)


@property_settings
@given(values)
def test_value_and_digest_survive_restoration(value):
    restored = copy_value(value)
    assert describe_value(restored) == describe_value(value)
    assert compute_digest(restored) == compute_digest(value)


@property_settings
@given(keys, st.integers(1, 20))
def test_sharing_of_immutable_values_is_ignored(value, count):
    copies = [pickle.loads(pickle.dumps(value)) for _ in range(count)]
    assume(repr(copies[0]) == repr(value))  # A pickle can change the order of a frozenset.
    assert compute_digest([value] * count) == compute_digest(copies)


@property_settings
@given(st.lists(values, max_size=3))
def test_bulk_path_gives_the_same_contents(items):
    for item, result in zip(items, serialize_many(items), strict=True):
        expected = build_tree(serialize(item)).content
        if isinstance(result, bytes):
            assert result == expected
            assert describe_value(deserialize_inline([result])[0]) == describe_value(item)
        else:
            assert build_tree(result).content == expected


@property_settings
@given(arrays, st.data())
def test_array_view_survives_restoration(base, data):
    view = np.asarray(base[data.draw(numpy_strategies.basic_indices(base.shape, allow_newaxis=True))])
    view = view.transpose(data.draw(st.permutations(range(view.ndim))))
    restored = copy_value(view)
    assert (restored.dtype, restored.shape, restored.tobytes()) == (view.dtype, view.shape, view.tobytes())
    assert compute_digest(restored) == compute_digest(view)


@property_settings
@given(st.lists(numpy_strategies.basic_indices((6, 5), min_dims=1), min_size=2, max_size=4))
def test_restored_views_share_the_same_items(indices):
    base = np.arange(30).reshape(6, 5)
    views = [base[index] for index in indices]
    restored = copy_value(views)
    assert compute_digest(restored) == compute_digest(views)
    for position in range(len(views)):
        views[position] += 100
        restored[position] += 100
        assert [view.tolist() for view in restored] == [view.tolist() for view in views]


def test_bulk_path_agrees_on_atoms_around_the_inline_limit():
    for size in range(490, 530):
        test_bulk_path_gives_the_same_contents.hypothesis.inner_test([b"a" * size, "a" * size, 256**size])
