"""A bundle, or with --credential-file the store, holds a secret in plain text.

--pin: a cell sets an environment variable to digits from a file. The control's secret has letters.
  Cause: notebook/process/known_text.py counts up to ten digits as harmless.
--credential-file: a cell writes a token to a file with an unlisted name. The control writes ~/.netrc.
  Cause: credential files are recognized by a list of names.
--shared-task: the excluded variable is the result of a task that another cell also uses. The control's does not.
  Cause: only the task tree of the cell that writes the variable is removed.
"""

import sys

from harness import IS_CONTROL, Run, run_scenario, select_case

SECRET = "qzjxkvwp73914628" if IS_CONTROL or "--pin" not in sys.argv else "7391462850"
READ_TASK = "@recell.task\ndef read_secret():\n    return open('secret.txt').read()"
CREDENTIAL_PATH = "~/.netrc" if IS_CONTROL else "~/.archive-login"
CASES = {
    "--pin": ["os.environ['ARCHIVE_LOGIN'] = open('secret.txt').read()"],
    "--credential-file": [f"shutil.copyfile('secret.txt', os.path.expanduser({CREDENTIAL_PATH!r}));"],
    "--shared-task": [
        READ_TASK,
        "excluded = read_secret.submit().result()",
        "pass" if IS_CONTROL else "print(len(read_secret.submit().result()))",
    ],
}


def get_results(site):
    (site.project / "secret.txt").write_text(SECRET)
    site.require_run(Run(["import os, shutil, recell\nexcluded = None", *select_case(CASES)]))
    site.require_command("recell", "export", "analysis", site.root / "bundle", "--exclude-variable=excluded")
    directory = site.root / ("recell" if "--credential-file" in sys.argv else "bundle")
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return [], [path.name for path in paths if SECRET.encode() in path.read_bytes()]


run_scenario(get_results)
