"""Time to prove input files unchanged, beside one `os.stat` of each.

python -m benchmarks.input_validation [FILE_COUNT]
"""

import os
import sys
import tempfile
import time
import types
from pathlib import Path

from benchmarks.harness import check_equal, print_record, summarize_samples
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.digests import FileDigests
from recell.tracing.observations.validation import Validator
from recell.tracing.view import capture_view

FILE_SIZE = 4096
REPEAT_COUNT = 9

opened_paths: set[str] = set()


def record_open(event: str, arguments: tuple) -> None:
    if event == "open" and str(arguments[0]).endswith(".nc"):
        opened_paths.add(arguments[0])


def measure_validation(
    case: str, directory: str, observations: list[Observation], expected: list[Observation]
) -> None:
    view = capture_view(directory)
    paths = [directory + item.subject[1:] for item in observations]
    stat_seconds, recell_seconds = [], []
    payload = encode_record(observations)
    record, store = build_tree(payload).content, types.SimpleNamespace(get=lambda _: [list(payload.frames)])
    opened_paths.clear()
    for _ in range(REPEAT_COUNT):
        start = time.perf_counter()
        for path in paths:
            os.stat(path)
        middle = time.perf_counter()
        changes = Validator(view, FileDigests()).find_record_changes(record, store, lambda: None)
        recell_seconds.append(time.perf_counter() - middle)
        stat_seconds.append(middle - start)
        check_equal("changed observations", changes, expected)
    print_record(
        "input_validation",
        case=case,
        file_count=len(paths),
        stat_s=summarize_samples(stat_seconds),
        recell_s=summarize_samples(recell_seconds),
        ratio=summarize_samples(
            [ours / peer for ours, peer in zip(recell_seconds, stat_seconds, strict=True)]
        ),
        files_read=len(opened_paths),
    )


def main(file_count: int = 40_000) -> None:
    with tempfile.TemporaryDirectory(prefix="recell-benchmark-") as directory:
        names = [f"data/{1900 + index // 365}/tasmax_{index:06}.nc" for index in range(file_count)]
        paths = [Path(directory, name) for name in names]
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(FILE_SIZE))
        observations = [
            Observation(ObservationKind.FILE, f"./{name}", version.digest, version.signature)
            for name, version in zip(names, FileDigests().get_versions(list(map(str, paths))), strict=True)
        ]
        sys.addaudithook(record_open)
        measure_validation("unchanged", directory, observations, [])
        for path in paths[::100]:
            path.write_bytes(os.urandom(FILE_SIZE))
        measure_validation("1% rewritten", directory, observations, observations[::100])
        for path in paths:
            path.touch()
        measure_validation("all touched, no cached digests", directory, observations, observations[::100])


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
