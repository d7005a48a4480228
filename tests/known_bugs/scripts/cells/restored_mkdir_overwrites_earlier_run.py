"""Whether `os.mkdir` raises FileExistsError is no input, so a new run overwrites the previous run's results.

Two usual protections fail without a notice or a backup: taking the first free `run<N>` directory, and
`os.makedirs(path)` without `exist_ok`, which stops the notebook if the results already exist.

Trigger: run, edit the parameter, run.
Cause: tracing/recording/recorder.py `Recorder.record_directory_creation` records a probe only if the path is not a
directory, so the call's EEXIST result is never checked.
Control: the loop tests `os.path.exists` instead of catching FileExistsError.
"""

import sys

from harness import Run, check_scenarios

CATCH_ERROR = """import itertools, os
for number in itertools.count(1):
    try:
        os.mkdir(output_directory := f"run{number}")
        break
    except FileExistsError:
        pass
"""
TEST_EXISTENCE = """import itertools, os
for number in itertools.count(1):
    if not os.path.exists(output_directory := f"run{number}"):
        os.mkdir(output_directory)
        break
"""
REFUSE_EXISTING = "import os\nos.makedirs(output_directory := 'results')"


def build_steps(first_cell: str) -> list[Run]:
    write_result = "with open(f'{output_directory}/result.txt', 'w') as file:\n    print(threshold, file=file)"
    return [Run([f"threshold = {threshold}", first_cell, write_result]) for threshold in (30, 35)]


if "--control" in sys.argv:
    check_scenarios({"exists": build_steps(TEST_EXISTENCE)})
check_scenarios({"numbered": build_steps(CATCH_ERROR), "refusing": build_steps(REFUSE_EXISTING)})
