"""A cell that reads 32 or more S3 objects at once hangs for good.

Trigger: the first S3 access of the process is `fs.cat(paths)` with 64 objects of one byte. Plain Python takes about
1 s. The threshold is min(32, CPUs + 4) objects. With `--later` an earlier read has succeeded, the endpoint has a
host name, and the idle connection and the DNS cache entry have expired after 20 s.
Cause: tracing/hooks/network.py:_read_object runs `_record_version` with `asyncio.to_thread`, in the default
executor of fsspec's event loop. Every thread of that executor blocks in observations/urls.py:_fetch_s3_version on a
request to the same loop. The request needs a thread of the same executor, for aiobotocore's `_create_connector` or
for `getaddrinfo`.
Control: the cell reads the objects one by one.
Extra packages: s3fs.
"""

import sys

from harness import IS_CONTROL, run_scenario

PATHS = [f"bucket/part-{index}" for index in range(64)]


def read_objects(workspace):
    workspace.server.objects.update(dict.fromkeys([*PATHS, "bucket/index"], b"x"))
    cells = [f"import fsspec, time\nfs = fsspec.filesystem('s3')\npaths = {PATHS}"]
    if "--later" in sys.argv:
        workspace.environment["AWS_ENDPOINT_URL"] = f"http://localhost:{workspace.server.server_port}"
        cells += ["index = fs.cat('bucket/index')", "time.sleep(20)"]
    expression = "[fs.cat(path) for path in paths]" if IS_CONTROL else "fs.cat(paths)"
    cells.append(f"print(len({expression}), 'objects')")
    return workspace.run_python(cells), workspace.run_cells(cells, timeout=120, is_required=False)


run_scenario(read_objects)
