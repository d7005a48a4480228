"""Under a Client, a Dask task cannot read an fsspec file whose `with` block has ended.

Promise: docs/dask.md: code for Dask's Client runs unchanged. Dask's workers reopen such a file.
Trigger: a graph is built inside `with file_system.open(url) as file`, and computed after the block.
Cause: fingerprint/file_systems.py serializes a closed file through `create_closed_file`, also for Dask's tasks.
Control: the graph is computed inside the block.
"""

from harness import run_check, write_file, write_notebook
from http_archive import serve_directory


def run_scenario(workspace, is_control):
    site = workspace.start_site("author")
    write_file(workspace.root / "archive/2020.csv", "31")
    with serve_directory(workspace.root / "archive") as url:
        sources = [
            "import dask, fsspec\nfrom dask.distributed import Client\nclient = Client()",
            f"with fsspec.filesystem('http').open('{url}/2020.csv') as file:\n"
            "    total = dask.delayed(lambda stream: int(stream.read()))(file)\n"
            f"{'    ' * is_control}print(total.compute())",
        ]
        process = site.run_notebook(write_notebook(site.directory / "heat.ipynb", sources))
    actual = f"exit status {process.returncode}" if process.returncode else process.stdout.strip()
    return "31", actual, actual == "31"


run_check(run_scenario)
