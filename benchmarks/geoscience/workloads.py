"""The notebooks of the geoscience benchmark."""

from dataclasses import dataclass

ANSWER_PREFIX = "ANSWER "


@dataclass(frozen=True)
class Workload:
    """`upstream` defines `intermediate`, and `analysis` computes `result` from it and `threshold`.

    If `upstream` writes files instead, `reopen` defines `intermediate` from them.
    `thresholds` has the value of the first run, followed by one value per edit.
    """

    dataset: str
    upstream: tuple[str, ...]
    analysis: str
    thresholds: tuple[float, ...]
    imports: str = ""
    reopen: str = ""
    analysis_reads_input: bool = False


COUNT_BY_LATITUDE = (
    'result = (intermediate > threshold).sum([name for name in intermediate.dims if name != "lat"])'
)
TIME_SERIES_CHUNKS = "chunk(time=-1, lat=2, lon=360 // chunk_divisor)"
CELSIUS = 'celsius = (source.tasmax - 273.15).drop_encoding().to_dataset(name="tasmax")'
REOPEN_ZARR = 'intermediate = xr.open_zarr("output.zarr").tasmax'

WORKLOADS = {
    "xclim_heat_wave": Workload(
        "daily_netcdf",
        (
            "baseline = source.tasmax.isel(time=source.time.dt.year < 2001)\n"
            "intermediate = percentile_doy(baseline, window=5, per=90).sel(percentiles=90)",
        ),
        "spell_days = xclim.atmos.warm_spell_duration_index(source.tasmax, intermediate, window=threshold)\n"
        'result = xr.merge([spell_days]).to_dataarray().sum(["time", "lon"])',
        (6, 5, 4),
        imports="import xclim\nfrom xclim.core.calendar import percentile_doy",
        analysis_reads_input=True,
    ),
    "day_of_year_quantile": Workload(
        "daily_netcdf",
        (
            "baseline = source.tasmax.isel(time=source.time.dt.year < 2001).chunk(time=-1, lat=4)\n"
            "windows = baseline.rolling(time=5, center=True).construct(\n"
            '    "window", sliding_window_view_kwargs={"automatic_rechunk": False}\n).chunk(time=-1)',
            'intermediate = windows.groupby("time.dayofyear").quantile(0.9, dim=["time", "window"])',
        ),
        'excess = source.tasmax.groupby("time.dayofyear") - intermediate\n'
        'result = (excess > threshold).sum(["time", "lon"])',
        (0.0, 0.5, 1.0),
        analysis_reads_input=True,
    ),
    "anomaly_mean": Workload(
        "daily_netcdf",
        ('intermediate = source.tasmax.groupby("time.dayofyear").mean()',),
        'anomaly = source.tasmax.groupby("time.dayofyear") - intermediate\n'
        'result = anomaly.where(anomaly > threshold).mean(["time", "lon"])',
        (2.0, 3.0, 4.0),
        analysis_reads_input=True,
    ),
    "cloud_optimize": Workload(
        "daily_netcdf",
        (f'source.drop_encoding().{TIME_SERIES_CHUNKS}.to_zarr("output.zarr", mode="w");',),
        COUNT_BY_LATITUDE,
        (300.0, 301.0, 302.0),
        reopen=REOPEN_ZARR,
    ),
    "climatology": Workload(
        "daily_zarr",
        (
            f"series = source.tasmax.{TIME_SERIES_CHUNKS}\n"
            "series = series.assign_coords(year=series.time.dt.year, day=series.time.dt.dayofyear)\n"
            'calendar = series.set_index(time=["year", "day"]).unstack("time")',
            'weights = xr.DataArray(np.hanning(9)[1:-1].astype("f4"), dims="offset")\n'
            'padded = calendar.pad(day=3, mode="wrap").chunk(year=-1, day=-1)\n'
            'windows = padded.rolling(day=7, center=True).construct("offset")\n'
            'intermediate = windows.weighted(weights).mean(["offset", "year"]).isel(day=slice(3, -3))',
        ),
        COUNT_BY_LATITUDE,
        (295.0, 296.0, 297.0),
    ),
    "rolling_mean": Workload(
        "daily_zarr",
        ("intermediate = source.tasmax.rolling(time=15, center=True).mean()",),
        COUNT_BY_LATITUDE,
        (298.0, 299.0, 300.0),
    ),
    "rechunk": Workload(
        "daily_zarr",
        (f"series = source.tasmax.{TIME_SERIES_CHUNKS}", 'intermediate = series - series.mean("time")'),
        COUNT_BY_LATITUDE,
        (5.0, 6.0, 7.0),
    ),
    "spectrum": Workload(
        "daily_zarr",
        (
            'waves = source.tasmax - source.tasmax.mean("lon")',
            "amplitude = abs(dask.array.fft.rfft(waves.data, axis=2)) / 180\n"
            'intermediate = xr.DataArray(amplitude, dims=["time", "lat", "wavenumber"])',
        ),
        COUNT_BY_LATITUDE,
        (0.4, 0.5, 0.6),
    ),
    "regrid": Workload(
        "daily_zarr",
        (
            "intermediate = source.tasmax.interp(\n"
            "    lat=np.linspace(-88, 88, 120), lon=np.linspace(0.25, 358.75, 240)\n)",
        ),
        COUNT_BY_LATITUDE,
        (300.0, 301.0, 302.0),
    ),
    "zonal_average": Workload(
        "daily_zarr",
        (
            "rows, columns = np.indices((200, 360))\n"
            "labels = rows // 4 * 60 + (columns + rows) % 360 // 6\n"
            'districts = xr.DataArray(labels, dims=["lat", "lon"], name="district").chunk()',
            "intermediate = flox.xarray.xarray_reduce(\n"
            '    source.tasmax, districts, func="mean", expected_groups=np.arange(3000)\n)',
        ),
        'result = (intermediate > threshold).sum("time").coarsen(district=30).sum()',
        (298.0, 299.0, 300.0),
        imports="import flox.xarray",
    ),
    "map_overlap": Workload(
        "daily_zarr",
        (
            "smoothed = source.tasmax.data.map_overlap(\n"
            '    scipy.ndimage.gaussian_filter, depth={0: 6}, boundary="none", sigma=1.5, dtype="f4"\n)\n'
            "intermediate = source.tasmax.copy(data=smoothed)",
        ),
        COUNT_BY_LATITUDE,
        (298.0, 299.0, 300.0),
        imports="import scipy.ndimage",
    ),
    "many_chunks": Workload(
        "daily_zarr",
        (
            "tiles = source.tasmax.chunk(lat=20, lon=360 // chunk_divisor)",
            'intermediate = abs(tiles.diff("time"))',
        ),
        COUNT_BY_LATITUDE,
        (3.0, 4.0, 5.0),
    ),
    "to_netcdf": Workload(
        "daily_zarr",
        (CELSIUS, 'celsius.to_netcdf("output.nc")'),
        COUNT_BY_LATITUDE,
        (27.0, 28.0, 29.0),
        reopen='intermediate = xr.open_dataset("output.nc", chunks={"time": 146}).tasmax',
    ),
    "save_mfdataset": Workload(
        "daily_zarr",
        (
            CELSIUS + "\ncelsius.tasmax.encoding.update(zlib=True, complevel=1, chunksizes=(1, 200, 360))",
            "years = np.unique(celsius.time.dt.year).tolist()\n"
            "xr.save_mfdataset(\n"
            '    [celsius.sel(time=str(year)) for year in years], [f"output-{year}.nc" for year in years]\n)',
        ),
        COUNT_BY_LATITUDE,
        (27.0, 28.0, 29.0),
        reopen='intermediate = xr.open_mfdataset("output-*.nc", chunks={"time": 122}).tasmax',
    ),
    "to_zarr_region": Workload(
        "daily_zarr",
        (
            CELSIUS,
            'celsius.to_zarr("output.zarr", mode="w", compute=False)\n'
            'step = 20 * chunk_divisor * celsius.chunksizes["time"][0]\n'
            'for start in range(0, celsius.sizes["time"], step):\n'
            '    celsius.isel(time=slice(start, start + step)).to_zarr("output.zarr", region="auto")',
        ),
        COUNT_BY_LATITUDE,
        (27.0, 28.0, 29.0),
        reopen=REOPEN_ZARR,
    ),
    "to_zarr_append": Workload(
        "daily_zarr",
        (
            CELSIUS,
            'celsius.isel(time=slice(0, 1461)).to_zarr("output.zarr", mode="w")\n'
            'for start in range(1461, celsius.sizes["time"], 1461):\n'
            "    period = celsius.isel(time=slice(start, start + 1461))\n"
            '    period.to_zarr("output.zarr", append_dim="time", align_chunks=True)',
        ),
        COUNT_BY_LATITUDE,
        (27.0, 28.0, 29.0),
        reopen=REOPEN_ZARR,
    ),
    "circulation": Workload(
        "winds_zarr",
        (
            'eddies = source - source.mean("lon")\n'
            'momentum_flux = (eddies.u * eddies.v).mean("lon")\n'
            'heat_flux = (eddies.v * eddies.t).mean("lon")',
            'intermediate = np.hypot(momentum_flux, heat_flux).resample(time="D").mean()',
        ),
        COUNT_BY_LATITUDE,
        (0.6, 0.7, 0.8),
    ),
    "quadratic_means": Workload(
        "winds_zarr",
        (
            'products = xr.Dataset({"uu": source.u**2, "vv": source.v**2, "uv": source.u * source.v})',
            'moments = products.mean("time")\nintermediate = moments.uv / np.sqrt(moments.uu * moments.vv)',
        ),
        COUNT_BY_LATITUDE,
        (0.02, 0.04, 0.06),
    ),
    "vorticity": Workload(
        "winds_zarr",
        (
            'spacing = (111e3 * np.cos(np.deg2rad(source.lat))).astype("f4")\n'
            'wrapped = source.v.drop_vars("lon").pad(lon=(0, 1), mode="wrap").chunk(lon=-1)',
            'intermediate = wrapped.diff("lon") / spacing - source.u.differentiate("lat") / 111e3',
        ),
        COUNT_BY_LATITUDE,
        (5e-5, 6e-5, 7e-5),
    ),
    "satellite_filter": Workload(
        "satellite_zarr",
        (
            'clear = source[["nir", "swir"]].astype("f4").where(source.cloud < 60)\n'
            "moisture = (clear.nir - clear.swir) / (clear.nir + clear.swir)",
            'intermediate = moisture.groupby("time.month").mean()',
        ),
        'result = (intermediate > threshold).sum(["y", "x"])',
        (0.2, 0.22, 0.24),
    ),
}

