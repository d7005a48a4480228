"""Exact values are restored with their layout and sharing, and are saved without the structural check."""

import pickle
import sys

import numpy as np
import pandas as pd
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra import numpy as numpy_strategies

from recell.fingerprint import encoder as encoder_module
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.objects import encode_value
from recell.fingerprint.values import serialize
from recell.fingerprint.variables import deserialize_variables, serialize_variables
from recell.formats.errors import SerializationError
from recell.libraries.exact_types import EXACT_TYPES, NATIVE_LEAF_TYPES
from tests.fingerprint.test_value_properties import property_settings
from tests.support.serialization import copy_frames, execute_cell, hash_payload

# For each listed module or class: the module to import as `m`, a sample, and an expression of its behaviour.
SAMPLES = {
    "_io.BytesIO": ("io", "(s := m.BytesIO(b'abc'), s.read(1))[0]", "v.read()"),
    "_io.StringIO": ("io", "(s := m.StringIO('abc'), s.read(1))[0]", "v.read()"),
    "array": ("array", "m.array('h', [1, 2])", "v"),
    "builtins": ("builtins", "(i := enumerate(reversed([1, 2, 3])), next(i))[0]", "list(v)"),
    "collections": ("collections", "m.deque([1], 2), m.ChainMap({1: 2}), m.Counter('aab')", "v"),
    "datetime": ("datetime", "m.datetime(2000, 1, 1, fold=1, tzinfo=m.UTC)", "v"),
    "decimal": ("decimal", "m.Decimal('1.50'), m.Context(prec=3)", "v"),
    "fractions": ("fractions", "m.Fraction(1, 3)", "v"),
    "functools": ("functools", "m.partial(round, ndigits=1)", "v(1.26)"),
    "ipaddress": ("ipaddress", "m.ip_network('192.0.2.0/24')", "v"),
    "operator": ("operator", "m.methodcaller('split', sep='-')", "v('a-b')"),
    "os": ("os", "m.terminal_size((1, 2))", "v"),
    "pathlib": ("pathlib", "m.PureWindowsPath('a/b')", "v"),
    "random": ("random", "(r := m.Random(1), r.gauss())[0]", "v.gauss(), v.random()"),
    "re": ("re", "m.compile('a', m.I)", "v"),
    "time": ("time", "m.gmtime(0)", "v, v.tm_zone"),
    "types": ("types", "m.SimpleNamespace(a=1)", "v"),
    "typing": ("typing", "m.Literal[1]", "v"),
    "uuid": ("uuid", "m.UUID(int=1)", "v"),
    "zoneinfo": ("zoneinfo", "m.ZoneInfo('Europe/Paris')", "v"),
    "cftime": ("cftime", "m.Datetime360Day(2000, 2, 30)", "v"),
    "cycler": ("cycler", "m.cycler(color='rg')", "list(v)"),
    "dask": ("dask.array", "m.arange(6, chunks=2) * 2", "v.chunks, v.compute(scheduler='sync')"),
    "dateutil": ("dateutil.tz", "m.tzoffset('A', 60)", "v"),
    "matplotlib": ("matplotlib.colors", "m.LogNorm(1, 100)", "v(10)"),
    "mpl_toolkits": ("matplotlib.figure", "m.Figure().add_subplot(projection='3d', elev=5)", "v.get_proj()"),
    "numpy": (
        "numpy",
        "m.random.default_rng(1), m.polynomial.Chebyshev([1, 2])",
        "v[0].spawn(1)[0].random(), v[1]",
    ),
    "pandas": ("pandas", "m.offsets.CustomBusinessDay(weekmask='Mon')", "m.Timestamp(0) + v"),
    "pyarrow": ("pyarrow", "m.table({'a': [1, None]}, metadata={'k': 'v'})", "v, v.schema.metadata"),
    "pytz": ("pytz", "m.timezone('Europe/Paris')", "v"),
    "recell": ("recell.formats.arguments", "m.InputSlot(1)", "v"),
    "toolz": ("toolz", "m.compose(str, m.curry(pow)(2))", "v(3)"),
    "cytoolz": ("cytoolz", "m.compose(str, m.curry(pow)(2))", "v(3)"),
    "xarray.core": ("xarray", "m.DataArray([1.0, 2.0], dims='x').rolling(x=2)", "v.sum()"),
    "xarray.backends.file_manager": ("xarray", "m.open_dataset(path)", "v.t.values"),
    "itertools": ("itertools", "(c := m.count(5, 2), next(c))[0]", "next(v)"),
    "xml.etree.ElementTree.Element": (
        "xml.etree.ElementTree",
        "m.XML('<a b=\"1\">c<d/>e</a>')",
        "m.tostring(v)",
    ),
    "fsspec.implementations.local.LocalFileOpener": (
        "fsspec",
        "(f := m.open(path).open(), f.read(1))[0]",
        "v.read(3)",
    ),
    "fsspec.spec.AbstractBufferedFile": (
        "fsspec",
        "(f := m.spec.AbstractBufferedFile(m.filesystem('file'), path), f.read(1))[0]",
        "v.read(3)",
    ),
    "fsspec.spec.AbstractFileSystem": ("fsspec", "m.filesystem('file', auto_mkdir=True)", "v.auto_mkdir"),
    "cartopy.crs": ("cartopy.crs", "m.Robinson(20), m.Geodetic()", "v[0].transform_point(1, 2, v[1])"),
    "param.parameterized._InstancePrivate": ("holoviews", "m.Curve([1, 2], label='a')", "v.label, v.data"),
    "pydantic_core": (
        "pydantic_core",
        "m.SchemaValidator({'type': 'int', 'gt': 1})",
        "v.isinstance_python(1)",
    ),
    "pyproj": (
        "pyproj",
        "m.Transformer.from_crs(4326, 3857, always_xy=True), m.Geod(ellps='clrk66'), m.CRS(3413)",
        "v[0].transform(1, 2), v[1].inv(0, 0, 1, 2), v[2].to_wkt()",
    ),
    "rasterio.crs.CRS": ("rasterio.crs", "m.CRS.from_epsg(3413)", "v.to_epsg()"),
    "statsmodels.tsa.statespace": (
        "statsmodels.tsa.api",
        "m.ARIMA(X[:, 0], order=(1, 0, 0)).fit()",
        "v.forecast(3)",
    ),
    "scipy.spatial._ckdtree.cKDTree": ("scipy.spatial", "m.KDTree(X, boxsize=1)", "v.query(X[:3] / 2)"),
    "sklearn._loss._loss": ("sklearn._loss", "m.PinballLoss(quantile=0.2)", "v.loss(X[0], X[1])"),
    "sklearn.metrics._dist_metrics": (
        "sklearn.neighbors",
        "m.BallTree(X, metric='minkowski', p=3)",
        "v.query(X[:3] / 2)",
    ),
    "sklearn.tree._tree.Tree": (
        "sklearn.tree",
        "m.DecisionTreeRegressor().fit(X, X[:, 0])",
        "v.predict(X / 2)",
    ),
}
SAMPLES["_loss"] = SAMPLES["sklearn._loss._loss"]  # Its name in scikit-learn 1.5.
RECORD_CLASSES = """
import dataclasses
@dataclasses.dataclass
class Station:
    id: object
    name: object
@dataclasses.dataclass(frozen=True)
class Point:
    x: object
items = [Station(index, f"s{index}") for index in range(100)]
"""


