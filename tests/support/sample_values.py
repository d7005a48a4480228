"""Source code of sample values. All are distinguishable, so all must have different digests."""

PRELUDE = """
import abc, array, collections, dataclasses, datetime, decimal, enum, fractions, functools, io, pathlib
import os, random, re, sys, typing, uuid, logging, operator
import cftime, numpy as np, pandas as pd, pyarrow as pa, scipy.sparse, scipy.special, xarray as xr

SCALE = 3
T = typing.TypeVar("T")

@dataclasses.dataclass(frozen=True)
class Point:
    x: float
    tags: tuple = dataclasses.field(default_factory=tuple)
    unit: typing.ClassVar[str] = "m"
    def scale(self):
        return self.x * SCALE * WEIGHTS[Point(1)]

WEIGHTS = {Point(1): 2}

@dataclasses.dataclass(slots=True)
class Slotted:
    x: "int | None"
    y: typing.Optional["Slotted"] = None

class Season(enum.Enum):
    WINTER = 1
    SUMMER = 2
    COLD = 1
    def describe(self):
        return self.name.lower()

class Mode(enum.IntFlag):
    READ = 1
    WRITE = 2

class Unit(enum.StrEnum):
    KELVIN = enum.auto()

class Pair(typing.NamedTuple):
    left: int
    right: int = 0

class Options(typing.TypedDict):
    size: int

class Shape(abc.ABC, typing.Generic[T]):
    subclasses = []
    def __init_subclass__(cls, *, label, **options):
        super().__init_subclass__(**options)
        Shape.subclasses.append(label)
    @abc.abstractmethod
    def compute_area(self): ...

class Square(Shape[int], label="square"):
    def __init__(self, side):
        super().__init__()
        self.side = side
    def compute_area(self):
        return self.side ** 2
    @functools.cached_property
    def perimeter(self):
        return 4 * self.side
    @property
    def width(self):
        return self.side
    @classmethod
    def create_unit(cls):
        return cls(1)

class Sized(typing.Protocol):
    def get_size(self) -> int: ...

class StationError(Exception):
    def __init__(self, station, year):
        super().__init__(f"{station} {year}")
        self.year = year

class BoundCall(functools.partial):
    pass

class Stations(collections.deque):
    pass

class Codes(set):
    pass

class Table(collections.OrderedDict):
    pass

class Readings(array.array):
    pass

class Buffer(io.BytesIO):
    pass

class Tagged(np.ndarray):
    pass

def create_tagged(unit):
    array = np.arange(3).view(Tagged)
    array.unit = unit
    return array

def create_counter(count):
    def increment():
        nonlocal count
        count += 1
        return count
    return increment

@functools.lru_cache(maxsize=8)
def compute_fibonacci(n):
    return n if n in {0, 1} else compute_fibonacci(n - 1) + compute_fibonacci(n - 2)

@functools.singledispatch
def describe_value(value):
    return value in {"a", "b", "c", ...}

@describe_value.register
def _(value: int):
    return 1j

def create_cycle():
    items = []
    items.append((items, {"self": items}))
    return items

def fit_model(name):
    import sklearn.ensemble, sklearn.linear_model, sklearn.pipeline, sklearn.preprocessing
    model = {
        "forest": sklearn.ensemble.RandomForestRegressor(3, random_state=0),
        "ridge": sklearn.linear_model.Ridge(),
    }[name]
    features = np.random.default_rng(0).random((30, 3))
    pipeline = sklearn.pipeline.make_pipeline(sklearn.preprocessing.StandardScaler(), model)
    return pipeline.fit(features, features[:, 0])

def create_figure(values):
    from matplotlib.figure import Figure
    figure = Figure()
    figure.subplots(1, 2, sharex=True)[0].plot(values)
    return figure
"""

