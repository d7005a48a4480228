"""A cell fails with ContentMissingError if a variable holds the pickled bytes of a Ref whose value was collected.

Trigger: a script writes `pickle.dumps(recell.put(value))` to a file, `gc` runs, and a cell only reads the file's bytes.
Cause: the serializer links every tagged digest in a payload, and a commit requires the content of every link.
--control omits `gc`.
"""

import sys

from harness import IS_CONTROL, Run, run_scenario

WRITER = "import pathlib, pickle, recell; pathlib.Path('ref.pickle').write_bytes(pickle.dumps(recell.put(b'a' * 2000)))"
READER = "import pathlib\ndata = pathlib.Path('ref.pickle').read_bytes()"


def get_results(site):
    site.require_command(sys.executable, "-c", WRITER)
    if not IS_CONTROL:
        site.require_command("recell", "gc", "--keep-unused", "0s")
    result = site.execute_run(Run([READER, "print(len(data))"]))
    return str((site.project / "ref.pickle").stat().st_size), result.format_answer()


run_scenario(get_results)
