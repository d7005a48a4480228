"""A suspended export puts an excluded input into the finished bundle of the export that replaced it.

Trigger: the author starts `export --with-inputs` to a directory, notices a missing exclusion and suspends it, as with
Ctrl-Z. The same command with `--exclude-file` succeeds. The first process later continues, and exits with an error, but
only after it has written the packs of the excluded input. `inspect --verify` accepts the directory.
Cause (read from the code): `BundleWriter.write_inputs` and `write_entries` (bundle/writer.py) do not pass `check_access`,
which tests the marker of the attempt, to `write_pack`.
Control: the first export is killed instead.
"""

import os
import signal

from tests.support.scenarios.bundle_exchange import (
    NAME,
    create_site,
    read_bundle,
    require_results,
    write_cells,
)
from tests.support.scenarios.script import IS_CONTROL, require_condition, wait_until
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file

SECRET = b"qzjxkvwp73914628Tb5n"
PUBLIC_FILE_COUNT = 40
SOURCES = ["import glob\nprint('RESULT', sum(len(open(path, 'rb').read()) for path in glob.glob('data/*')))"]


def run_scenario(sites):
    author, bundle_path = create_site(sites, "author"), sites.root / "bundle"
    for index in range(PUBLIC_FILE_COUNT):
        write_file(author.directory / f"data/model_{index}.bin", os.urandom(5_000_000))
    write_file(author.directory / "data/patients.csv", SECRET * 1000)
    write_cells(author, SOURCES)
    require_results(author)
    arguments = ["export", NAME, bundle_path, "--with-inputs"]
    process = author.start_process(*author.recell_command, *arguments)
    require_condition(wait_until((bundle_path / "packs").exists, 60, 0.001), "The first export wrote nothing")
    os.killpg(process.pid, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    author.require_command(*arguments, "--exclude-file", "data/patients.csv")
    require_condition(SECRET not in read_bundle(bundle_path), "The second export has the excluded file")
    if not IS_CONTROL:
        os.killpg(process.pid, signal.SIGCONT)
    author.wait_for_process(process)
    author.run_command("inspect", "--verify", bundle_path)
    return "absent", "present" if SECRET in read_bundle(bundle_path) else "absent"


run_in(Sites, run_scenario)