def copy_variables(**variables):
    """Return restored copies of `variables`, after asserting that they have the same digest."""
    payload = serialize_variables(variables, {}).payload
    restored = deserialize_variables(copy_frames(payload), {})
    assert hash_payload(serialize_variables(restored, {}).payload) == hash_payload(payload)
    return restored


@pytest.fixture
def netcdf_path(tmp_path):
    netcdf = pytest.importorskip("netCDF4")
    with netcdf.Dataset(tmp_path / "a.nc", "w") as dataset:
        dataset.createDimension("x", 2)
        dataset.createVariable("t", "f8", "x", fill_value=2.0)[:] = [1.0, 2.0]
        dataset.createGroup("inner").createVariable("u", "i4", "x")[:] = [3, 4]
    return str(tmp_path / "a.nc")


def test_every_listed_type_has_a_sample():
    assert SAMPLES.keys() == EXACT_TYPES | NATIVE_LEAF_TYPES


@pytest.mark.optional_libraries
@pytest.mark.parametrize("entry", SAMPLES)
def test_listed_type_behaves_the_same_after_restoration(netcdf_path, entry):
    if entry == "itertools" and sys.version_info >= (3, 14):
        pytest.skip("Python 3.14 cannot pickle them, so their cells are replayed")
    module_name, expression, probe = SAMPLES[entry]
    scope = {
        "m": pytest.importorskip(module_name),
        "path": netcdf_path,
        "X": np.random.default_rng(0).random((30, 3)),
    }
    value = eval(expression, scope)
    restored = deserialize_variables(copy_frames(serialize_variables({"v": value}, {}).payload), {})
    assert repr(eval(probe, scope | restored)) == repr(eval(probe, scope | {"v": value}))


