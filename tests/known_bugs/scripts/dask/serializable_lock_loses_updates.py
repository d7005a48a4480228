"""Writes that a `dask.utils.SerializableLock` protects are lost, and the run succeeds.

Trigger: without a Client, 16 delayed calls each take one SerializableLock and assign one row of a Zarr array
whose rows share a chunk. Under Dask's threaded scheduler the lock serializes them, and all rows are written.
Under recell most rows keep the fill value. The control uses `threading.Lock`, which moves the calls to the kernel.

Cause: `client/dask/reducers.py:_reduce_lock` (and `fingerprint/adapters/xarray.py:_reduce_lock`) gives each task
a new, unrelated lock, so `planning/constants.py:_capture_value` sends the calls to parallel workers. Each task
reads the old chunk and stages its own version. The client publishes all of them, so the last one wins, even
after it has noticed that the chunk changed.
"""

from harness import run_case


def run_scenario(project, is_control):
    cells = [
        f"""
        import threading
        from dask.utils import SerializableLock
        lock = {"threading.Lock()" if is_control else "SerializableLock()"}
        """,
        "zarr.create_array('rows.zarr', shape=(16, 4), chunks=(16, 4), dtype='i8', overwrite=True);",
        """
        def write_row(index):
            with lock:
                zarr.open_array('rows.zarr', mode='r+')[index] = index + 1

        dask.compute(*[dask.delayed(write_row)(index) for index in range(16)]);
        """,
        "print('RESULT', zarr.open_array('rows.zarr')[:, 0].tolist())",
    ]
    return project.run_plain(cells), project.run_notebook(cells)


if __name__ == "__main__":
    run_case(run_scenario)
