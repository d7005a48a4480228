"""A default bundle holds the content of a hidden or excluded file, by routes that the export's gate does not know.

Promise: a bundle has only a hash of a small hidden input, also of its copies and of links to it (security.md). An excluded file is
  left out also "as a link, a renamed file or a copy", and an excluded module with its compiled code (sharing.md).

default            A cell backs `.env` up and then rewrites it. The bundle holds the backup, while a warning says that `.env` is left out.
--rename           A cell renames `.env`.
--excluded-backup  As the default, for `raw.txt` with --exclude-file. There is no warning.
--excluded-rename  A cell renames the excluded `raw.txt`.
    Cause, before the fix: a cell has no observation of an input that it changes, so `ExportGate.add_run` has no digest for its first content.
--hidden-module    A local module is in a hidden directory.
--linked-module    `settings.py` is a symbolic link into a hidden directory.
    Cause, before the fix: `Exclusions._find_withheld_modules` calls `has_excluded_content`, and not `admits_file`.
--small-file       A variable holds `recell.File('.env')`.
    Cause, before the fix: `check_blobs` sees no inline content, which is that of up to 512 bytes, and so of nearly every token file.
--task-result      A variable holds the Ref of a task whose result is an instance of a class of the excluded module.
    Cause, before the fix: `_holds_withheld_module` examines the groups of variables only, and a task's result has the class by value.

An export that is refused counts as correct.
Control: the cell only reads the file, or for --task-result holds the instance itself.
"""

# cases: default --rename --excluded-backup --excluded-rename --hidden-module --linked-module --small-file --task-result

from tests.support.scenarios.bundle_exchange import NAME, get_case, read_bundle
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import Workspace, run_in

SECRET = "qzjxkvwp73914628Tb5n"
MODULE = f"class Client:\n    def get_key(self):\n        return {SECRET!r}\n"
BACKUP = "shutil.copy(PATH, 'previous.txt')\nopen(PATH, 'w').write('new')"
RENAME = "os.rename(PATH, 'previous.txt')"
# The withheld file, the cell, and whether an option excludes the file.
CASES = {
    "default": (".env", BACKUP, False),
    "--rename": (".env", RENAME, False),
    "--excluded-backup": ("raw.txt", BACKUP, True),
    "--excluded-rename": ("raw.txt", RENAME, True),
    "--hidden-module": (".private/login.py", "sys.path.append('.private')\nimport login", False),
    "--linked-module": ("settings.py", "import settings", False),
    "--small-file": (".env", "attachment = recell.File(PATH)", False),
    "--task-result": (
        "archive.py",
        "import archive\nclient = recell.task(lambda: archive.Client()).submit()\nclient.result();",
        True,
    ),
}


def search_bundle(workspace):
    path, source, is_excluded = get_case(CASES)
    for name in (".env", "raw.txt", ".private/login.py", "archive.py"):
        workspace.write_file(name, MODULE if name.endswith(".py") else SECRET)
    (workspace.directory / "settings.py").symlink_to(".private/login.py")
    if IS_CONTROL:
        is_instance = path == "archive.py"
        source = "import archive\nclient = archive.Client()" if is_instance else "len(open(PATH).read())"
    cells = ["import os, shutil, sys, recell", source.replace("PATH", repr(path))]
    workspace.write_notebook("analysis.ipynb", cells)
    workspace.require_command("run", "analysis.ipynb", "--name", NAME)
    bundle_path, options = workspace.root / "bundle", ["--exclude-file", path] * is_excluded
    result = workspace.run_command("export", NAME, bundle_path, *options)
    require_condition(not result.returncode or path in result.stderr, "the export failed for another reason")
    return "absent", "present" if SECRET.encode() in read_bundle(bundle_path) else "absent"


run_in(Workspace, search_bundle)
