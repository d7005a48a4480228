"""One user's operations on files: outputs, a path that others write too, and inputs that change."""

import json
import os
import random
import struct
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from tests.promises.inspection import inspect_directory
from tests.promises.user import LIBRARY_CELL, Interference, Result, User, is_running_after

INPUT_FILE_COUNT, ROW_LENGTH = 240, 16
INPUT_MODES = ("tasks", "zarr")
# These notebooks get edits that nobody has run, so their last cells always execute.
EDIT_MODES = ("effects", "tiles")
OUTPUT_SUBDIRECTORIES = {"zarr": "shifted.zarr/rows", "effects": "shifted"}
# How a cell writes the shared path, and how it reads it back.
SHARING_MODES = {
    "tasks": ("write_text.submit(path, text).result()", "read_text.submit(path).result()"),
    "cell": ("write_text(path, text)", "read_text(path)"),
    "mixed": ("write_text(path, text)", "read_text.submit(path).result()"),
}
IMPORTS = "import json, os, time\nimport file_tasks, tasks"
PRINT_REPORT = "print(json.dumps(report))"
OUTPUT_CELLS = (
    IMPORTS,
    "os.makedirs('outputs', exist_ok=True)\n"
    "written = file_tasks.write_output.map(range(4), topic={topic}, variant={variant})",
    "report = file_tasks.describe_outputs(written.result())",
    PRINT_REPORT,
)
SHARED_PATH_CELLS = (
    IMPORTS,
    "path, text = {path!r}, {text!r}",
    "file_tasks.{write}\ntasks.log_event('shared-write')\ntasks.wait_at_barrier()\ntime.sleep(1)\n"
    "report = dict(answer=file_tasks.{read}, author=tasks.get_operation_id())",
    PRINT_REPORT,
)
INPUT_CELLS = {
    "tasks": (
        IMPORTS,
        "dataset, prefix = {dataset!r}, {prefix!r}",
        "blocks = file_tasks.sample_files.map(range(file_tasks.BLOCK_COUNT), dataset=dataset, prefix=prefix)",
        "offset = {offset}\nreport = file_tasks.describe_rows(sum(blocks.result(), []), prefix)",
        PRINT_REPORT,
    ),
    "zarr": (
        IMPORTS + "\nimport numpy, xarray",
        "dataset, prefix, row_count = {dataset!r}, {prefix!r}, file_tasks.FILES_PER_BLOCK",
        "source = xarray.open_zarr(dataset, chunks=dict(row=row_count), consolidated=False, zarr_format=2)",
        "sampled = source.versions.data.map_blocks(\n"
        "    file_tasks.sample_block, prefix, chunks=(row_count, 2), meta=numpy.empty((0, 0), '<i8'))",
        "shifted = xarray.Dataset(dict(rows=(('row', 'field'), sampled + {offset})))\n"
        "shifted.to_zarr('shifted.zarr', mode='w', consolidated=False, zarr_format=2,\n"
        "    encoding=dict(rows=dict(compressors=None)));",
        "report = file_tasks.describe_rows(sampled.compute().tolist(), prefix, {offset})",
        PRINT_REPORT,
    ),
    # The blocks of `repeated` are computed from the summary of `sampled`, and get a summary of their own.
    "tiles": (
        IMPORTS + "\nimport dask.array, numpy",
        "dataset, prefix, row_count = {dataset!r}, {prefix!r}, file_tasks.FILES_PER_BLOCK",
        "sampled = dask.array.arange(file_tasks.BLOCK_COUNT, chunks=1).map_blocks(file_tasks.read_block,\n"
        "    dataset, prefix, new_axis=1, chunks=(row_count, 2), meta=numpy.empty((0, 0), '<i8'))",
        "sampled.min().compute();",
        "repeated = sampled.map_blocks(file_tasks.repeat_block,\n"
        "    new_axis=2, chunks=(row_count, 2, file_tasks.COPY_COUNT), meta=numpy.empty((0, 0, 0), '<i8'))",
        "repeated.min().compute();",
        "modulus = {offset} + 2\n"
        "total, maxima = dask.compute((repeated % modulus).sum(), (repeated + modulus).max(axis=2))",
        "report = file_tasks.describe_tiles((maxima - modulus).tolist(), int(total), prefix, modulus)",
        PRINT_REPORT,
    ),
}
INPUT_CELLS["effects"] = (
    *INPUT_CELLS["tasks"][:3],
    "offset = {offset}",
    "shifted = file_tasks.shift_rows.map(blocks, offset=offset).result()",
    "written = file_tasks.write_shifted_blocks.submit(shifted, offset)\n"
    "report = file_tasks.describe_rows(sum(blocks.result(), []), prefix, offset)\n"
    "time.sleep(0.1)\ntasks.log_event('effect', versions=report['versions'])\nwritten.result()",
    PRINT_REPORT,
)
INPUT_CELLS["preloaded"] = (LIBRARY_CELL, *INPUT_CELLS["tiles"])


