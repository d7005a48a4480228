"""Compare recell with dask.distributed on `to_zarr` to a local S3 server, behind a proxy that adds latency.

A time is that of the `to_zarr` call, on a warm cluster with new data. `unedited` says what a second
`recell run` does with that cell. Needs SeaweedFS (`weed`) on PATH.

    python -m benchmarks.s3_writes --latency-ms 30 --repeats 3
"""

import argparse
import asyncio
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from unittest import mock

import nbformat
import numpy as np
import xarray as xr

from benchmarks.geoscience.clusters import RECELL_EXECUTABLE, Cluster, start_cluster
from tests.support.s3_server import BUCKET, get_storage_options, run_s3_server

OPEN = "import time, xarray as xr\ndataset = xr.open_zarr('input.zarr')"
WRITE = """start = time.monotonic()
(dataset + {offset}).to_zarr("s3://{bucket}/output.zarr", mode="w")
print(time.monotonic() - start)"""


def start_proxy(server_port: int, latency: float) -> int:
    """Return a loopback port that leads to `server_port`, and delays responses by `latency` seconds."""

    async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay: float) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(2**20):
                await asyncio.sleep(delay if data.startswith(b"HTTP/") else 0)
                writer.write(data)
                await writer.drain()

    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", server_port)
        await asyncio.gather(
            copy_stream(reader, server_writer, 0), copy_stream(server_reader, writer, latency)
        )

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve_client, "127.0.0.1", 0, limit=2**20))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return int(server.sockets[0].getsockname()[1])


def run_write(cluster: Cluster, directory: Path, offset: int) -> tuple[float, str]:
    """Return the seconds that the write printed, and the status of its cell."""
    sources = [OPEN, WRITE.format(offset=offset, bucket=BUCKET)]
    if cluster.system == "dask":
        command = [
            sys.executable,
            "-c",
            "\n".join(["import distributed; _ = distributed.Client()", *sources]),
        ]
    else:
        notebook = nbformat.v4.new_notebook(cells=list(map(nbformat.v4.new_code_cell, sources)))
        nbformat.write(notebook, directory / "write.ipynb")
        command = [RECELL_EXECUTABLE, "run", "write.ipynb", "--report", "report.json"]
    output = subprocess.check_output(command, cwd=directory, env=cluster.environment, text=True, timeout=300)
    if cluster.system == "dask":
        return float(output), "executed"
    return float(output), json.loads((directory / "report.json").read_text())["cells"][1]["status"]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--chunks", type=int, default=100, help="number of chunks (default: 100)")
    parser.add_argument("--chunk-mb", type=float, default=1, help="size of a chunk (default: 1)")
    parser.add_argument("--latency-ms", type=float, default=30, help="delay of each response (default: 30)")
    parser.add_argument("--workers", type=int, default=4, help="workers of each system (default: 4)")
    parser.add_argument("--repeats", type=int, default=3, help="alternating rounds (default: 3)")
    options = parser.parse_args()
    options.worker_memory_gb, options.worker_cache_gb = 2, None
    values = np.random.default_rng(0).random((options.chunks, int(options.chunk_mb * 250_000)), dtype="f4")
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        for name in ("s3", "recell", "dask"):
            (root / name).mkdir()
        s3_environment = stack.enter_context(run_s3_server(root / "s3"))
        storage_options = get_storage_options(s3_environment) | {"use_listings_cache": False}
        port = start_proxy(
            int(s3_environment["AWS_ENDPOINT_URL"].rpartition(":")[2]), options.latency_ms / 1000
        )
        stack.enter_context(mock.patch.dict(os.environ, AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}"))
        clusters = [
            stack.enter_context(start_cluster(name, root / name, options)) for name in ("dask", "recell")
        ]
        for cluster in clusters:
            dataset = xr.Dataset({"tas": (("time", "cell"), values)}).chunk(time=1)
            dataset.to_zarr(root / cluster.system / "project/input.zarr")
        offset = 0
        for round_number in range(options.repeats + 1):  # The first round warms the workers.
            for cluster in clusters:
                offset += 1
                seconds, _ = run_write(cluster, root / cluster.system / "project", offset)
                output = xr.open_zarr(f"s3://{BUCKET}/output.zarr", storage_options=storage_options)
                np.testing.assert_array_equal(output.tas.values, values + offset)
                if round_number:
                    print(f"round {round_number}  {cluster.system:6} {seconds:.2f} s", flush=True)
        print("unedited:", run_write(clusters[-1], root / "recell/project", offset)[1])


if __name__ == "__main__":
    main()
