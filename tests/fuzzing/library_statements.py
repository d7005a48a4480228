"""Statements that use xarray, Dask, matplotlib, threads and an installed library with mutable state.

`x` is a DataArray in memory, `z` a chunked one, `s` a lazily opened Dataset and `c` a matplotlib Axes.
"""

LIBRARY_SOURCES = {
    "sensors": """
import functools

_gain = 1
offsets = {'values': [0]}

class Probe:
    bias = 0

def calibrate(gain):
    global _gain
    _gain = gain

def extend(offset):
    offsets['values'].append(offset)

def adjust(bias):
    Probe.bias = bias

def measure(x):
    return x * _gain + sum(offsets['values']) + Probe.bias

@functools.cache
def measure_once(x):
    return [measure(x)]

@functools.cache
def read_table(path):
    with open(path) as file:
        return int(file.read())
""",
    "sensors_patch": "import sensors\n\nsensors.Probe.bias = 9\n",
}

PREAMBLE = [
    "import concurrent.futures, tempfile\n"
    "import dask, dask.bag, matplotlib.pyplot as plt, sensors, xarray as xr",
    "x0 = xr.DataArray(np.arange(6), coords={'time': np.arange(6)}, name='t', attrs={'history': []})\n"
    "x0.time.attrs['flags'] = []\nx1, x2 = x0 + 1, x0.copy()",
    "s0, s1, s2 = [xr.open_dataset(f'data/i{i}.nc') for i in range(3)]",
    "z0, z1 = [xr.open_dataset(f'data/i{i}.nc', chunks={'time': 2}).t for i in range(2)]\nz2 = x2.copy().chunk(3)",
    "c0, c1 = plt.subplots(2, figsize=(1, 1))[1]\nc2 = c0",
]

STATEMENTS = [
    "$x = $x + $n",
    "$x = ($x - $x) % 7",
    "$x = $x",
    "$x = $x.copy(deep=False)",
    "$x = $x.copy(data=$a)",
    "$x = $x.roll(time=#)",
    "$x = $x.where($x > #, 0)",
    "$x[# % 6] = $n",
    "$x += 1",
    "$x.values[0] = #",
    "$x.attrs['units'] = 'K#'",
    "$x.attrs.setdefault('history', []).append(#)",
    "$x.time.attrs['axis'] = #",
    "$x.time.attrs.setdefault('flags', []).append(#)",
    "$x.encoding['level'] = #",
    "$x.name = 'name#'",
    "$a = $x.values",
    "$n = int($x.sel(time=# % 6)) % 7",
    "$p = $x.rename('x').to_dataframe().reset_index(drop=True)",
    "xr.set_options(keep_attrs=bool(# % 2));",
    "print($x.values, $x.attrs, $x.time.attrs, $x.name)",
    "$s = xr.open_dataset('data/$i.nc')",
    "$s = xr.load_dataset('data/$i.nc')",
    "$s = $s.assign(u=$x)",
    "$s['u'] = $s.t * #",
    "$s.attrs['title'] = 'run#'",
    "$s.load();",
    "$s.close()",
    "$s.t[# % 6] = #",
    "$s.t.values[# % 6] = #",
    "$x = $s.t + 0",
    "$x = $s.t",
    "$n = int($s.t.sum()) % 11",
    "print($s.t.values, list($s.data_vars), $s.attrs)",
    "$z = xr.open_dataset('data/$i.nc', chunks={'time': 3}).t",
    "$z = xr.open_mfdataset('data/*.nc', combine='nested', concat_dim='member').t.sum('member')",
    "$z = $x.copy().chunk(2)",
    "$z = ($z + $z) % 9",
    "$z = $z.where($z > $n, #)",
    "$z = $z.cumsum('time').assign_coords(time=np.arange(6)) % 5",
    "$z = $z.persist()",
    "$z = xr.apply_ufunc(lambda block, base=$n: block + base, $z, dask='parallelized')",
    "$z = $z.copy(); $z[0] = #",
    "$x = xr.apply_ufunc(lambda block: block + $n + $f(1), $z, dask='parallelized').compute()",
    "$x = xr.apply_ufunc(helpers.shift, $z, dask='parallelized').compute()",
    "$x = $z.compute().copy()",
    "$n = int($z.groupby($z.time % 2).sum().max()) % 7",
    "$n = dask.delayed($f)($n).compute() % 7",
    "$l = dask.bag.from_sequence($l).map(lambda x: (x + $n) % 5).compute()",
    "print($z.sum().values)",
    "$n = dask.delayed(lambda x: $l.append(x) or x + 1)($n).compute() % 7",
    "$n = dask.delayed(lambda x: int(np.add($a, x, out=$a)[0]))(#).compute() % 7",
    "$n = dask.delayed(lambda x: helpers.CONFIG.update(offset=x) or x)(#).compute()",
    "$n = dask.delayed(lambda x: setattr($o, 'scale', x) or x)(#).compute()",
    "print($x.assign_coords(time=xr.date_range('200#', periods=6, calendar='noleap')).idxmax().item())",
    "with tempfile.TemporaryDirectory() as scratch:\n"
    "    $z.drop_attrs().drop_encoding().to_netcdf(f'{scratch}/t.nc')\n"
    "    print(xr.load_dataarray(f'{scratch}/t.nc').values)",
    "$c = plt.subplots(figsize=(1, 1))[1]",
    "$c.plot($l);",
    "$c.set_title('title#');",
    "$x.plot(ax=$c);",
    "plt.rcParams['lines.linewidth'] = #",
    "plt.style.use(['ggplot', 'bmh'][# % 2])",
    "print([line.get_linewidth() for line in $c.lines], $c.get_title())",
    "sensors.calibrate(#)",
    "sensors.calibrate($n)",
    "sensors.extend(#)",
    "for index in range(2):\n    sensors.adjust(index + #)",
    "sensors.offsets['values'][0] = #",
    "import sensors_patch",
    "$n = sensors.measure($n) % 13",
    "$n = sensors.read_table('data/$i.txt')",
    "print(sensors.measure(1))",
    "print(sensors.measure_once(# % 2))",
    "sensors.measure_once(# % 2).append(#)",
    "sensors.measure_once.cache_clear()",
    "pd.set_option('display.precision', #)",
    "print($p / 7)",
    "np.seterr(divide=['raise', 'ignore'][# % 2]);",
    "print(np.ones(1) / 0)",
    "with concurrent.futures.ThreadPoolExecutor() as pool:\n    pool.submit($l.append, #)",
    "assert $n % 3",
    "$n = $l[2] % 7",
]
