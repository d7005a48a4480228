"""Graphs whose locks, identities or temporary files differ from threaded Dask's still give its values."""

CELLS = [
    "import concurrent.futures, os, dask.array, dask.bag, numpy",
    "print(dask.array.from_array(numpy.arange(4), chunks=2, lock=dask.utils.SerializableLock()).compute())",
    "items = dask.bag.from_sequence([numpy.arange(4), numpy.arange(5)], npartitions=1)\n"
    "print(items.repartition(2).compute())",
    "item = dask.delayed(abs)(-1)\nprint(dask.delayed([item], traverse=False).compute()[0].compute())",
    "os.makedirs('shuffle', exist_ok=True)\n"
    "pool = concurrent.futures.ProcessPoolExecutor(1)\n"
    "with pool, dask.config.set(temporary_directory='shuffle', pool=pool):\n"
    "    groups = dask.bag.range(4, npartitions=2).groupby(bool).compute()\n"
    "print(sorted((key, sorted(values)) for key, values in groups))",
]


def test_values_equal_those_of_plain_dask(project):
    project.write_notebook(CELLS)
    expected = project.run_reference()
    assert expected[-1] == "[(False, [0]), (True, [1, 2, 3])]\n"
    assert project.run(CELLS).texts == expected