@property_settings
@given(numpy_strategies.basic_indices((9, 40, 70), min_dims=1), st.data())
def test_view_keeps_its_rounding_and_contiguity(index, data):
    view = np.random.default_rng(0).normal(288, 5, (9, 40, 70)).astype("f4")[index]
    view = view.transpose(data.draw(st.permutations(range(view.ndim))))

    def describe_behaviour(array):
        is_flat_view = np.shares_memory(array, array.reshape(-1))
        return array.tobytes(), array.sum(), array.sum(0).tobytes(), array.flags.forc, is_flat_view

    assert describe_behaviour(copy_variables(view=view)["view"]) == describe_behaviour(view)


FRAME_STEPS = [
    lambda frame: frame.assign(extra=np.float32(1.5)),
    lambda frame: frame.assign(count=3, total=4).copy(),
    lambda frame: frame.assign(label="a", kind=pd.Categorical(["u"] * len(frame))),
    lambda frame: frame.assign(time=pd.Timestamp(0), zoned=pd.Timestamp(0, tz="UTC")),
    lambda frame: frame.assign(month=pd.Period("2000-01"), optional=pd.array([1] * len(frame))),
    lambda frame: frame.iloc[::2],
    lambda frame: frame.iloc[:, ::-1],
    lambda frame: frame.copy(),
    lambda frame: pd.concat([frame, frame]),
]


@property_settings
@given(st.sampled_from("CF"), st.lists(st.sampled_from(FRAME_STEPS), max_size=5))
def test_frame_keeps_its_blocks(order, steps):
    values = np.random.default_rng(0).normal(288, 5, (3000, 4)).astype("f4", order=order)
    frame = pd.DataFrame(values, copy=False)
    for step in steps:
        frame = step(frame)

    def describe_behaviour(frame):
        blocks = [(type(block), block.shape, list(block.mgr_locs)) for block in frame._mgr.blocks]
        return blocks, frame.mean(numeric_only=True).tolist(), frame.values.flags.writeable

    assert not encode_value(frame, EncodingContext()).findings.unchecked_objects
    restored = copy_variables(frame=frame)["frame"]
    pd.testing.assert_frame_equal(restored, frame, check_exact=True)
    assert describe_behaviour(restored) == describe_behaviour(frame)