OPEN_SOURCES = {
    "daily_netcdf": 'source = xr.open_mfdataset("../input/*.nc", chunks={"time": -(-366 // chunk_divisor)})',
    "daily_zarr": 'source = xr.open_zarr("../input")',
    "winds_zarr": 'source = xr.open_zarr("../input")',
    "satellite_zarr": 'source = xr.open_zarr("../input")',
}
COMMON_IMPORTS = "import json\nimport dask.array\nimport numpy as np\nimport xarray as xr"
CREATE_CLIENT = "from distributed import Client\nclient = Client()"
PRINT_ANSWER = f'print("{ANSWER_PREFIX}" + json.dumps(result.values.ravel().tolist()))'
# `interp` declares float32 and computes float64, which a store of the declared type would round.
SAVE_INTERMEDIATE = """first_block = intermediate.data.blocks[(0,) * intermediate.ndim].compute()
intermediate = intermediate.astype(first_block.dtype)
uniform_chunks = {name: max(sizes) for name, sizes in intermediate.chunksizes.items()}
intermediate.drop_encoding().chunk(uniform_chunks).to_dataset(name="saved").to_zarr("saved.zarr", mode="w")"""
OPEN_INTERMEDIATE = 'intermediate = xr.open_zarr("saved.zarr").saved'
WARM_UP = """import time, flox, netCDF4, scipy.interpolate, zarr
def load_libraries(index):
    time.sleep(0.3)
    xr.backends.list_engines()
    return len([dask.array, flox, netCDF4, scipy.interpolate, zarr, {extra_module}])
result = xr.DataArray(client.gather(client.map(load_libraries, range({task_count}), pure=False)))"""


def build_cells(
    workload: Workload, threshold: float, chunk_divisor: int, variant: str = "plain"
) -> list[str]:
    """Return cell sources. `variant` "save" writes the intermediate to Zarr, and "reuse" only reads it."""
    cells = [f"{COMMON_IMPORTS}\n{workload.imports}\n{CREATE_CLIENT}\nchunk_divisor = {chunk_divisor}"]
    if variant != "reuse" or workload.analysis_reads_input:
        cells.append(OPEN_SOURCES[workload.dataset])
    if variant != "reuse":
        cells += workload.upstream
    if workload.reopen:
        cells.append(workload.reopen)
    elif variant != "plain":
        cells += [SAVE_INTERMEDIATE, OPEN_INTERMEDIATE] if variant == "save" else [OPEN_INTERMEDIATE]
    return [*cells, f"threshold = {threshold}", f"{workload.analysis}\n{PRINT_ANSWER}"]
