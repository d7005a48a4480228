"""A run that goes back restores a consumed input but keeps the append that consumed it, so rows are doubled.

Promise: a run gives the results and files of a fresh run (docs/reruns.md#replays).
Trigger: a new cell appends a file, if it exists, to one of over 4 MB and removes it. The next uses a generator whose
cell cannot be replayed. With
`--hard-link`, it rewrites a file by two names, and the first rewrite is doubled. With `--attribute`, it renames a
directory, which loses its extended attributes.
Cause: FileRollback restores each path independently of updates in place, open handles and other hard links. It creates
a new directory instead of renaming the original.
Control: cell 2 leaves a list, so it needs no replay.
"""

# cases: default --hard-link --attribute

import sys

from tests.support.scenarios.reference import Run, check_scenarios
from tests.support.scenarios.script import IS_CONTROL

VALUES = "[int(text) for text in texts]" if IS_CONTROL else "(int(text) for text in texts)"
READER = f"Path('depths.txt').write_text('1 2')\nfile = open('depths.txt')\ntexts = file.read().split()\nvalues = {VALUES}"
SETUP, PREPARATION, CONSUMER = (
    "echo 1 > rows",
    ["import os\nfrom pathlib import Path"],
    "print(list(values))",
)
if "--hard-link" in sys.argv:
    SETUP += "; ln rows table"
    WRITER = "for path in Path('rows'), Path('table'):\n    path.write_text(path.read_text() + path.name)"
elif "--attribute" in sys.argv:
    SETUP = f"""mkdir data; "{sys.executable}" -c "import os; os.setxattr('data', 'user.origin', b'1')" """
    WRITER = "if os.path.exists('data'):\n    os.rename('data', 'archive')"
    CONSUMER += "\nprint(os.listxattr('archive'))"
else:
    SETUP += "; truncate -s 5M table"
    WRITER = "!if test -e rows; then cat rows >> table; rm rows; fi"
CELLS = [*PREPARATION, READER]
check_scenarios({"rollback": [SETUP, Run(CELLS), Run([*CELLS, WRITER, CONSUMER])]})