class FileUser:
    """`user`'s directory and `shared_directory` are on a file system that every machine mounts."""

    def __init__(self, user: User, shared_directory: Path, rng: random.Random) -> None:
        self.user = user
        self._random = rng
        self._shared_directory = shared_directory
        self._dataset = shared_directory / "inputs" / f"{user.directory.name}.zarr"
        self._versions = [rng.getrandbits(40) for _ in range(INPUT_FILE_COUNT)]
        self._replaced_versions: dict[int, int] = {}

    def write_outputs(
        self, name: str, topic: int, variant: int, interfere: Interference | None = None
    ) -> Result | None:
        cells = [source.format(topic=topic, variant=variant) for source in OUTPUT_CELLS]
        return self._run_and_inspect(name, cells, "outputs", interfere, topic=topic, variants=[variant])

    def use_shared_path(self, name: str, file_name: str, mode: str, text: str) -> Result | None:
        """Run a notebook that writes `text` to a shared path and reads it back a second later."""
        path, (write, read) = str(self._shared_directory / f"{file_name}-{mode}.txt"), SHARING_MODES[mode]
        cells = [source.format(path=path, text=text, write=write, read=read) for source in SHARED_PATH_CELLS]
        return self.user.run_cells(name, cells, shared_path=path, text=text)

    def read_inputs(self, name: str, mode: str, offset: int) -> Result | None:
        cells, dataset = self._format_input_cells(mode, offset), str(self._dataset)
        if mode in OUTPUT_SUBDIRECTORIES:
            return self._run_and_inspect(
                name, cells, OUTPUT_SUBDIRECTORIES[mode], None, dataset=dataset, mode=mode
            )
        return self.user.run_cells(name, cells, dataset=dataset, mode=mode)

    def edit_notebook(self, name: str, mode: str) -> None:
        """Run a notebook, edit it, and edit it again right after its inputs have changed."""
        for should_rewrite in (False, False, True):
            if should_rewrite:
                self.rewrite_inputs()
            self.read_inputs(name, mode, offset=self._random.getrandbits(30))

    def read_inputs_in_kernel(
        self, name: str, mode: str, rewrite_count: int, should_restart: bool = False
    ) -> Result | None:
        """Run the cells in a kernel, and again after each of `rewrite_count` rewrites."""
        steps: list[Callable[[], object]] = [self.rewrite_inputs] * rewrite_count
        return self.user.run_kernel(
            name, self._format_input_cells(mode, 0), steps, should_restart, **self._describe_kernel(mode)
        )

    def rewrite_inputs(self) -> Result | None:
        """Have a worker change three input files, or undo the last change. No size changes."""
        if self._replaced_versions and self._random.random() < 0.3:
            versions = self._replaced_versions
        else:
            indexes = self._random.sample(range(INPUT_FILE_COUNT), 3)
            versions = {index: self._random.getrandbits(40) for index in indexes}
        self._replaced_versions = {index: self._versions[index] for index in versions}
        for index, version in versions.items():
            self._versions[index] = version

        def fill_attribute_cache(process: subprocess.Popen) -> None:
            for _ in range(100):
                if is_running_after(process, 0.1):
                    for index in versions:
                        os.path.exists(self._dataset / "versions" / f"{index}.0")

        command = [sys.executable, "script.py", "rewrite", self._dataset, json.dumps(versions)]
        variables = {"RECELL_IGNORE_PATHS": f"{self.user.history.path.parent}:{self._dataset.parent}"}
        arguments = {"dataset": str(self._dataset), "versions": versions}
        return self.user.run_process(
            "rewrite", command, fill_attribute_cache, variables=variables, **arguments
        )

    def _describe_kernel(self, mode: str) -> dict[str, str]:
        subdirectory = OUTPUT_SUBDIRECTORIES.get(mode)
        outputs = {"output_directory": str(self.user.directory / subdirectory)} if subdirectory else {}
        return {"dataset": str(self._dataset), **outputs}

    def _format_input_cells(self, mode: str, offset: int) -> list[str]:
        if not self._dataset.exists():
            self._create_dataset()
        arguments = {
            "dataset": str(self._dataset),
            "prefix": f"{mode}/{self._dataset.stem}",
            "offset": offset,
        }
        return [source.format(**arguments) for source in INPUT_CELLS[mode]]

    def _create_dataset(self) -> None:
        array = self._dataset / "versions"
        array.mkdir(parents=True)
        layout = {
            "shape": [INPUT_FILE_COUNT, ROW_LENGTH],
            "chunks": [1, ROW_LENGTH],
            "dtype": "<i8",
            "order": "C",
        }
        layout |= {"zarr_format": 2, "compressor": None, "filters": None, "fill_value": None}
        (self._dataset / ".zgroup").write_text(json.dumps({"zarr_format": 2}))
        (array / ".zarray").write_text(json.dumps(layout))
        (array / ".zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": ["row", "column"]}))
        for index, version in enumerate(self._versions):
            (array / f"{index}.0").write_bytes(struct.pack("<q", version) * ROW_LENGTH)
        self.user.history.append("dataset", dataset=str(self._dataset), versions=self._versions)

    def _run_and_inspect(
        self,
        name: str,
        cells: list[str],
        subdirectory: str,
        interfere: Interference | None,
        **arguments: object,
    ) -> Result | None:
        directory = self.user.directory / subdirectory
        inspect_directory(self.user.history, directory)
        result = self.user.run_cells(name, cells, interfere, output_directory=str(directory), **arguments)
        inspect_directory(self.user.history, directory)
        return result
