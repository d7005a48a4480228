"""A cell fails with ContentMissingError if a variable holds the pickled bytes of a Ref whose value was collected.

Trigger: a script writes `pickle.dumps(recell.put(value))` to a file, `gc` runs, and a cell only reads the file's bytes.
Cause: the serializer links every tagged digest in a payload, and a commit requires the content of every link.
--control omits `gc`.
"""

import sys

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

WRITER = "import pathlib, pickle, recell; pathlib.Path('ref.pickle').write_bytes(pickle.dumps(recell.put(b'a' * 2000)))"
READER = "import pathlib\ndata = pathlib.Path('ref.pickle').read_bytes()"


def get_results(site):
    site.get_output(sys.executable, "-c", WRITER)
    if not IS_CONTROL:
        site.get_output("recell", "gc", "--keep-unused", "0s")
    result = site.execute_run(Run([READER, "print(len(data))"]))
    return str((site.directory / "ref.pickle").stat().st_size), result.format_answer()


run_in(ReferenceSite, get_results)
