"""A cell guarded by `if not os.path.exists(directory)` is restored although the directory now exists.

Its saved files replace the present ones, where plain Python skips the guarded statements.
- "table": the guard creates `results/summary.csv` with a header, and a later cell appends each run's rows. Every
  run silently discards the rows of all earlier runs. There is no notice and no backup.
- "copytree": the user's edit of a copied file is reverted (with a backup), and its readers keep the old value.

Cause: tracing/recording/input_set.py `InputSet._reduce_input` replaces the ABSENT probe of a directory that the
work created by a listing without the work's own names, which also holds when the directory exists.
Control: each guard tests the file instead of its directory.
"""

import sys

from harness import Run, check_scenarios

is_control = "--control" in sys.argv
CREATE_TABLE = f"""if not os.path.exists({"results/summary.csv" if is_control else "results"!r}):
    os.makedirs("results")
    with open("results/summary.csv", "w") as file:
        print("threshold,year", file=file)
"""
APPEND_ROWS = """with open("results/summary.csv", "a") as file:
    file.writelines(f"{threshold},{year}\\n" for year in range(1900, 2000))
"""
PRINT_THRESHOLDS = "print(sorted({row['threshold'] for row in csv.DictReader(open('results/summary.csv'))}))"
table_steps = [
    Run(["import csv, os", f"threshold = {threshold}", CREATE_TABLE, APPEND_ROWS, PRINT_THRESHOLDS])
    for threshold in (30, 32, 35)
]

tested_path = "case/threshold.txt" if is_control else "case"
cells = [
    "import os, shutil",
    f"if not os.path.exists({tested_path!r}):\n    shutil.copytree('template', 'case')",
    "print(open('case/threshold.txt').read())",
]
copy_steps = [
    "mkdir template; echo 30 > template/threshold.txt",
    Run(cells),
    "echo 35 > case/threshold.txt",
    Run(cells),
]
check_scenarios({"table": table_steps, "copytree": copy_steps})
