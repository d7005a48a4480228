"""The behaviours for which five tests of Dask's own suite fail only on recell."""

import pytest

SOURCES = {
    "lock of from_array": """
class FailingLock(dask.utils.SerializableLock):
    def acquire(self):
        if self.locked():
            raise RuntimeError
        return super().acquire()
lock = FailingLock()
lock.acquire()
try:
    dask.array.from_array(numpy.arange(4), chunks=2, lock=lock).compute()
except RuntimeError:
    print(True)
lock.release()
""",
    "identity of a bag's item": """
items = dask.bag.from_sequence([numpy.arange(4), numpy.arange(5)], npartitions=1)
print(items.repartition(2).compute()[0] is items.compute()[0])
""",
    "identity of an untraversed item": """
item = dask.delayed(abs)(1)
print(dask.delayed([item], traverse=False).compute()[0] is item)
""",
    "temporary directory of a shuffle": """
os.makedirs("shuffle", exist_ok=True)
pool = concurrent.futures.ProcessPoolExecutor(1)
with pool, dask.config.set(temporary_directory="shuffle", pool=pool):
    groups = dask.bag.range(4, npartitions=2).groupby(bool)
    groups.compute()
    print(any(name.endswith(".partd") for name in os.listdir("shuffle")))
""",
}


@pytest.mark.parametrize("name", SOURCES)
def test_behaviour_equals_plain_dask(project, request, name):
    cells = ["import concurrent.futures, os, dask.array, dask.bag, numpy", SOURCES[name].strip()]
    if name == "identity of a bag's item":  # The default scheduler of bags copies items too.
        project.write_notebook([cells[0], "dask.config.set(scheduler='threads');", cells[1]])
    else:
        project.write_notebook(cells)
    assert project.run_reference()[-1] == "True\n"
    result = project.run(cells)
    request.applymarker(pytest.mark.xfail(strict=True, reason="the graph does not run as Dask runs it"))
    assert result.texts[-1] == "True\n"
