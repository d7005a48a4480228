"""Bookkeeping that code cannot observe does not change a digest."""

import shutil

import pytest
import xarray as xr

from recell.fingerprint import files
from recell.fingerprint.values import deserialize, serialize
from recell.formats.errors import SerializationError
from recell.formats.file_content import hash_file
from tests.support.sample_values import PRELUDE
from tests.support.serialization import compute_digest, copy_frames, copy_value, execute_cell


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("np.arange(10)[2:5]", "np.array([2, 3, 4])"),
        ("np.arange(6).reshape(3, 2)[:, 0]", "np.array([0, 2, 4])"),
        ("[datetime.date(2000, 1, 1)] * 2", "[datetime.date(2000, 1, 1) for _ in range(2)]"),
        ("[Point(5), Pair(1)] * 2", "[Point(5), Pair(1), Point(5), Pair(1)]"),
        ("pd.DataFrame({'a': [1., 1.], 'b': 1})", "pd.DataFrame({'a': [1., 1.]}).assign(b=1)"),
        ("pd.Series(['a', 'bb', 'c'])[1:].reset_index(drop=True)", "pd.Series(['bb', 'c'])"),
        ("pd.Series(['a', None]).dropna().reset_index(drop=True)", "pd.Series(['a'])"),
        ("pa.chunked_array([[1], [2, 3]])", "pa.chunked_array([[0, 1, 2, 3]])[1:]"),
        ("xr.DataArray([1], attrs={})", "xr.DataArray([1])"),
    ],
)
def test_equal_values_have_equal_digests(first, second):
    namespace = execute_cell(PRELUDE)
    assert compute_digest(eval(first, namespace)) == compute_digest(eval(second, namespace))


@pytest.mark.parametrize(
    ("expression", "use"),
    [
        (
            "xr.Dataset({'t': ('x', [1])}, {'x': [5]})",
            "value.attrs, value.t.encoding, value.sel(x=5), value.x.attrs",
        ),
        (
            "xr.DataArray([1, 2], {'t': pd.date_range('2000', periods=2)})",
            "value[1], value.groupby('t.month').mean()",
        ),
        (
            "pd.DataFrame({'a': [1], 'b': ['x']}, ['i'])",
            "value.describe(), value.loc['i'], value.b.str.len()",
        ),
        ("pd.Series([1], pd.MultiIndex.from_tuples([(1, 'a')]))", "value.loc[1], value.unstack()"),
        ("pd.Series(pd.Categorical(['a']), pd.period_range('2000', periods=1))", "value.iloc[0], value[:1]"),
        (
            "xr.DataArray([1, 2], {'x': [0, 0]}).groupby('x')",
            "value.groups, value.sizes, value.dims, value.mean()",
        ),
        ("pd.Series([1.0, 2.0]).rolling(2)", "value.mean()"),
        ("scipy.sparse.csr_array(np.eye(2))", "value.has_canonical_format, value @ value"),
        ("np.ma.array([1.0], mask=[1])", "value.fill_value, value[:], value.sum()"),
        ("cftime.DatetimeNoLeap(2000, 1, 1)", "value.dayofyr"),
        ("Mode.READ", "Mode.READ | Mode.WRITE, ~value"),
        ("Square(1)", "Square.__annotations__, isinstance(1, Square), value.__reduce_ex__(2)"),
        ("compute_fibonacci", "value(5)"),
        ("describe_value", "value(5)"),
        ("create_counter", "[value(1)() for _ in range(1000)]"),
    ],
)
@pytest.mark.parametrize("is_restored", [False, True])
def test_reading_a_value_keeps_its_digest(expression, use, is_restored):
    namespace = execute_cell(f"{PRELUDE}\nvalue = {expression}")
    expected = compute_digest(namespace["value"])
    if is_restored:
        namespace["value"] = copy_value(namespace["value"])
    exec(f"repr(value), {use}", namespace)
    assert compute_digest(namespace["value"]) == expected


class DirectoryResolver:
    def __init__(self, directory):
        self.prefix = f"{directory}/"

    def get_logical_path(self, path):
        return path.removeprefix(self.prefix)

    def get_absolute_path(self, logical_path, is_retained):
        return self.prefix + logical_path

    def get_file_states(self, paths):
        return list(map(hash_file, paths))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy", "zarr"])
def test_lazy_dataset_is_identified_by_relative_path_and_content(tmp_path, monkeypatch, engine):
    def write_dataset(path, value):
        dataset = xr.Dataset({"t": ("x", [value, 2.0])}, {"x": [1, 2]})
        dataset.to_zarr(path) if engine == "zarr" else dataset.to_netcdf(path, engine=engine)

    def open_dataset(site):
        monkeypatch.setattr(files, "_resolver", DirectoryResolver(tmp_path / site))
        return xr.open_dataset(tmp_path / site / "data", engine=engine)

    (tmp_path / "author").mkdir()
    write_dataset(tmp_path / "author/data", 1.0)
    shutil.copytree(tmp_path / "author", tmp_path / "partner")
    original = open_dataset("author")
    expected, frames = compute_digest(original), copy_frames(serialize(original))
    assert compute_digest(open_dataset("partner")) == expected
    shutil.rmtree(tmp_path / "author")
    restored = deserialize(frames)
    assert compute_digest(restored) == expected
    assert restored.t.values.tolist() == [1.0, 2.0]
    if engine != "zarr":
        (tmp_path / "partner/data").unlink()
        write_dataset(tmp_path / "partner/data", 5.0)
        with pytest.raises(SerializationError, match="changed or is missing"):
            deserialize(frames)


def test_deep_value_is_hashed_completely_or_refused():
    def nest(value, depth):
        for _ in range(depth):
            value = [value]
        return value

    assert compute_digest(copy_value(nest(1, 3000))) == compute_digest(nest(1, 3000))
    assert compute_digest(nest(1, 3000)) != compute_digest(nest(2, 3000))
    with pytest.raises(SerializationError, match="nesting exceeds"):
        serialize(nest(1, 100_000))
