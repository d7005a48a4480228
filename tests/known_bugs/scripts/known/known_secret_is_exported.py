"""A bundle, or with --task-file the store, holds a secret in plain text.

--encoded-pin: a cell sets an environment variable to digits that it decodes. The control's secret has letters.
  Cause: notebook/process/known_text.py counts up to ten digits as computed if no input shows them.
--task-file: a task writes a token to a file with an unlisted name. The control writes ~/.netrc.
  Cause: the files of a task reach its client through the store.
"""

import sys

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL, select_case
from tests.support.scenarios.workspace import run_in

SECRET = "qzjxkvwp73914628" if IS_CONTROL or "--encoded-pin" not in sys.argv else "7391462850"
CREDENTIAL_PATH = "~/.netrc" if IS_CONTROL else "~/.archive-login"
COPY_CALL = f"shutil.copyfile('secret.txt', os.path.expanduser({CREDENTIAL_PATH!r}))"
CASES = {
    "--encoded-pin": ["os.environ['ARCHIVE_LOGIN'] = bytes.fromhex(open('secret.hex').read()).decode()"],
    "--task-file": [f"recell.task(lambda: {COPY_CALL}).submit().result();"],
}


def get_results(site):
    (site.directory / "secret.txt").write_text(SECRET)
    (site.directory / "secret.hex").write_text(SECRET.encode().hex())
    site.require_run(Run(["import os, shutil, recell", *select_case(CASES)]))
    site.get_output("recell", "export", "analysis", site.root / "bundle")
    directory = site.root / ("recell" if "--task-file" in sys.argv else "bundle")
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return [], [path.name for path in paths if SECRET.encode() in path.read_bytes()]


run_in(ReferenceSite, get_results)
