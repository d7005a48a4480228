"""A lazy dataset over a Zarr MemoryStore gives stale values after an edit.

Trigger: cell 2 opens a small MemoryStore with `xr.open_zarr`, cell 3 writes new values to the store, and cell 4
computes the dataset. After an edit of the written value, cell 4 is restored with the old answer. After an edit
of cell 4, it computes the values from before any write. The control uses a directory store.

Cause: `client/dask/layers/objects.py:ObjectPacker._encode_object` assumes that an
ImplicitToExplicitIndexingAdapter wraps a file, and drops the store from its mutable parts. The layer then holds
a snapshot of a store that a notebook variable still changes (up to MAX_STORED_BUFFER_SIZE of compressed data).
"""

from harness import run_case


def create_cells(is_control, value, reduction):
    return [
        f"""
        store = {"'data.zarr'" if is_control else "zarr.storage.MemoryStore()"}
        xr.Dataset(dict(t=('x', np.zeros(1000)))).to_zarr(store, mode='w')
        dataset = xr.open_zarr(store)
        """,
        f"xr.Dataset(dict(t=('x', np.full(1000, {value})))).to_zarr(store, mode='r+');",
        f"print('RESULT {reduction}', float(dataset.t.{reduction}()))",
    ]


def run_scenario(project, is_control):
    expected, actual = [], []
    for value, reduction in [(5.0, "mean"), (6.0, "mean"), (6.0, "max")]:
        cells = create_cells(is_control, value, reduction)
        expected += project.run_plain(cells)
        actual += project.run_notebook(cells)
    return expected, actual


if __name__ == "__main__":
    run_case(run_scenario)