@property_settings
@given(st.sets(st.sampled_from(["rows", "column"])), st.permutations(["frame", "rows", "column"]))
@pytest.mark.filterwarnings("ignore")
def test_writes_reach_the_same_arrays_after_restoration(derived_names, written_names):
    variables = {"frame": pd.DataFrame({"a": [1.0, 2.0], "b": [3.0, 4.0]})}
    sources = {"values": "frame.values", "rows": "frame[:]", "column": "frame['a']"}
    variables |= {name: eval(sources[name], dict(variables)) for name in ("values", *sorted(derived_names))}
    restored = copy_variables(**variables)
    for index, name in enumerate(filter(variables.__contains__, written_names)):
        variables[name].iloc[0] = restored[name].iloc[0] = -1.0 - index
        assert repr(restored) == repr(variables)


def test_empty_array_makes_its_holders_aliases():
    empty = np.empty(0)
    assert id(empty) in serialize_variables({"holder": [empty]}, {}).objects


@pytest.mark.parametrize(
    "expression",
    [
        "items",
        "[items, items[70], vars(items[3])]",
        "[items[70], items]",
        "items + items[:1]",
        "items + [Station(None, 'x' * 600)]",
        "items + [Station(1.5, [])]",
        "{item.name: item for item in items}",
        "{(item.id,): item for item in items}",
        "[Point(index / 2) for index in range(100)] * 2",
    ],
)
def test_bulk_encoding_of_instances_gives_the_same_payload(monkeypatch, expression):
    value = eval(expression, execute_cell(RECORD_CLASSES))
    frames = serialize(value).frames
    monkeypatch.setattr(encoder_module, "MIN_RECORD_COUNT", 10**9)
    assert frames == serialize(value).frames


@pytest.mark.parametrize("expression", ["items[70]", "vars(items[70])"])
def test_part_of_a_long_list_of_instances_is_an_alias(expression):
    part = eval(expression, namespace := execute_cell(RECORD_CLASSES))
    assert id(part) in serialize_variables({"items": namespace["items"]}, namespace).objects


def test_read_only_netcdf_handle_is_opened_again(netcdf_path):
    with pytest.importorskip("netCDF4").Dataset(netcdf_path) as dataset:
        dataset["t"].set_auto_mask(False)
        restored = copy_variables(dataset=dataset, inner=dataset["inner/u"])
    assert restored["dataset"]["t"][:].tolist() == [1.0, 2.0]
    assert restored["inner"] is restored["dataset"]["inner/u"]
    restored["dataset"].close()


def test_read_only_hdf5_handle_is_opened_again(netcdf_path):
    with pytest.importorskip("h5py").File(netcdf_path) as file:
        restored = copy_variables(file=file, inner=file["inner/u"])
    assert restored["inner"][:].tolist() == [3, 4]
    restored["file"].close()
    assert not restored["inner"]


@pytest.mark.parametrize(("module_name", "class_name"), [("netCDF4", "Dataset"), ("h5py", "File")])
def test_writable_handle_is_refused_until_it_is_closed(netcdf_path, module_name, class_name):
    handle = getattr(pytest.importorskip(module_name), class_name)(netcdf_path, "r+")
    with handle, pytest.raises(SerializationError, match="writable"):
        copy_variables(handle=handle)
    restored = copy_variables(handle=handle)["handle"]
    if module_name == "netCDF4":
        assert not restored.isopen() and list(restored.variables) == ["t"]
        assert (restored["inner/u"].dtype, restored["inner/u"].ndim) == ("i4", 1)
    else:
        assert repr(restored) == repr(handle)


@pytest.mark.optional_libraries
def test_saving_geometries_does_not_change_their_own_pickle():
    geopandas, shapely = pytest.importorskip("geopandas"), pytest.importorskip("shapely")
    series = geopandas.GeoSeries([shapely.box(0, 0, 1, 1).exterior])
    assert copy_variables(series=series)["series"][0].geom_type == "LinearRing"
    assert b"from_shapely" not in pickle.dumps(series)
