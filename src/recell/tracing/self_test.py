"""The program that tests what the reducers and hooks rely on in a release of a core library.

Usage: python -m recell.tracing.self_test PACKAGE VERSION. Its last line says what failed, or is empty.
A new setting needs no test, because the watch sees every change to an audited package but its known caches.
"""

import contextlib
import importlib
import sys
import tempfile
from typing import Any, NamedTuple

from recell.fingerprint.values import deserialize, hash_value, serialize
from recell.libraries import core
from recell.libraries.option_stores import OPTION_STORES
from recell.tracing.tracer import install_hooks


class Sample(NamedTuple):
    """Python expressions. `value` differs with `n`, and so does the `observation` of its result `v`."""

    value: str
    observation: str


_DATASET = "m.Dataset({'a': ('x', [1.0, 2.0], {'units': n})}, {'x': [3, 4]})"
# `m` is the module. Each sample has a type that a reducer of recell takes apart.
SAMPLES = {
    "cftime": [Sample("m.Datetime360Day(2000, 2, 28 + n)", "v.isoformat(), v.calendar")],
    "dask.array": [Sample("m.arange(4, chunks=2) * n", "v.compute(scheduler='sync').tolist(), v.chunks")],
    "fsspec": [Sample("m.filesystem('file', auto_mkdir=n == 1)", "v.auto_mkdir")],
    "h5netcdf": [],
    "h5py": [Sample("m.string_dtype(length=n)", "m.check_string_dtype(v)")],
    "matplotlib.figure": [
        Sample("m.Figure().subplots().plot([0, n])[0]", "list(v.get_ydata()), v.axes.lines[0] is v")
    ],
    "netCDF4": [],
    "numcodecs": [Sample("m.Zlib(n)", "v.get_config()")],
    "numpy": [
        Sample("m.arange(6.0).reshape(2, 3).T * n", "v.tolist(), v.dtype, v.flags.f_contiguous"),
        Sample("(a := m.arange(4), a[n:])", "m.shares_memory(*v), v[1].tolist()"),
        Sample("m.ma.array([1, 2], mask=[0, 1], fill_value=n)", "v.filled().tolist()"),
        Sample("m.array([(n, 'a')], 'M8[D], U1')", "v.tolist(), v.dtype"),
        Sample("m.random.default_rng(n)", "v.bit_generator.state, v.bit_generator.seed_seq.entropy"),
        Sample("m.float32(n)", "v, type(v)"),
    ],
    "pandas": [
        Sample("m.DataFrame({'a': [1.5, n], 'b': ['x', None]})", "v.to_csv(), v.dtypes.tolist()"),
        Sample("m.Series(1, m.date_range('2000', periods=2, freq=f'{n}D'))", "v.to_csv(), v.index.freqstr"),
        Sample("m.Categorical(['a'], ['a', 'b'], ordered=n == 1)", "list(v.categories), v.ordered"),
        Sample("m.MultiIndex.from_product([[1, 2], [n]])", "v.tolist(), v.get_loc((2, v[0][1]))"),
    ],
    "pyarrow": [Sample("m.table({'a': [n, None]}).slice(0, 1)", "v.to_pydict(), str(v.schema)")],
    "scipy.sparse": [Sample("m.csr_array([[0, n]])", "v.toarray().tolist(), v.format, v.has_sorted_indices")],
    "xarray": [
        Sample(_DATASET, "v.to_dict(), v.sel(x=4).a.item()"),
        Sample(f"{_DATASET}.a.expand_dims(y=[0]).stack(z=['x', 'y'])", "v.unstack().to_dict()"),
    ],
    "zarr": [Sample("m.full(2, n, store=f'{n}.zarr', overwrite=True)", "v[:].tolist(), v.chunks")],
}
# A statement that changes an option through the public interface.
OPTION_CHANGES = {
    "dask": "m.config.set({'array.chunk-size': '3MiB'})",
    "fsspec": "m.config.conf['self-test'] = {'option': 1}",
    "matplotlib": "m.rc('lines', linewidth=3.25)",
    "numpy": "m.set_printoptions(precision=3)",
    "pandas": "m.set_option('display.precision', 3)",
    "xarray": "m.set_options(display_width=33)",
}


def find_failure(package: str) -> str:
    """Return what recell relies on in vain in the installed `package`, or "". This changes its options."""
    (module_name,) = (name for name in SAMPLES if name.partition(".")[0] == package)
    subject = f"import {module_name}"
    try:
        module = importlib.import_module(module_name)
        for sample in SAMPLES[module_name]:
            subject = sample.value
            _check_sample(module, sample)
        if subject := OPTION_CHANGES.get(package, ""):
            _check_options(package, subject)
    except Exception as error:
        return f"`{subject}`: {type(error).__name__}: {error}"
    return core.missing_targets.get(package, "")


def _check_sample(module: object, sample: Sample) -> None:
    def observe(value: object) -> str:
        return repr(eval(sample.observation, {"m": module, "v": value}))

    value, other_value = (eval(sample.value, {"m": module, "n": number}) for number in (1, 2))
    digest, copy = hash_value(value), deserialize(list(map(bytearray, serialize(value).frames)))
    _require(digest != hash_value(other_value), "different values have one digest")
    _require(digest == hash_value(copy), "a loaded copy has another digest")
    _require(observe(copy) == observe(value) != observe(other_value), "a loaded copy behaves differently")


def _check_options(package: str, statement: str) -> None:
    store, module = OPTION_STORES[package], importlib.import_module(package)
    options = store.read_options()
    exec(statement, {"m": module})
    changed: dict[str, Any] = {
        k: v for k, v in store.read_options().items() if repr(options.get(k)) != repr(v)
    }
    _require(bool(changed), "the changed option is not found")
    for key in changed:
        store.write_option(sys.modules[store.module_name], key, options.get(key))
    _require(repr(store.read_options()) == repr(options), "the option cannot be restored")


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise AssertionError(message)


def main(package: str, version: str) -> None:
    install_hooks()
    core.set_self_test(lambda package, version: "")
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        failure = find_failure(package)
    if (own_version := core.find_version(package)) != version:
        sys.exit(f"a new process imports version {own_version!r}")
    print("\n" + " ".join(failure.split()))


if __name__ == "__main__":
    main(*sys.argv[1:])