EXPRESSIONS = """
None
True
1
1.0
0.0
-0.0
float("nan")
2**80
-2**80
"1"
b"1"
"\\ud800"
bytearray(b"1")
memoryview(b"1")
["x" * 600, "x" * 600, ("y" * 300, "z" * 300), ("y" * 300, "z" * 300)]
[1]
(1,)
{1}
frozenset({1})
{"a", "b", "c", 1, None, ("d", 2), frozenset({"e", "f"})}
{"a": 1, "b": 2}
{"b": 2, "a": 1}
{"a": 1}.keys()
{str(index): (index, "a") for index in range(2000)}
list(range(2000))
collections.OrderedDict(a=1, b=2)
collections.defaultdict(lambda: SCALE, a=1)
collections.deque([1], 3)
collections.Counter("abca")
collections.namedtuple("Row", "a b")(1, 2)
(1j, range(3), slice(1, None), ..., NotImplemented, type(None), int | str, list[int])
datetime.datetime(2000, 1, 1)
datetime.datetime(2000, 1, 1, fold=1)
datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)
decimal.Decimal("1.0")
decimal.Decimal("1.00")
(fractions.Fraction(1, 3), pathlib.Path("a/b"), uuid.UUID(int=1), io.BytesIO(b"a"))
re.compile("a+")
re.compile("a+", re.I)
(os.environ, sys.path, logging.getLogger("a"), random.random, random.randint, np.random.rand, re.I | re.M)
(dataclasses.MISSING, np._NoValue, pd.NA, pd.NaT, np.ma.masked, object())
(np.add, scipy.special.erf, np.mean, np.add.reduce, str.upper, dict.fromkeys, pd.DataFrame.from_dict)
random.Random(1)
create_cycle()
Point(1.5)
{Point(1), Point(2), Point(3)}
Point(1.5).scale
Slotted(1, Slotted(2))
Season.WINTER
{Season.SUMMER, Season.WINTER}
Mode.READ | Mode.WRITE
Unit.KELVIN
Pair(1)
Options
Sized
Square(2)
StationError("a", 2000)
FileNotFoundError(2, "missing", "a.nc")
create_counter(0)
create_counter(1)
compute_fibonacci
describe_value
functools.partial(create_counter, count=2)
functools.partial(np.roll, shift=2)
functools.update_wrapper(functools.partial(np.roll, shift=2), np.roll, ["__name__"], [])
BoundCall(np.roll, shift=2)
{"smooth": [functools.partial(functools.partial(np.roll, axis=0), shift=2)]}
operator.methodcaller("mean", axis=0)
np.vectorize(abs)
io.StringIO("a")
Stations(["a"])
Codes({1})
Table(a=1)
Readings("d", [1.0])
Buffer(b"a")
np.zeros(4)
np.zeros(4, "i8")
np.zeros((2, 2))
np.zeros((2, 2), order="F")
np.zeros(4, ">f8")
np.zeros((0, 3))
np.array(1.0)
np.float64(1)
np.longdouble(1)
np.str_("1")
np.datetime64("2000-01-01")
np.arange(10000.0)[::-2]
np.arange(24).reshape(2, 3, 4).transpose(1, 0, 2)[:, :, ::2]
np.broadcast_to(np.arange(3), (10**9, 3))
np.ones(3, np.dtype([("a", "u1"), ("b", "f8", 2)], align=True))
np.ones(3, [("a", "O"), ("b", "f8")])
np.rec.array([(1, 2.0)], names="a,b")
np.array([[1], "a", None, (1, 2)], object)
np.array(["a", "bc"])
np.array(["a", "bc"], getattr(np.dtypes, "StringDType", "U3"))
np.arange(3).astype("M8[s]")
(lambda base: [base, base[2:], base[::-1]])(np.arange(1000))
[np.arange(1000), np.arange(1000)[2:], np.arange(1000)[::-1]]
np.ma.array([1, 2])
np.ma.array([1, 2], mask=[0, 1])
np.ma.array([1, 2], mask=[0, 1], fill_value=7)
np.ma.array([1, 2], mask=[0, 1], dtype="i1")
create_tagged("K")
create_tagged("C")
np.random.default_rng(1)
np.random.RandomState(1)
cftime.DatetimeNoLeap(2000, 1, 1)
cftime.Datetime360Day(2000, 1, 1)
cftime.datetime(2000, 1, 1, calendar="julian")
np.array([cftime.DatetimeNoLeap(2000, 1, 1, microsecond=999_999), cftime.DatetimeNoLeap(-70_000, 1, 2)] * 200)
np.array([cftime.DatetimeNoLeap(2000, 1, 1)] * 2)
np.array([cftime.Datetime360Day(2000, 1, 1)] * 2)
np.array([cftime.DatetimeNoLeap(2000, 1, 1), None])
np.array([cftime.datetime(2000, 1, 1, calendar=name) for name in ("julian", "noleap")])
np.array([cftime.datetime(2000, 1, 1, calendar="julian")] * 2)
pd.Timestamp("2000-01-01")
pd.Timestamp("2000-01-01", tz="Europe/Paris")
pd.DataFrame()
pd.DataFrame({"a": [1, 2]})
pd.DataFrame({"b": [1, 2]})
pd.DataFrame({"a": [1, 2]}, index=["x", "y"])
pd.DataFrame(np.arange(200.0).reshape(4, 50))
pd.DataFrame({"s": ["a", None], "c": pd.Categorical(["u", "v"]), "n": pd.array([1, None])})
pd.DataFrame({"t": pd.date_range("2000", periods=2, tz="UTC"), "u": pd.date_range("2000", periods=2)})
pd.DataFrame({"o": pd.Series(["a", "b"], dtype=object), "p": pd.period_range("2000", periods=2, freq="M")})
pd.DataFrame({"a": [1, 1], "b": ["x", "y"], "c": [1.0, 2.0]}).groupby(["a", "b"]).agg(["sum", "max"])
pd.Series([1, 2], pd.date_range("2000", periods=2), name="a")
pd.Series(["a", None, "c", "d"])[1:3]
pd.cut(pd.Series([1, 5]), 2)
pd.Series([0, 1], dtype="Sparse[int]")
pa.array([1, None, 3])[1:]
pa.table({"a": [[1], [2, 3]], "b": pa.array(["x", "y"]).dictionary_encode()})
scipy.sparse.csr_array(np.eye(3))
scipy.sparse.csc_matrix(np.eye(3))
scipy.sparse.coo_array(np.eye(3))
scipy.sparse.lil_array(np.eye(3))
scipy.sparse.dok_array(np.eye(3))
xr.DataArray([1, 2], {"x": [1, 2]})
xr.DataArray([1, 2], {"x": [1, 3]})
xr.DataArray([1, 2], {"x": [1, 2]}, attrs={"units": "K"})
xr.Dataset({"t": (("x", "y"), np.eye(2))}, {"x": ["a", "b"], "y": [1, 2]}).stack(z=["x", "y"])
xr.Dataset(coords={"time": xr.date_range("2000", periods=3, calendar="noleap", use_cftime=True)})
xr.DataTree.from_dict({"a": xr.Dataset({"t": 1})})
fit_model("forest")
fit_model("ridge")
create_figure([1, 2])
create_figure([1, 3])
""".strip().splitlines()
