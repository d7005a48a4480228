"""After `os.chdir("latest")` or `%cd latest`, retargeting the symbolic link `latest` reruns nothing.

Restored and newly executed cells read the previous target's files, and write their outputs into that directory.

Trigger: `ln -sfn run2 latest` between two runs.
Cause: notebook/process/settings.py `ProcessSettings.capture_changes` saves the physical `os.getcwd()`, and
tracing/seccomp/handler.py `_handle_chdir` records only that the path is a directory, not the link's target.
tracing/recording/path_normalizer.py `_normalize_path` likewise resolves `link/..` without recording the link.
Control: the cells open `latest/value.txt` without changing the working directory.
"""

import sys

from harness import Run, check_scenarios

SETUP = """
for number in 1 2; do mkdir -p run$number/output; echo $number > run$number/value.txt; done
ln -s run1 latest; ln -s run1/output latest_output
"""
RETARGET = "ln -sfn run2 latest; ln -sfn run2/output latest_output"
READ_VALUE = "value = open('value.txt').read()\nprint(value)"
WRITE_SUMMARY = "with open('summary.txt', 'w') as file:\n    file.write(value)"

if "--control" in sys.argv:
    notebooks = {"no chdir": ["print(open('latest/value.txt').read())"]}
else:
    notebooks = {
        "os.chdir": ["import os\nos.chdir('latest')", READ_VALUE, WRITE_SUMMARY],
        "%cd": ["%cd -q latest", READ_VALUE, WRITE_SUMMARY],
        "link/..": ["print(open('latest_output/../value.txt').read())"],
    }
check_scenarios({name: [SETUP, Run(cells), RETARGET, Run(cells)] for name, cells in notebooks.items()})
