"""A bundle holds an excluded file's text if several cells built it under another name, and a last one renamed it.

Promise: an excluded file is absent from the bundle, also as "a renamed file" (sharing.md).
Trigger: one cell writes `part.tmp`, the next appends to it, and the last renames it to the excluded `patients.csv`. The export warns that
  `part.tmp` is left out too, but holds its first version. With --log, the cells log to the file through a `FileHandler`.
Cause, before the fix: the gate withholds the final digest, and the intermediates of the renaming cell only. `_remove_logged_texts` tests only the name.
Control: the cells write the final name.
"""

# cases: default --log

from tests.support.scenarios.bundle_exchange import NAME, get_case, read_bundle
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

SECRET = "qzjxkvwp73914628Tb5n"
CASES = {
    "default": ["open(PATH, 'w').write(open('raw.txt').read())", "open(PATH, 'a').write('end')"],
    "--log": ["logging.basicConfig(filename=PATH, filemode='w')", "logging.warning(open('raw.txt').read())"],
}


def search_bundle(workspace):
    workspace.write_file("raw.txt", SECRET)
    path = "patients.csv" if IS_CONTROL else "part.tmp"
    cells = ["import logging, os", *(source.replace("PATH", repr(path)) for source in get_case(CASES))]
    if not IS_CONTROL:
        cells.append("os.rename('part.tmp', 'patients.csv')")
    workspace.write_notebook("analysis.ipynb", cells)
    workspace.require_command("run", "analysis.ipynb", "--name", NAME)
    bundle_path = workspace.root / "bundle"
    workspace.require_command("export", NAME, bundle_path, "--exclude-file", "patients.csv")
    return "absent", "present" if SECRET.encode() in read_bundle(bundle_path) else "absent"


run_in(Workspace, search_bundle)
